"""Lines are what Python's own formatting gives, with the compiled library and without."""

import numpy as np
import pytest

from kinmul.client.export import lines
from kinmul.client.export.lines import Column, Names
from kinmul.data.native import library


@pytest.fixture(autouse=True, params=["compiled", "numpy"])
def path(request, monkeypatch):
    if request.param == "numpy":
        monkeypatch.setattr(library, "_LIBRARY", None)


@pytest.mark.parametrize("digits", [6, 9, 10])
def test_floats_have_the_digits_of_printf(digits):
    draw = np.random.default_rng(digits)
    ties = (draw.integers(10 ** (digits - 1), 10**digits, 9000) + 0.5) * 10.0 ** draw.integers(-16, 4, 9000)
    edges = np.array([each * 10.0**power for power in range(-25, 25) for each in (1, 10 - 5 * 10.0**-digits)])
    values = np.concatenate(
        [
            draw.normal(size=50_000) * 10.0 ** draw.integers(-12, 12, 50_000),
            draw.integers(2**64, size=9000, dtype=np.uint64).view(float),
            draw.integers(2**20, size=9000) / 2**12,
            *(np.nextafter(each, towards) for each in (ties, edges) for towards in (0, each, np.inf)),
            [0, -0.0, np.nan, -np.nan, np.inf, -np.inf, 5e-324, -1.7976931348623157e308],
        ]
    )
    assert lines.text([Column(values, digits=digits)]).decode().split() == [
        f"{each:.{digits}g}" for each in values.tolist()
    ]


def test_records_become_lines_in_their_order(monkeypatch):
    monkeypatch.setattr(lines, "PART_BYTES", 1000)
    texts = ["0\tå", "", "x" * 300]
    records = np.array([(n % 3, (-1) ** n * 7**n % 2**31 - 9) for n in range(50)], "i4,i4")
    names = Names(texts)
    runs = records[:20], records[:0], records[20:]
    parts = list(lines.of_records(runs, lambda some: [Column(some["f0"], names), Column(some["f1"])]))
    assert sum(count for count, _ in parts) == len(records) and len(parts) > 2
    assert b"".join(part for _, part in parts).decode() == "".join(
        f"{texts[name]}\t{count}\n" for name, count in records.tolist()
    )


def test_a_matrix_gives_a_column_for_each_of_its_own():
    assert lines.text([Column(np.array([[0.5, 2], [1e-9, -3]]).T, digits=10)]) == b"0.5\t1e-09\n2\t-3\n"


@pytest.mark.parametrize("number", [-1, 1])
def test_no_name_is_read_from_beyond_the_list(number):
    with pytest.raises(IndexError):
        lines.text([Column(np.array([number]), Names(["only"]))])
