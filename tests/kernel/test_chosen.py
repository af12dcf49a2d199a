import platform
import shutil
from pathlib import Path

import numpy as np
import pytest

from kinmul.arithmetic.kernel import chosen, library
from kinmul.arithmetic.kernel.operand import Share
from kinmul.check.library import usable_paths
from tests import needs


@pytest.mark.skipif(platform.machine() != "x86_64", reason=needs.hardware("x86"))
@pytest.mark.skipif(not shutil.which("cc"), reason=needs.packages("gcc"))
def test_every_path_that_the_cpu_has_was_built():
    # The build may fail without failing the install, and then the other tests would try numpy alone.
    flags = set(Path("/proc/cpuinfo").read_text().split())
    needs = {"avx512vnni": {"avx512bw", "avx512vl", "avx512_vnni"}, "avx2": {"avx2"}, "numpy": set()}
    wanted = [name for name in needs if needs[name] <= flags]
    assert [kernel.name() for kernel in chosen.usable()] == usable_paths() == wanted


def test_the_environment_can_name_a_path(monkeypatch, kernel):
    monkeypatch.setenv("KINMUL_KERNEL", kernel.name())
    assert chosen.choose() is kernel


def test_a_path_that_cannot_run_is_refused(monkeypatch):
    monkeypatch.setenv("KINMUL_KERNEL", "abacus")
    with pytest.raises(ValueError, match=r"only .*numpy"):
        chosen.choose()


def test_numpy_serves_where_nothing_was_compiled(monkeypatch):
    monkeypatch.delenv("KINMUL_KERNEL", raising=False)
    monkeypatch.setattr(library, "_library", lambda: None)
    assert chosen.choose().name() == "numpy"


def test_rows_too_short_for_the_markers_are_refused_and_not_read(kernel):
    short, whole = (Share([[np.zeros((2, width), np.uint8)]], [1]) for width in (10, 100))
    with pytest.raises(ValueError):
        kernel.product(short, whole, 400, 251)


def test_pieces_of_unequal_length_are_refused_and_not_read(kernel):
    with pytest.raises(ValueError):
        kernel.combine(np.ones((1, 2), np.int64), [np.ones(99, np.uint8), np.ones(9, np.uint8)], 251)
