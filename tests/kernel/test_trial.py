from dataclasses import replace

import numpy as np
import pytest

from kinmul.arithmetic import kernel
from kinmul.arithmetic.kernel import library, native, trial
from kinmul.arithmetic.kernel.forms import Form
from tests import needs


def test_the_kernel_in_use_proves_itself_and_has_a_rate():
    kernel.prove()
    assert kernel.rate() > 0


@pytest.mark.parametrize("path", native.PATHS, ids=native.Native.name)
def test_the_proof_reaches_every_form_with_long_rows(monkeypatch, path):
    if not library.usable(path.path):
        pytest.skip(needs.hardware("a CPU that runs this path"))
    honest, reached = library.call, set()

    def watched(path, operation, *arguments):
        if operation == "product" and arguments[1].width > 1 << 16:
            reached.add(Form(arguments[0].form))
        honest(path, operation, *arguments)

    monkeypatch.setattr(library, "call", watched)
    monkeypatch.setattr(trial, "product", path.product)
    kernel.prove()
    assert reached == set(path.prices) - {None, None if path.has_amx else Form.AMX}


@pytest.mark.parametrize("operation", ["product", "combine", "count_codes", "invert", "reduce"])
def test_one_wrong_entry_fails_the_proof(monkeypatch, operation):
    honest = getattr(trial, operation)

    def wrong(*arguments):
        answer = honest(*arguments)
        answer[1, 1] ^= 1
        return answer

    monkeypatch.setattr(trial, operation, wrong)
    with pytest.raises(kernel.WrongAnswer):
        kernel.prove()


@pytest.mark.parametrize("bits", [13, 15, 16, 18])
def test_a_byte_offset_kept_in_too_few_bits_fails_the_proof(monkeypatch, bits):
    """Such a kernel is right up to 32,768 markers, or 131,072, or 262,144, or 1,048,576."""
    honest = trial.product

    def misread(part):
        return part if isinstance(part, int) else part[:, np.arange(part.shape[1]) % (1 << bits)]

    def wrong(left, right, *rest):
        return honest(
            replace(left, blocks=[list(map(misread, block)) for block in left.blocks]), right, *rest
        )

    monkeypatch.setattr(trial, "product", wrong)
    with pytest.raises(kernel.WrongAnswer):
        kernel.prove()
