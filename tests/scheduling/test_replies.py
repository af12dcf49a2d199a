import msgspec
import pytest

from kinmul.protocol.replies import Piece, Tag, flaw, seal

TAG = Tag("job", "plan", 2, 3, 4, 5, 6)


@pytest.mark.parametrize(
    "other",
    [{"job": "j"}, {"plan": "p"}, {"epoch": 1}, {"stripe": 0}, {"tile": 0}, {"point": 0}, {"task": 0}],
)
def test_a_reply_with_any_other_tag_is_left_out(other):
    assert next(iter(other)) in flaw(TAG, [seal(msgspec.structs.replace(TAG, **other), b"data")], 4)


def test_a_point_is_taken_once():
    assert "duplicate" in flaw(TAG, [seal(TAG, b"data")] * 2, 4)
    assert flaw(TAG, [seal(TAG, b"data")], 4) is None


def test_a_short_or_damaged_reply_is_left_out():
    assert "3 bytes" in flaw(TAG, [seal(TAG, b"dat")], 4)
    damaged = Piece(TAG, seal(TAG, b"data").checksum, memoryview(b"date"))
    assert "checksum" in flaw(TAG, [damaged], 4)
    assert "checksum" in flaw(TAG, [damaged], None)
