from contextlib import ExitStack

import pytest

from kinmul.coordinator.api.gate import RequestLimit
from kinmul.errors import Unavailable


def test_one_user_cannot_take_the_whole_budget_and_all_of_them_cannot_pass_it():
    budget = RequestLimit("bytes", per_user=10)
    with ExitStack() as held:
        held.enter_context(budget.holding("ann", 10))
        with pytest.raises(Unavailable):
            held.enter_context(budget.holding("ann", 1))
        for user in ("bob", "cy"):
            held.enter_context(budget.holding(user, 10))
        with pytest.raises(Unavailable):
            held.enter_context(budget.holding("di", 1))
    with budget.holding("ann", 10), budget.holding("di", 10):
        pass


def test_three_users_who_have_filled_the_budget_leave_a_little_to_each_other():
    budget = RequestLimit("requests", per_user=2048)
    with ExitStack() as held:
        for user, amount in ("ann", 2048), ("bob", 2048), ("cy", 2048), ("di", 128), ("ed", 128):
            held.enter_context(budget.holding(user, amount))
        with pytest.raises(Unavailable):
            held.enter_context(budget.holding("di", 1))
