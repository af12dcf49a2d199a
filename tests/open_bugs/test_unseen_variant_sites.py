from contextlib import suppress

from kinmul.errors import Refused
from tests.genotypes.opening import open_inputs
from tests.genotypes.test_joint_files import SITES, with_rejected_candidates
from tests.open_bugs.marker import BugShows, open_bug


@open_bug("N1014")
def test_a_large_familys_file_with_rejected_candidates_is_refused_beside_one_person(tmp_path):
    _, joint, person = with_rejected_candidates(tmp_path, 24, 2, 1)
    with suppress(Refused):
        if open_inputs(joint, person, align=True)[0].markers < SITES:
            raise BugShows
