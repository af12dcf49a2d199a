"""How often a table's job is started afresh while its tiles are being found lost."""

from kinmul.coordinator.results.losses import Losses


def reopenings(found_at):
    """Tiles are found lost at these tenths of a second. Returns when they are reopened, and how many."""
    losses, waiting, reopened = Losses(), 0, []
    for tenth in range(200):
        waiting += tenth in found_at
        if losses.due({"table": waiting} if waiting else {}, tenth / 10):
            reopened.append((tenth, waiting))
            waiting = 0
    return reopened


def test_one_lost_tile_is_reopened_soon():
    assert reopenings({10}) == [(15, 1)]


def test_tiles_that_are_found_one_after_another_are_reopened_together_but_not_put_off_for_ever():
    assert reopenings(range(71)) == [(50, 51), (75, 20)]
