"""The record that goes with a table into a study."""

from typing import Any

import msgspec

import kinmul
from kinmul import wire
from kinmul.coding.check import ERROR_BOUND_LOG2
from kinmul.ledger.tables import TableRecord
from kinmul.scheduling.plan import Cohort, Plan


def provenance(job_id: str, table: TableRecord, rows: wire.Labels, columns: wire.Labels) -> dict[str, Any]:
    """`inputs` are this job's. `plan` is that of the job which computed the table."""
    plan = table.plan
    a, b = (plan.b, plan.a) if table.transposed else (plan.a, plan.b)
    return {
        "job": job_id,
        "computed_by": table.table_id,
        "computed_at": table.computed_at.isoformat(),
        "transposed": table.transposed,
        "inputs": [_input(table.a, a, rows), _input(table.b, b, columns)],
        "plan": msgspec.to_builtins(plan) | {"digest": plan.digest},
        "primes": list(plan.primes),
        "check": {"test": "Freivalds", "error_bound_log2": ERROR_BOUND_LOG2, "for_each": "chunk"},
        "versions": {"computed": table.version, "served": kinmul.__version__},
        "methods": methods(plan, a, b, table.version, aligned=bool(rows.alignment or columns.alignment)),
    }


def methods(plan: Plan, a: Cohort, b: Cohort, version: str, *, aligned: bool) -> str:
    """A paragraph for a paper's methods section."""
    same = a.id == b.id
    sentences = [
        f"{_quantity(plan)} were computed with kinmul {version} "
        + (f"among {a.samples:,} samples" if same else f"between {a.samples:,} and {b.samples:,} samples")
        + f" at {plan.markers:,} markers.",
        "The provenance record lists the markers that were dropped or corrected on input." if aligned else "",
        _missing_calls(plan) if a.missing or b.missing else "",
        _arithmetic(plan),
        "Every chunk of every product was verified against the original genotypes by Freivalds' test, which "
        f"a wrong chunk passes with probability below 2^{ERROR_BOUND_LOG2}.",
        _reduction(plan),
        f"The BLAKE3 content hash of the input is {a.digest}."
        if same
        else f"The BLAKE3 content hashes of the inputs are {a.digest} and {b.digest}.",
    ]
    return " ".join(filter(None, sentences))


def _input(cohort_id: str, cohort: Cohort, labels: wire.Labels) -> dict[str, Any]:
    described = {"id": cohort_id, "sources": labels.sources, "alignment": labels.alignment}
    return msgspec.to_builtins(cohort) | described


def _quantity(plan: Plan) -> str:
    if plan.reducer.kind == "kinship":
        return "KING-robust kinship coefficients (Manichaikul et al. 2010)"
    return "Inner products of allele counts"


def _missing_calls(plan: Plan) -> str:
    if plan.reducer.kind == "kinship":
        return "Each pair was compared over the markers called in both samples."
    return (
        "Each entry is the sum over the markers called in both samples: missing calls were not imputed, and "
        "no entry was rescaled for its number of markers."
    )


def _arithmetic(plan: Plan) -> str:
    if plan.scheme == "uncoded":
        return "The matrix products were computed in exact integer arithmetic."
    return (
        "The matrix products were computed exactly with a polynomial code (Yu, Maddah-Ali and Avestimehr "
        f"2017) of {plan.p} x {plan.q} blocks at {plan.workers} points, modulo "
        f"{' and '.join(f'{prime:,}' for prime in plan.primes)}."
    )


def _reduction(plan: Plan) -> str:
    if plan.reducer.kind != "kinship":
        return ""
    kept = "" if plan.reducer.minimum is None else f", keeping pairs of at least {plan.reducer.minimum:g}"
    return f"Two workers derived the coefficients' counts from the products independently and agreed{kept}."
