"""An indel that two files put at different positions of a repeat is never taken for 0/0 (N2880)."""

from itertools import product

import numpy as np
import pytest

from kinmul import Refused
from kinmul.data.cohorts.spellings import respelt
from kinmul.data.labels import Marker
from tests.genotypes.test_matching import ALL, CARRIED, PANEL, beside_panel

FAR = 5000  # beyond the other markers of the study


def indel(genome, anchor, change):
    """Deletes so many bases after the anchor, or inserts these."""
    ref = genome[anchor : anchor + 1 + (change if isinstance(change, int) else 0)]
    return Marker(".", "1", FAR + anchor, ref[0] + ("" if isinstance(change, int) else change), ref)


def placed(data, column, marker):
    return data.relabel(column, position=marker.position, counted=marker.counted, other=marker.other)


def her_call(folder, of_panel, of_her, beside=None):
    """Returns her call at the panel's indel. Both may have a SNP beside it."""
    at, other = CARRIED[:2]
    her, panel = placed(ALL.take([0]), at, of_her).relabel(at, name="."), placed(PANEL, at, of_panel)
    if beside:
        her, panel = placed(her, other, beside), placed(panel, other, beside)
    return beside_panel(folder, her, panel).get(of_panel.position - 100)


@pytest.mark.parametrize("change", [2, "AT"], ids=["deletion", "insertion"])
@pytest.mark.parametrize(("of_panel", "of_her"), [(0, 0), (0, 4), (4, 0), (2, 40)])
def test_an_indel_at_another_position_of_its_repeat_is_not_filled(tmp_path, of_panel, of_her, change):
    genome = "G" + "AT" * 30 + "C"
    found = her_call(tmp_path, indel(genome, of_panel, change), indel(genome, of_her, change))
    assert found == (ALL.calls[0, CARRIED[0]] if of_panel == of_her else None)


@pytest.mark.parametrize(
    ("anchor", "beside"), [(7, None), (11, Marker(".", "1", FAR + 7, "A", "C"))], ids=["aligned", "parted"]
)
def test_an_indel_of_the_next_repeat_is_filled(tmp_path, anchor, beside):
    genome = "GATATATCATATATG"
    assert her_call(tmp_path, indel(genome, 0, 2), indel(genome, anchor, 2), beside) == 0


def test_many_such_indels_are_refused_with_the_remedy(tmp_path):
    genome, her, panel = "GATATATC" * 20, ALL.take([0]), PANEL
    for nth, at in enumerate(CARRIED[:20]):
        her = placed(her, at, indel(genome, 8 * nth + 4, 2)).relabel(at, name=".")
        panel = placed(panel, at, indel(genome, 8 * nth, 2))
    with pytest.raises(Refused, match=r"spells 20 variants .* left-align"):
        beside_panel(tmp_path, her, panel)


@pytest.mark.parametrize("seed", range(5))
def test_two_indels_are_one_exactly_if_they_give_one_sequence(seed):
    """If the lines show only some of the genome, more pairs count as one, and never fewer."""
    rng = np.random.default_rng(seed)
    genome = "".join(
        "".join(rng.choice(list("ACT"), rng.integers(1, 4))) * rng.integers(1, 5) for _ in range(8)
    )
    genome, changes = f"G{genome}GGG", [1, 2, 3, "A", "C", "AT", "TA", "CC", "CAT"]
    indels = [indel(genome, *each) for each in product(range(len(genome) - 3), changes)]
    every_base = [Marker(".", "1", FAR + at, "N", base) for at, base in enumerate(genome)]
    flipped = [each._replace(other="TGCA"["ACGT".index(each.other)]) for each in every_base[::3]]

    def lines(markers):
        return [(("1", marker.position), marker) for marker in markers]

    def sequence(marker):
        at = marker.position - FAR
        return genome[:at] + marker.counted + genome[at + len(marker.other) :]

    for hers in indels[::7]:
        same = np.array([sequence(each) == sequence(hers) for each in indels])
        assert respelt(lines([hers, *every_base]), lines(indels), []) == same.tolist()
        for each in np.flatnonzero(same):
            assert respelt(lines([hers]), lines([indels[each]]), lines([indels[each], *flipped])) == [True]
