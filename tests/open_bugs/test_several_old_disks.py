"""Changes that are lost unnoticed if every disk that knew of them goes back or is away."""

import pytest

from kinmul.integrity.witness import Witness
from tests.integrity.test_every_election import every_state
from tests.integrity.test_quorums import NAMES, after_a_power_cut, in_service, pool  # noqa: F401 (a fixture)
from tests.open_bugs.marker import BugShows, open_bug


@open_bug("N1662")
async def test_a_ledger_that_went_back_with_two_witnesses_does_not_answer():
    old = await after_a_power_cut(went_back=True)
    assert not await old.fork().serve(NAMES, "up", changes=False)
    if await old.serve("abef", "up", changes=False):
        raise BugShows("it answers without a confirmed change")


@open_bug("N1166")
async def test_a_copy_of_all_disks_from_before_a_change_does_not_answer():
    state = await in_service(NAMES)
    copy = state.fork()
    await state.serve(NAMES, "up", changes=True)
    assert "something was confirmed" in state.marks - copy.marks
    copy.restart("crash", "own", "restarts")
    if await copy.serve(NAMES, "up", changes=False):
        raise BugShows("it answers without a confirmed change")


@open_bug("N1166")
def test_two_old_replicas_elect_no_primary_that_lacks_a_confirmed_change():
    if any(each.served_without for each in every_state(2)):
        raise BugShows("a primary serves without a confirmed change")


@open_bug("N1663")
async def test_a_ledger_that_lacks_the_audit_entry_of_an_answered_read_does_not_answer(monkeypatch):
    async def read(witness, *, real=Witness.witnessed, **_):
        with pytest.MonkeyPatch.context() as inner:
            inner.setattr(Witness, "witnessed", real)
            await witness.reads_witnessed("ann", {1})

    state = await in_service(NAMES)
    state.copy_disk(stopped=False)
    monkeypatch.setattr(Witness, "witnessed", read)  # so the model's change is a read's audit entry
    await state.serve("", "away", changes=True)
    state.restart("crash", "old", "restarts")
    assert state.lacks
    state.lacks = False  # or `serve` would fail by itself
    if await state.serve(NAMES, "up", changes=False):
        raise BugShows("it answers without the audit entry")
