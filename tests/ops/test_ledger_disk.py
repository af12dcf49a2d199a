"""A single ledger under power cuts and on a full disk."""

import contextlib
import errno
from pathlib import Path

import psycopg
import pytest

from kinmul.config import MIB
from tests.ops.ledgers import Ledgers, configuration, running
from tests.store.images import Image, mounted


def cut_power(ledgers: Ledgers, image: Image) -> None:
    image.cut_power()
    ledgers.kill(*ledgers.replicas)
    image.remount()
    ledgers.start(*ledgers.replicas)


def test_every_commit_survives_power_cuts_from_the_first_second_on(tmp_path: Path) -> None:
    with mounted(tmp_path, "ext4", 512 * MIB) as image, running(configuration(1), image.point) as ledgers:
        with ledgers.under_load():
            for _ in range(4):
                cut_power(ledgers, image)
                ledgers.write(50)
        assert not ledgers.lost()

        # The same cut does lose a write that was not synced.
        (unsynced := image.point / "unsynced").write_text("lost")
        cut_power(ledgers, image)
        assert not unsynced.exists() or not unsynced.read_text()
        assert not ledgers.lost()


def test_a_full_disk_refuses_writes_and_loses_nothing(tmp_path: Path) -> None:
    with mounted(tmp_path, "ext4", 256 * MIB) as image, running(configuration(1), image.point) as ledgers:
        ledgers.write(20)
        ballast = image.point / "ballast"
        with pytest.raises(OSError, match=f"Errno {errno.ENOSPC}"), ballast.open("wb", buffering=0) as file:
            while file.write(bytes(MIB // 16)):
                pass
        with pytest.raises(psycopg.OperationalError):
            ledgers.ask("INSERT INTO facts SELECT generate_series(-2000000, -1)")
        with contextlib.suppress(psycopg.OperationalError):
            ledgers.try_write()
        ballast.unlink()
        ledgers.kill(*ledgers.replicas)
        ledgers.revive()
        assert not ledgers.lost()
