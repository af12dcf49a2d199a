"""The only store's erasure of nameless bytes spares a write for as long as its writer may take."""

import re
import time
from pathlib import Path
from unittest.mock import Mock

from kinmul.bundled.seaweed.disk import Disk
from kinmul.bundled.seaweed.node import Upkeep
from kinmul.config import MIB
from kinmul.ops.configure import fresh, with_settings
from kinmul.store.client import DEADLINE_S, SLOWEST_BYTES_S


def test_a_short_period_of_erasure_does_not_overtake_the_slowest_write(tmp_path: Path):
    config = with_settings(fresh([]), ["policy.erase_within_s=1"])
    supervisor = Mock(began=time.monotonic() - 86400)
    supervisor.shell.return_value = True, ""
    upkeep = Upkeep(config, Mock(), Disk(tmp_path, config.store), supervisor, None)
    upkeep._doubt, upkeep._ledgers_doubt, upkeep._compact = str, str, lambda everything: True
    upkeep._erase()
    [spared_s] = re.findall(r"cutoffTimeAgo=([\d.]+)s", str(supervisor.shell.call_args_list))
    assert float(spared_s) > DEADLINE_S + 128 * MIB / SLOWEST_BYTES_S
