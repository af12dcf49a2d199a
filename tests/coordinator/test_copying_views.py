"""A view is cut loose from its parent only if the store has all its chunks."""

from unittest.mock import AsyncMock

import msgspec
import numpy as np
import pytest

from kinmul.coordinator.api import views
from kinmul.data import chunks, packing
from kinmul.errors import Refused, Unavailable
from kinmul.planning.plan import CohortFacts, ViewOf
from kinmul.protocol import choices, numbers
from kinmul.store import keys
from kinmul.worker.inputs.views import Recipe


def test_two_choices_make_one_that_takes_the_same_calls():
    draw = np.random.default_rng(1)

    def choose(samples, markers):
        """Two thirds of each, with some markers filled in, and half of all swapped."""
        rows = np.sort(draw.choice(samples, 2 * samples // 3, replace=False))
        columns = draw.choice(markers, 2 * markers // 3, replace=False)
        columns[::5], columns[1::7] = packing.ZEROS, packing.UNCALLED
        swapped = np.flatnonzero(draw.random(len(columns)) < 0.5)
        return choices.encode(choices.Choice(*map(numbers.compress, (rows, columns, swapped))))

    def take(packed, parent, view, choice):
        recipe = Recipe(view, parent, choice)
        return recipe.take(packed[recipe.parts_of(0)[0]])

    whole, middle, last = (
        CohortFacts(id="c", digest="d", samples=size, markers=10 * size, max_square_norm=1)
        for size in (18, 12, 8)
    )
    packed, first, second = (
        packing.pack(draw.integers(0, 4, (18, 180), np.uint8)),
        choose(18, 180),
        choose(12, 120),
    )
    in_turn = take(take(packed, whole, middle, first), middle, last, second)
    assert np.array_equal(take(packed, whole, last, choices.compose(first, 12, 120, second)), in_turn)


async def test_a_store_that_has_gone_back_leaves_it_a_view(monkeypatch):
    for module in "bucket", "marks":
        monkeypatch.setattr(views, module, AsyncMock())
    digests, service = ["a" * 64, "b" * 64], AsyncMock()
    facts = {"digest": "d", "samples": 5000, "markers": 4, "max_square_norm": 16}
    view = CohortFacts(id="v", view=ViewOf(CohortFacts(id="p", **facts), "c"), **facts)
    views.bucket.read_chunk.return_value = chunks.Chunk(chunks.write_index(5000, 4, digests), b"")
    service.runner.deriver.derive.return_value = digests
    service.store.keys.return_value = listed = [keys.cohort_chunk("v", digests[1])]
    with pytest.raises(Unavailable, match="lacks chunks"):
        await views.make_real(service, "ann", view)
    service.ledger.views.detach.assert_not_awaited()
    service.runner.deriver.derive.side_effect = Refused("too-few-workers", "it takes two machines")
    with pytest.raises(Refused):
        await views.make_real(service, "ann", view)
    assert service.ledger.views.refund.await_args == service.ledger.views.charge.await_args
    service.runner.deriver.derive.side_effect = None
    listed.append(keys.cohort_chunk("v", digests[0]))
    await views.make_real(service, "ann", view)
    service.ledger.views.detach.assert_awaited_once()
    service.ledger.views.detach.side_effect = [False, True, True]
    service.ledger.views.views_of.side_effect = [[], [msgspec.structs.replace(view, id="late")]]
    await views.make_real(service, "ann", view)
    assert [call.args[1] for call in service.ledger.views.detach.await_args_list[1:]] == ["v", "late", "v"]
