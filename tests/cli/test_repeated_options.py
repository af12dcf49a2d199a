"""A list that the command line names is used, or the command is refused."""

import pytest

from tests.client.support import run


@pytest.mark.parametrize(
    "words",
    [
        "multiply a.bed -o t.npy --keep cases --keep controls",
        "cohorts filter york --extract=chr1 --extract chr2",
        "grm a.bed -o matrix --read-freq chr1.afreq --read-freq chr2.afreq",
        "grm a.bed -o matrix --weights chr1 --weights chr2",
        "grm a.bed -o matrix --partition chr1 --partition chr2",
    ],
)
def test_a_second_list_does_not_replace_the_first(words):
    assert "more than once" in run({"COLUMNS": "200"}, *words.split(), status=2).stderr
