from unittest.mock import Mock

from kinmul.integrity import marks, pool_witness
from kinmul.ledger.marks import Marks
from tests.integrity.test_every_order import State
from tests.open_bugs.marker import BugShows, open_bug


@open_bug("N1170")
def test_witnesses_with_empty_disks_do_not_outvote_the_others():
    if pool_witness.is_consulted(Mock(bystanders=[*"abcde"]), dict.fromkeys("abc", 0)):
        raise BugShows("three that remember nothing end the wait")


@open_bug("N1171")
async def test_a_command_knows_a_clean_stop_from_a_crash():
    state = State(1, 1)
    await state.serve("abc", "up", changes=False)
    state.restart("stop", "own", "restarts")
    try:
        await marks.compare(Marks(state), state)
    except marks.Unwitnessed as error:
        raise BugShows(str(error)) from None
