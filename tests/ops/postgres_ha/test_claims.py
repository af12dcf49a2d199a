"""A candidate's claim of a timeline number, step by step, with a dictionary in place of etcd."""

from collections.abc import Mapping
from pathlib import Path

import pytest

from kinmul.bundled.postgres import patroni
from kinmul.bundled.postgres.timelines import _PREFIX, Claim
from kinmul.ledger.replicas.positions import Standby

VOTERS = dict.fromkeys("ab", Standby((2, 100), suspect=False))


class Keys(dict[str, str]):
    def read(self, prefix: str) -> dict[str, str]:
        return {key.removeprefix(prefix): value for key, value in self.items() if key.startswith(prefix)}

    def swap(self, expected: Mapping[str, str], new: Mapping[str, str]) -> bool:
        if matches := all(self.get(key, "") == value for key, value in expected.items()):
            self.update(new)
        return matches

    def report(self, **held: int) -> None:
        self.update({_PREFIX + name: str(number) for name, number in held.items()})

    def claimed(self) -> int:
        return int(self[_PREFIX].split()[0])


@pytest.fixture
def etcd() -> Keys:
    keys = Keys({patroni.LEADER_KEY: "a"})
    keys.report(a=2, b=2)
    return keys


@pytest.fixture
def data(tmp_path: Path) -> Path:
    (tmp_path / "pg_wal").mkdir()
    return tmp_path


def is_secured(claim: Claim, data: Path) -> bool:
    """After as many polls as it takes if nobody else does anything."""
    return any(claim.witnesses() and claim.secure(data, VOTERS, 3) for _ in range(3))


def test_a_claim_waits_until_a_majority_hold_it(etcd: Keys, data: Path) -> None:
    claim = Claim(etcd, "a")
    assert claim.witnesses() == {"a", "b"}
    assert not is_secured(claim, data)
    assert etcd.claimed() == 3
    etcd.report(a=3)
    assert not is_secured(claim, data)
    etcd.report(b=3)
    assert is_secured(claim, data)
    assert not list(data.glob("pg_wal/*"))


def test_numbers_that_one_voter_has_heard_of_are_skipped(etcd: Keys, data: Path) -> None:
    (heard := data / "pg_wal" / "00000009.history").write_text("as fetched")
    etcd.report(b=10)
    claim = Claim(etcd, "a")
    assert not is_secured(claim, data)
    assert etcd.claimed() == 11
    etcd.report(a=11, b=11)
    assert is_secured(claim, data)
    assert sorted(int(file.stem, 16) for file in data.glob("pg_wal/*")) == list(range(3, 11))
    assert heard.read_text() == "as fetched"


def test_only_the_leader_claims(etcd: Keys, data: Path) -> None:
    etcd[patroni.LEADER_KEY] = "b"
    assert not is_secured(Claim(etcd, "a"), data)
    assert _PREFIX not in etcd


def test_a_candidate_gives_up_if_another_has_claimed_since_it_stood(etcd: Keys, data: Path) -> None:
    claim = Claim(etcd, "a")
    claim.witnesses()
    etcd[patroni.LEADER_KEY] = "b"
    is_secured(Claim(etcd, "b"), data)
    etcd[patroni.LEADER_KEY] = "a"
    with pytest.raises(SystemExit, match="another candidate"):
        is_secured(claim, data)


def test_a_claim_that_etcd_forgot_is_made_anew(etcd: Keys, data: Path) -> None:
    claim = Claim(etcd, "a")
    is_secured(claim, data)
    del etcd[_PREFIX]
    etcd.report(a=3, b=3)  # which may be another candidate's claim
    assert not is_secured(claim, data)
    assert etcd.claimed() == 4
