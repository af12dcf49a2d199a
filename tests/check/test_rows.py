import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from kinmul.check import rows
from kinmul.data import chunks


@given(st.integers(1, 10**7), st.integers(1, 10**7))
def test_the_height_of_a_chunk_follows_from_their_number(samples, markers):
    height = rows.Chunking(samples, markers, chunks.chunk_count(samples, markers)).height
    assert min(height, samples) == min(chunks.chunk_rows(markers), samples)


@given(st.integers(1, 100), st.sampled_from([1, 4, 32]), st.integers(0, 110), st.integers(1, 110))
def test_a_span_gets_its_own_rows_and_none_past_the_cohorts_end(samples, height, start, length):
    packed, span = np.arange(samples, dtype=np.uint8)[:, None], range(start, start + length)
    stored = [packed[top : top + height] for top in range(0, samples, height)]
    chunking, found = rows.Chunking(samples, 3, len(stored)), []
    for index in chunking.holding(span):
        held, (part,) = chunking.cut(span, {index: stored[index]})
        assert list(held) == part.ravel().tolist() != []
        found += held
    assert found == [sample for sample in span if sample < samples]


def test_tiles_are_numbered_row_by_row():
    assert rows.of_tile(5, (10, 4), samples_of_b=9) == (range(10, 20), range(8, 12))
