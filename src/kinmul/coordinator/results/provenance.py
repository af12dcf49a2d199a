"""The record that goes with a table into a study."""

from typing import Any

import msgspec

import kinmul
from kinmul.analyses.steps.interface import Analysis
from kinmul.check import thin
from kinmul.check.freivalds import ERROR_BOUND_LOG2
from kinmul.ledger.records.tables import TableRecord
from kinmul.planning.plan import CohortFacts, Plan
from kinmul.protocol import models

_FILTERS = {
    "geno": "a missing call rate above {}",
    "hwe": "an exact Hardy-Weinberg P below {}",
    "maf": "a minor allele frequency below {}",
}
_SCREENED = (
    "Pairs were screened by one product, with a bound that loses none, and the remaining pairs were counted "
    "exactly from their genotypes."
)


def provenance(
    job_id: str, table: TableRecord, rows: models.Labels, columns: models.Labels
) -> dict[str, Any]:
    """`inputs` are this job's. `plan` is that of the job which computed the table."""
    plan = table.plan
    a, b = (plan.b, plan.a) if table.transposed else (plan.a, plan.b)
    stepped = isinstance(plan.reducer, Analysis)
    bound, unit = (thin.ERROR_BOUND_LOG2, "step") if stepped else (ERROR_BOUND_LOG2, "chunk")
    return {
        "job": job_id,
        "computed_by": table.table_id,
        "computed_at": table.computed_at.isoformat(),
        "transposed": table.transposed,
        "inputs": [_input(table.a, table.a_digest, a, rows), _input(table.b, table.b_digest, b, columns)],
        "plan": msgspec.to_builtins(plan) | {"digest": plan.digest},
        "primes": list(plan.primes),
        "check": {"test": "Freivalds", "error_bound_log2": bound, "for_each": unit},
        "rounding": msgspec.to_builtins(plan.rounding),
        "versions": {"computed": table.version, "served": kinmul.__version__},
        "methods": methods(plan, a, b, table.version, inputs=_inputs(rows, columns)),
    }


def methods(plan: Plan, a: CohortFacts, b: CohortFacts, version: str, *, inputs: str) -> str:
    """A paragraph for a paper's methods section."""
    if isinstance(plan.reducer, Analysis):
        return _methods_of_steps(plan.reducer, a, version, inputs)
    same = a.id == b.id
    sentences = [
        f"{plan.reducer.quantity} were computed with kinmul {version} "
        + (f"among {a.samples:,} samples" if same else f"between {a.samples:,} and {b.samples:,} samples")
        + f" at {plan.markers:,} markers.",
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
        analysis.describe_missing_calls() if a.missing else "",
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
    return msgspec.structs.asdict(cohort) | described


def _arithmetic(plan: Plan) -> str:
    if plan.scheme != "polynomial":
        return "The matrix products were computed in exact integer arithmetic."
    form = ", in its systematic, two-variable form," if plan.systematic else ""
    return (
        "The matrix products were computed exactly with a polynomial code (Yu, Maddah-Ali and Avestimehr "
        f"2017){form} of {plan.p} x {plan.q} blocks at {plan.workers} points, modulo "
        f"{' and '.join(f'{prime:,}' for prime in plan.primes)}."
    )
