"""What is done only once for speed gives what doing it each time would."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np
import pytest

from kinmul.client.cohorts.inputs import read_inputs
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.sources import open_source
from kinmul.errors import Refused
from kinmul.protocol import label_digests, models
from tests.genotypes.writers import study, write


def test_both_encoders_give_markers_the_same_text():
    letters = [chr(each) for each in range(0x11000) if not 0xD800 <= each < 0xE000]
    markers = models.Markers(names=letters, positions=[0, -(2**62), 2**62], other=["".join(letters)])
    assert label_digests.quick_json(markers) == markers.model_dump_json().encode()


def test_only_a_marker_list_with_the_same_bytes_is_shared(tmp_path):
    a, b = (write(study(8, 300), tmp_path / name) for name in ("a.bed", "b.bed"))
    one, other = read_inputs(a, b, reading := Reading(missing="pairwise"))
    last = one.labels.markers[-1]
    assert last is other.labels.markers[-1]
    assert read_inputs(a, b, reading)[0].labels.markers[-1] is not last  # nothing is kept afterwards
    bim = b.with_suffix(".bim")
    bim.write_text(bim.read_text().replace(last.name, last.name.upper()))
    with pytest.raises(Refused, match="differ at 1 of their markers"):
        read_inputs(a, b, reading)


def test_missing_calls_are_counted_once_for_all_threads():
    source, reads = open_source(np.full((9000, 8), -9)), []
    counted = replace(source, read=lambda *span: reads.append(span) or source.read(*span))
    with ThreadPoolExecutor() as threads:
        tries = [threads.submit(counted.packed, *span) for span in source.spans()]
    assert all("72,000 missing calls" in str(each.exception()) for each in tries)
    assert len(reads) == 2 * len(tries) + 1 == 7
