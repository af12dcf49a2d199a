"""The import contracts say what may be called. This looks at what really runs, and at the C."""

import contextlib
import re
import sys
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest

import kinmul
from kinmul.worker import service
from kinmul.worker.resources.turns import Effort
from tests.check.jobs import JOBS, Rig

PACKAGE = Path(kinmul.__file__).parent
PRODUCT = (
    "arithmetic/kernel/",
    "arithmetic/coding/",
    "planning/geometry.py",
    "worker/tasks/multiplying.py",
    "worker/tasks/products.py",
    "worker/inputs/rows.py:Input.",
)
# Every task has a flag to stop or pause it, and reckons how much memory it needs.
HOUSEKEEPING = {
    "arithmetic/kernel/operand.py:Stop.__init__",
    "arithmetic/kernel/operand.py:Stop.pause",
    "arithmetic/kernel/operand.py:residue_type",
}


class Recorder:
    """Notes the functions of kinmul that run, in this thread and in all that start after it."""

    def __init__(self) -> None:
        self._seen: set[str] = set()

    def __call__(self, frame, event, argument) -> None:
        file = frame.f_code.co_filename.removeprefix(f"{PACKAGE}/")
        if event == "call" and file != frame.f_code.co_filename:
            self._seen.add(f"{file}:{frame.f_code.co_qualname}")

    @contextlib.contextmanager
    def watching(self) -> Iterator[set[str]]:
        self._seen = seen = set()
        yield seen
        self._seen = set()


@pytest.fixture
def recorder(monkeypatch):
    monkeypatch.setattr(service, "Heap", lambda _: None)  # it would retune this process's allocator
    recorder = Recorder()
    threading.setprofile(recorder)
    sys.setprofile(recorder)
    yield recorder
    sys.setprofile(None)
    threading.setprofile(None)


def among(functions: set[str], *prefixes: str) -> set[str]:
    return {function for function in functions if function.startswith(prefixes)}


@pytest.mark.parametrize("job", ["spares", "parity", "spans"])
async def test_the_product_the_check_and_verify_run_no_code_of_each_other(job, recorder, tmp_path):
    rig = Rig(JOBS[job], tmp_path)
    await rig.start()
    inputs = rig.equipment.inputs
    for source in await rig.context.sides():  # whoever first reads long rows counts their missing calls
        inputs.verify(source, await inputs.load(source, range(len(source.digests)), Effort(0)))
    with recorder.watching() as product:
        digests = await rig.make_tiles()
    with recorder.watching() as check:
        assert [await rig.check(tile) for tile in digests] == ["done"] * 4
    with recorder.watching() as verify:
        assert rig.verifies(digests)
    assert all(among(product, part) for part in PRODUCT)
    assert among(check, "check/") and among(verify, "client/verify/recheck.py")
    assert not among(product, "check/", "client/")
    assert among(check, *PRODUCT, "client/") <= HOUSEKEEPING
    assert not among(verify, *PRODUCT, "check/", "worker/")


async def test_the_checker_of_a_screened_tile_screens_and_recounts_by_its_own_code(recorder, tmp_path):
    rig = Rig(JOBS["screen parity"], tmp_path)
    await rig.start()
    with recorder.watching() as product:
        digests = await rig.make_tiles()
    with recorder.watching() as check:
        assert [await rig.check(tile) for tile in digests] == ["done"] * 4
    makers = "analyses/screen.py", "arithmetic/kernel/pairs.py", "worker/tasks/screening.py"
    assert all(among(product, part) for part in makers) and not among(product, "check/pairs.py")
    assert among(check, "check/pairs.py:recount") and among(check, *PRODUCT, *makers) <= HOUSEKEEPING


@pytest.mark.parametrize("job", ["sampled parity", "sampled above"])
async def test_the_checker_of_a_sampled_tile_draws_gathers_and_screens_by_its_own_code(
    job, recorder, tmp_path
):
    rig = Rig(JOBS[job], tmp_path)
    await rig.start()
    with recorder.watching() as product:
        digests = await rig.make_tiles()
    with recorder.watching() as check:
        assert [await rig.check(tile) for tile in digests] == ["done"] * 4
    makers = "analyses/sampling.py", "worker/tasks/sampled.py", "worker/tasks/screening.py"
    checkers = "check/inequalities.py:hold", "check/sampled.py:gather", "check/sampled.py:add_terms"
    assert all(among(product, part) for part in makers) and not among(product, *checkers)
    assert all(among(check, part) for part in checkers) and among(check, *PRODUCT, *makers) <= HOUSEKEEPING
    assert not [function for function in check if function.endswith(".criterion")]


def test_the_two_c_libraries_have_no_header_in_common():
    for folder in (PACKAGE / "arithmetic" / "kernel" / "c", PACKAGE / "check" / "c"):
        files = {file.resolve() for file in folder.rglob("*.[ch]")}
        names = {file: re.findall(r'#\s*include\s*"(.*)"', file.read_text()) for file in files}
        assert files and {(file.parent / name).resolve() for file in files for name in names[file]} <= files


async def test_the_check_of_a_sparse_matrix_screens_and_recounts_by_itself(recorder, tmp_path):
    rig = Rig(JOBS["grm screen"], tmp_path)
    await rig.start()
    await rig.context.sides()
    with recorder.watching() as product:
        digests = await rig.make_tiles()
    with recorder.watching() as check:
        assert [await rig.check(tile) for tile in digests] == ["done"] * 4
    assert among(product, "analyses/grm_screen.py:recount") and not among(product, "check/")
    assert among(check, "check/matrix.py:recount")
    assert among(check, *PRODUCT, "analyses/grm_screen.py") <= HOUSEKEEPING


async def test_the_check_of_a_relationship_matrix_makes_its_own_terms(recorder, tmp_path):
    rig = Rig(JOBS["grm parity"], tmp_path)
    await rig.start()
    await rig.context.sides()
    with recorder.watching() as product:
        digests = await rig.make_tiles()
    with recorder.watching() as check:
        assert [await rig.check(tile) for tile in digests] == ["done"] * 4
    terms = "analyses/grm.py:GrmReducer.terms_of_some", "analyses/terms.py:_cut", "analyses/grm.py:_moments"
    assert among(product, *terms) >= set(terms) and not among(product, "check/")
    assert among(check, "check/terms.py") and among(check, *PRODUCT, *terms) <= HOUSEKEEPING
