"""The record that goes with a table into a study."""

from typing import Any

import msgspec

from kinmul.analyses.steps.interface import Analysis
from kinmul.builds import this_build
from kinmul.check import thin
from kinmul.check.freivalds import ERROR_BOUND_LOG2
from kinmul.data.labels import OF_PANEL, SPREAD
from kinmul.ledger.records.tables import TableRecord
from kinmul.planning.plan import CohortFacts, Plan
from kinmul.protocol import models

_FILTERS = {
    "geno": "a missing call rate above {}",
    "hwe": "an exact Hardy-Weinberg P below {}",
    "maf": "a minor allele frequency below {}",
}
_OF_MODEL = {
    "unrelated": "The {0.samples:,} training samples had no pair with a KING-robust kinship above {0.value}.",
    "grm": "Without the duplicates of inbred samples, {0.samples:,} were left.",
    "train": "The {0.samples:,} training samples were given.",
    "pca": "Their principal components were computed, and the other samples were projected onto them.",
    "ancestry": "Those of their principal components were used that stood out from the noise.",
}
_SCREENED = (
    "Pairs were screened by one product, with a bound that loses none, and the remaining pairs were counted "
    "exactly from their genotypes."
)


def provenance(
    job_id: str,
    table: TableRecord,
    rows: models.Labels,
    columns: models.Labels,
    model: models.Labels | None = None,
) -> dict[str, Any]:
    """`inputs` are this job's. `plan` is that of the job which computed the table."""
    plan = table.plan
    a, b = (plan.b, plan.a) if table.transposed else (plan.a, plan.b)
    stepped = isinstance(plan.reducer, Analysis)
    bound, unit = (thin.ERROR_BOUND_LOG2, "step") if stepped else (ERROR_BOUND_LOG2, "chunk")
    inputs = [
        _input(table.a, table.a_digest, a, rows),
        _input(table.b, table.b_digest, b, columns),
    ]
    adjusted = {}
    if table.model and plan.model and model:
        adjusted, columns = {"model": _input(table.model, None, plan.model, model)}, model
    markers = _as_aligned(*inputs) or _as_aligned(*inputs[::-1]) or plan.markers
    return {
        "job": job_id,
        "computed_by": table.table_id,
        "computed_at": table.computed_at.isoformat(),
        "transposed": table.transposed,
        "inputs": inputs,
        **adjusted,
        "markers_compared": markers,
        "plan": msgspec.to_builtins(plan) | {"digest": plan.digest},
        "primes": list(plan.primes),
        "check": {"test": "Freivalds", "error_bound_log2": bound, "for_each": unit},
        "rounding": msgspec.to_builtins(plan.rounding),
        "versions": {"computed": table.version, "served": this_build()},
        "methods": methods(
            plan, msgspec.structs.replace(a, markers=markers), b, table.version, inputs=_inputs(rows, columns)
        ),
    }


def methods(plan: Plan, a: CohortFacts, b: CohortFacts, version: str, *, inputs: str) -> str:
    """A paragraph for a paper's methods section."""
    if isinstance(plan.reducer, Analysis):
        return _methods_of_steps(plan.reducer, a, version, inputs)
    same = a.id == b.id
    sentences = [
        f"{plan.reducer.quantity} were computed with kinmul {version} "
        + (f"among {a.samples:,} samples" if same else f"between {a.samples:,} and {b.samples:,} samples")
        + f" at {a.markers:,} markers.",
        inputs,
        plan.reducer.describe_missing_calls() if a.missing or b.missing else "",
        _arithmetic(plan),
        "Every tile of every product was verified against the original genotypes by Freivalds' test, which "
        f"a wrong tile passes with probability below 2^{ERROR_BOUND_LOG2}.",
        _SCREENED if plan.screened else "",
        plan.reducer.describe_reduction(),
        plan.rounding.describe() if plan.rounding else "",
        f"The BLAKE3 content hash of the input is {a.digest}."
        if same
        else f"The BLAKE3 content hashes of the inputs are {a.digest} and {b.digest}.",
    ]
    return " ".join(filter(None, sentences))


def _methods_of_steps(analysis: Analysis, a: CohortFacts, version: str, inputs: str) -> str:
    sentences = [
        f"{analysis.quantity} were computed with kinmul {version} for {a.samples:,} samples at "
        f"{a.markers:,} markers.",
        inputs,
        analysis.describe_missing_calls_of(a.samples) if a.missing else "",
        analysis.describe_reduction(),
        analysis.describe_steps(thin.ERROR_BOUND_LOG2),
        f"The BLAKE3 content hash of the input is {a.digest}.",
    ]
    return " ".join(filter(None, sentences))


def _inputs(*sides: models.Labels) -> str:
    """What a reader of the paper needs to know of the filters."""
    filters = dict.fromkeys(
        _FILTERS[step.step].format(step.value)
        for side in sides
        for step in side.steps
        if step.step in _FILTERS
    )
    rates = dict.fromkeys(step.value for side in sides for step in side.steps if step.step == "mind")
    sentences = [f"Samples with a missing call rate above {rate} were left out." for rate in rates]
    sentences += [f"Markers with {' or '.join(filters)} were left out."] if filters else []
    if any((step.step, step.value) == ("absent", "ref") for side in sides for step in side.steps):
        sentences.append("Sites absent from a file of variant calls were taken as homozygous reference.")
    sentences += [_OF_MODEL[step.step].format(step) for step in sides[-1].steps if step.step in _OF_MODEL]
    if any(side.alignment for side in sides):
        sentences.append("The provenance record lists the markers that were dropped or corrected on input.")
    return " ".join(sentences)


def _input(cohort_id: str, digest: str | None, cohort: CohortFacts, labels: models.Labels) -> dict[str, Any]:
    """The digest does not come from the plan, so that clients can test `transposed` by the two."""
    described = {
        "id": cohort_id,
        "digest": digest or cohort.digest,
        "sources": labels.sources,
        "alignment": labels.alignment,
        "steps": [step.model_dump() for step in labels.steps],
    }
    return dict(msgspec.to_builtins(cohort)) | described


def _as_aligned(few: dict[str, Any], panel: dict[str, Any]) -> int | None:
    """If `few` were spread over this panel, gives it back its steps, and returns the markers compared.

    `compared_digest` is the hash of an input at those markers alone, or None if nobody has taken it.
    """
    if not few["steps"] or (last := few["steps"][-1])["step"] != SPREAD:
        return None
    digest, _, of_panel = str(last["value"]).partition(" ")
    moved = [each for each in few["steps"] if each["step"].startswith(OF_PANEL)]
    if of_panel != panel["digest"] or not moved:
        return None
    few |= {
        "steps": [each for each in few["steps"][:-1] if each not in moved],
        "compared_digest": digest or None,
    }
    panel["steps"] += [each | {"step": each["step"].removeprefix(OF_PANEL)} for each in moved]
    panel |= {"alignment": last["counts"] or None, "compared_digest": None}
    return int(moved[-1]["markers"])


def _arithmetic(plan: Plan) -> str:
    if plan.scheme != "polynomial":
        return "The matrix products were computed in exact integer arithmetic."
    form = ", in its systematic, two-variable form," if plan.systematic else ""
    return (
        "The matrix products were computed exactly with a polynomial code (Yu, Maddah-Ali and Avestimehr "
        f"2017){form} of {plan.p} x {plan.q} blocks at {plan.workers} points, modulo "
        f"{' and '.join(f'{prime:,}' for prime in plan.primes)}."
    )
