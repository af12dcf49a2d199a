"""Fits PC-Relate's model again from the researcher's own files.

The components and the training set come from the result's .pcs file. `model_choices.py` rechecks them.
"""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from kinmul.client.export import pcs
from kinmul.client.transport.transfer import in_parallel
from kinmul.client.verify import recheck_pc_relate
from kinmul.client.verify.recheck_pc_relate import Floats, Packed
from kinmul.client.verify.sampling import Numbers, only
from kinmul.data.cohorts.source import Source
from kinmul.errors import Corrupt, Refused

_SUMS = 1 << 22  # of a thread at a time, where each marker needs a matrix of them


class Model:
    def __init__(
        self,
        source: Source,
        path: Path,
        provenance: dict[str, Any],
        left_out: Callable[[Path, Source, Floats, Floats], Floats],
    ) -> None:
        """`left_out` is that of `model_choices.py`."""
        self._path, self._bounds = path, [0.0]
        self._source, self._designs = source, read(path, source)
        _require_as_recorded(path, self._designs, provenance)
        terms, trained = 1 + pcs.terms_of(provenance)[0], self._designs[:, :1].copy()
        of_groups = left_out(path, source, *np.split(self._designs.T, [terms]))
        self._designs[:, 0] = 1
        self._coefficients = np.vstack([fit(source, self._designs[:, :terms] * trained), of_groups])

    def restrict(self, rows: Numbers) -> Source:
        """From now on it has only these samples, which it returns."""
        self._source, self._designs = only(self._source, rows), self._designs[rows]
        return self._source

    def kinships(self, *spans: range) -> tuple[Floats, Floats]:
        """Between two ranges of samples, and the most by which kinmul may differ from each."""
        packed = [self._source.packed(span.start, span.stop) for span in spans]
        designs = [self._designs[span.start : span.stop] for span in spans]
        values, bounds = recheck_pc_relate.kinships(packed, designs, self._coefficients)
        self._bounds.append(float(bounds.max(initial=0, where=np.isfinite(bounds))))
        return values, bounds

    def caveat(self) -> str:
        """What the comparison with its `kinships` cannot show."""
        return f"Rounding would have excused an error of up to {max(self._bounds):.1g} in a kinship."


def fit(source: Source, weights: Floats) -> Floats:
    """Each marker's coefficients. The weights are the designs, or zeros for a sample that did not train."""

    def summed(part: Callable[[Packed, Floats], Floats]) -> Floats:
        spans = list(source.spans())
        parts = in_parallel(lambda span: part(source.packed(*span), weights[slice(*span)]), spans)
        return sum(parts, start=np.zeros(()))

    def totals(packed: Packed, own: Floats) -> Floats:
        return recheck_pc_relate.totals(packed, np.hstack([own, own * own]), source.markers)

    def missing_products(first: int, stop: int, packed: Packed, own: Floats) -> Floats:
        some = packed[:, first // 4 : -(-stop // 4)]
        return recheck_pc_relate.missing_totals(some, recheck_pc_relate.products(own), stop - first)

    (copies, missing), (_, missing_squares) = np.split(summed(totals), 2, axis=1)
    if not recheck_pc_relate.lacks_many_calls(weights, missing_squares):
        return recheck_pc_relate.coefficients(weights, copies, missing)
    step, fitted = _SUMS // recheck_pc_relate.products(weights[:1]).size // 4 * 4, []
    for first in range(0, source.markers, step):
        sums = summed(partial(missing_products, first, stop := min(first + step, source.markers)))
        fitted.append(recheck_pc_relate.predicting_coefficients(weights, copies[:, first:stop], sums))
    return np.hstack(fitted)


def rounded_up(difference: float) -> float:
    """The next power of ten, as the tolerance to report."""
    return float(f"1e{np.ceil(np.log10(max(difference, 1e-7))):.0f}")


def read(path: Path, source: Source) -> Floats:
    if not path.is_file():
        raise Refused("bad-input", f"{path}, which has PC-Relate's components, is absent; fetch it again")
    try:
        lines = [line.split("\t") for line in path.read_text("utf-8").split("\n")[1:-1]]
        table = np.array([line[2:] for line in lines], np.float64, ndmin=2)
        if not (table.size and np.isfinite(table).all() and np.isin(table[:, 0], (0, 1)).all()):
            raise ValueError("it has a field that is no component")
    except ValueError as error:
        raise Corrupt(f"{path} is damaged ({error}); fetch it again") from None
    if len(table) != source.samples:
        raise Refused("bad-input", f"{path} has {len(table):,} samples, and the input {source.samples:,}")
    families, samples = source.labels.families, source.labels.samples
    saved_families, saved_samples = ([line[at] for line in lines] for at in (0, 1))
    # A result that was made from an array, or from a VCF of this .bed, has row numbers or no families.
    if (samples and saved_samples not in (list(samples), list(map(str, range(len(lines)))))) or (
        families and saved_families not in (list(families), ["0"] * len(lines))
    ):
        raise Corrupt(f"{path} does not have the IDs of {source.name}, in their order; fetch it again")
    return table


def _require_as_recorded(path: Path, table: Floats, provenance: dict[str, Any]) -> None:
    found = table.shape[1] - 1, int(table[:, 0].sum())
    try:
        fitted = [each for each in provenance["model"]["steps"] if each["step"] in ("ancestry", "regression")]
        recorded = provenance["plan"]["reducer"]["components"], fitted[-1]["samples"] if fitted else found[1]
    except (LookupError, TypeError) as error:
        raise Corrupt(f"the provenance beside {path} is damaged ({error!r})") from None
    if found != recorded:
        raise Corrupt(
            f"{path} has {found[0]} components and {found[1]} training samples, and the provenance has "
            f"{recorded[0]} and {recorded[1]}; fetch it again"
        )
