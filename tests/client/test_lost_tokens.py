"""A new token is told only once, so a client whose answer was lost must ask for another."""

from types import SimpleNamespace

import pytest

import kinmul
from kinmul.client.transport.service import RefusedOnRepeat
from kinmul.protocol import models


def losing(answers: int, timeout_s: float) -> kinmul.Client:
    left = iter(range(answers, -1, -1))

    def call_in_turn(*_: object) -> SimpleNamespace:
        if next(left):
            raise RefusedOnRepeat("bad-input", models.KEY_USED)
        return SimpleNamespace(token="new")

    return kinmul.Client(SimpleNamespace(call_in_turn=call_in_turn, timeout_s=timeout_s))


def test_a_token_is_replaced_although_several_answers_are_lost() -> None:
    assert losing(3, timeout_s=600).replace_token("ann") == "new"


def test_answers_that_are_lost_for_good_are_no_fault_of_the_input() -> None:
    with pytest.raises(kinmul.Unavailable, match="replace it once more"):
        losing(10**12, timeout_s=0.01).replace_token("ann")
