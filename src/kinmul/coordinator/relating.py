"""From a submission to the part of PC-Relate that it asks for, or to the reason why not."""

from msgspec import UNSET

from kinmul.analyses.pc_relate import PcRelate, PcRelateMatrix
from kinmul.analyses.steps import ancestry, ancestry_model
from kinmul.analyses.steps.ancestry import Ancestry, Regression
from kinmul.analyses.steps.interface import DIGITS
from kinmul.analyses.steps.pca import Pca
from kinmul.arithmetic.thin.step import MOST_TERMS
from kinmul.coordinator.steps import OF_PRODUCTS, refuse_fields, training_of
from kinmul.errors import Refused
from kinmul.planning.plan import CohortFacts
from kinmul.protocol import models

_FOREIGN = {
    "ancestry": OF_PRODUCTS | {"b", "pcs", "max_passes", "approx"},
    "regression": OF_PRODUCTS | {"train", "max_passes", "approx"},
    "pc-relate": {"method", "train", "max_passes", "approx"},
    "pc-relate-grm": {"method", "train", "max_passes", "approx"},
}


def reducer_for(asked: models.Submission, a: CohortFacts, b: CohortFacts) -> PcRelate | Regression | None:
    """None if it asks for something else."""
    if asked.reducer not in _FOREIGN:
        return None
    refuse_fields(asked, _FOREIGN[asked.reducer])
    if max(a.samples, a.markers) > MOST_TERMS:
        raise Refused(
            "bad-input",
            f"cohort {a.id} has {a.samples:,} samples and {a.markers:,} markers, and PC-Relate takes "
            f"{MOST_TERMS:,} of either; prune the markers, or keep fewer samples",
        )
    groups = asked.groups or 0
    if asked.reducer == "ancestry":
        return Ancestry(
            training=Pca.of(1, training_of(asked, a), 1).training,
            version=ancestry.VERSION,
            groups=groups,
            columns_at_once=ancestry.columns_at_once(ancestry.CANDIDATES, a.markers),
        )
    components = (asked.pcs or 0) + groups * (asked.reducer != "regression")
    rows = ancestry_model.rows_for(a.samples, a.markers, components)
    rows += (asked.reducer != "regression") * (1 + components)
    if a.id == b.id or b.samples != DIGITS * rows:
        raise Refused(
            "bad-input",
            f"with {components} components, b must hold {rows:,} rows of numbers, as {DIGITS} samples for "
            "each; `--method pc-relate` uploads them so",
        )
    if asked.reducer == "regression":
        return Regression(
            components=components,
            groups=groups,
            columns_at_once=ancestry.columns_at_once(components, a.markers),
        )
    if asked.reducer == "pc-relate-grm" and asked.minimum is None:
        raise Refused("bad-input", "PC-Relate's matrix is sparse; give its cutoff as minimum")
    kind = PcRelate if asked.reducer == "pc-relate" else PcRelateMatrix
    return kind(asked.minimum, within=True, components=components, groups=groups or UNSET)
