import msgspec
import pytest

from kinmul.scheduling.replies import Piece, Pieces, Tag, seal

TAG = Tag("job", "plan", 2, 3, 4, 5)


@pytest.mark.parametrize(
    "other", [{"job": "j"}, {"plan": "p"}, {"epoch": 1}, {"stripe": 0}, {"chunk": 0}, {"point": 0}]
)
def test_a_reply_with_any_other_tag_is_left_out(other):
    pieces = Pieces(4)
    assert next(iter(other)) in pieces.offer(TAG, [seal(msgspec.structs.replace(TAG, **other), b"data")])
    assert not pieces.by_point


def test_a_point_is_taken_once():
    pieces = Pieces(4)
    assert "duplicate" in pieces.offer(TAG, [seal(TAG, b"data")] * 2)
    assert pieces.offer(TAG, [seal(TAG, b"data")]) is None
    assert "duplicate" in pieces.offer(TAG, [seal(TAG, b"more")])
    assert pieces.by_point == {5: b"data"}


def test_a_short_or_damaged_reply_is_left_out():
    pieces = Pieces(4)
    assert "3 bytes" in pieces.offer(TAG, [seal(TAG, b"dat")])
    assert "checksum" in pieces.offer(TAG, [Piece(TAG, seal(TAG, b"data").checksum, memoryview(b"date"))])
    assert not pieces.by_point
