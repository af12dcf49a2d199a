import pytest

from kinmul import kernel
from kinmul.kernel import trial


def test_the_kernel_in_use_proves_itself_and_has_a_rate():
    kernel.prove()
    assert kernel.rate() > 0


@pytest.mark.parametrize("operation", ["product", "sketch", "combine", "count_codes", "invert", "reduce"])
def test_one_wrong_entry_fails_the_proof(monkeypatch, operation):
    honest = getattr(trial, operation)

    def wrong(*arguments):
        answer = honest(*arguments)
        answer[1, 1] ^= 1
        return answer

    monkeypatch.setattr(trial, operation, wrong)
    with pytest.raises(kernel.WrongAnswer):
        kernel.prove()
