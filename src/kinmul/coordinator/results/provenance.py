"""The record that goes with a table into a study."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any

import msgspec

from kinmul.analyses.sampling import BITS
from kinmul.analyses.steps.interface import Analysis
from kinmul.analyses.steps.pca import Pca, Projection
from kinmul.builds import this_build
from kinmul.check import thin
from kinmul.check.freivalds import ERROR_BOUND_LOG2
from kinmul.coordinator.results import preparation
from kinmul.data import history
from kinmul.data.labels import APPEND, OF_PANEL, SPREAD, Step
from kinmul.ledger.records.tables import TableRecord
from kinmul.planning.plan import CohortFacts, Plan
from kinmul.protocol import models

MOST_CLIENTS = 5  # that the paragraph names
_NO_MISSING_CALLS = "No call was missing."
_SCREENED = (
    "Pairs were screened by one product, with a bound that loses none, and the remaining pairs were counted "
    "exactly from their genotypes."
)
_SAMPLED = (
    "Pairs were screened by a random sample of the markers, which loses a pair that reaches the threshold "
    f"with probability at most 2^-{BITS} whatever the genotypes, and the remaining pairs were counted "
    "exactly from all markers."
)


@dataclass(frozen=True)
class _Input:
    """A cohort that this job was given. The plan's may be another with the same genotypes."""

    id: str
    digest: str  # it does not come from the plan, so that clients can test `transposed` by the two
    facts: CohortFacts
    sources: list[str]
    alignment: dict[str, Any] | None
    steps: list[Step]
    of_lookup: dict[str, str | None]

    @classmethod
    def of(cls, cohort_id: str, digest: str | None, facts: CohortFacts, labels: models.Labels) -> "_Input":
        steps = [Step(**dict(step)) for step in labels.steps]
        return cls(cohort_id, digest or facts.digest, facts, labels.sources, labels.alignment, steps, {})

    def record(self) -> dict[str, Any]:
        """The steps of its batches are listed apart, and its clients are among the result's `versions`."""
        batches = [
            {"numbers": each.numbers, "samples": each.added, "steps": [step._asdict() for step in each.steps]}
            for each in history.stages(self.steps)
            if isinstance(each, history.Batches)
        ]
        own = (step for step in self.steps if not step.step.startswith((history.OF_BATCH, history.CLIENT)))
        described = {
            "id": self.id,
            "digest": self.digest,
            "sources": self.sources,
            "alignment": self.alignment,
            "steps": [step._asdict() for step in own],
            **({"batches": batches} if batches else {}),
        }
        return dict(msgspec.to_builtins(self.facts)) | described | self.of_lookup


def provenance(
    job_id: str,
    table: TableRecord,
    rows: models.Labels,
    columns: models.Labels,
    model: models.Labels | None = None,
) -> dict[str, Any]:
    """`inputs` are this job's. `plan` is that of the job which computed the table."""
    plan = table.plan
    of_a, of_b = (plan.b, plan.a) if table.transposed else (plan.a, plan.b)
    stepped = isinstance(plan.reducer, Analysis)
    bound, unit = (thin.ERROR_BOUND_LOG2, "step") if stepped else (ERROR_BOUND_LOG2, "chunk")
    a, b = _Input.of(table.a, table.a_digest, of_a, rows), _Input.of(table.b, table.b_digest, of_b, columns)
    markers = plan.markers
    if aligned := _as_aligned(a, b):
        a, b, markers = aligned
    elif aligned := _as_aligned(b, a):
        b, a, markers = aligned
    cohorts = [a] if stepped or a.id == b.id else [a, b]
    fitted = _Input.of(table.model, None, plan.model, model) if table.model and plan.model and model else None
    has_steps = bool(table.row_labels and table.column_labels)  # a caller may have had the labels left out
    clients = _clients(cohorts, fitted) if has_steps else []
    sentences = [
        _opening(plan, cohorts, markers, table.version),
        _of_cohorts(cohorts) if has_steps else "How the genotypes were prepared is left out of this copy.",
        preparation.describe_model(fitted.steps) if fitted else "",
        *(_of_steps(plan.reducer, a.facts) if isinstance(plan.reducer, Analysis) else _of_products(plan)),
        _of_clients(clients, table.version),
        f"The BLAKE3 content hashes of the inputs are {a.digest} and {b.digest}."
        if cohorts[1:]
        else f"The BLAKE3 content hash of the input is {a.digest}.",
    ]
    return {
        "job": job_id,
        "computed_by": table.table_id,
        "computed_at": table.computed_at.isoformat(),
        "transposed": table.transposed,
        "inputs": [a.record(), b.record()],
        **({"model": fitted.record()} if fitted else {}),
        "markers_compared": markers,
        "plan": msgspec.to_builtins(plan) | {"digest": plan.digest},
        "primes": list(plan.primes),
        "check": {"test": "Freivalds", "error_bound_log2": bound, "for_each": unit},
        **(
            {"screen": {"sampled": True, "loss_bound_log2": -BITS, "for_each": "pair"}}
            if plan.is_sampled
            else {}
        ),
        "rounding": msgspec.to_builtins(plan.rounding),
        "versions": {
            "computed": table.version,
            "served": this_build(),
            "clients": ", ".join(each or "not recorded" for each in clients),
        },
        "methods": " ".join(filter(None, sentences)),
    }


def _opening(plan: Plan, cohorts: Sequence[_Input], markers: int, build: str) -> str:
    samples = " and ".join(f"{each.facts.samples:,}" for each in cohorts)
    relation = "between" if cohorts[1:] else "for" if isinstance(plan.reducer, Analysis) else "among"
    unknown = "" if "+" in build else " (the exact build was not recorded)"
    return (
        f"{plan.reducer.quantity} were computed with kinmul {build}{unknown} {relation} {samples} samples at "
        f"{markers:,} markers."
    )


def _of_cohorts(cohorts: Sequence[_Input]) -> str:
    names = ("first cohort", "second cohort") if cohorts[1:] else ("cohort",)
    return " ".join(
        f"The {name} was prepared in this order. {preparation.describe(each.steps, each.alignment)}"
        for name, each in zip(names, cohorts, strict=True)
    )


def _of_steps(analysis: Analysis, cohort: CohortFacts) -> list[str]:
    asked = ""
    if isinstance(analysis, Pca):
        trained = int(analysis.trains(cohort.samples).sum())
        among = f"all {trained:,} samples" if analysis.training is None else f"{trained:,} training samples"
        asked = f"The first {analysis.components} components (--pcs {analysis.components}) are of {among}."
        if analysis.components == 1:
            asked = f"The first component (--pcs 1) is of {among}."
    elif isinstance(analysis, Projection):
        components = f"{analysis.components} earlier component{'s' * (analysis.components != 1)}"
        asked = (
            f"The samples were projected onto the loadings of {components}. The loadings came from a "
            "separate PCA, whose own methods paragraph tells how they were made."
        )
    return [
        asked,
        analysis.describe_missing_calls_of(cohort.samples) if cohort.missing else _NO_MISSING_CALLS,
        analysis.describe_reduction(),
        analysis.describe_steps(thin.ERROR_BOUND_LOG2),
    ]


def _of_products(plan: Plan) -> list[str]:
    how = "in exact integer arithmetic"
    if plan.scheme == "polynomial":
        primes = " and ".join(f"{prime:,}" for prime in plan.primes)
        how = (
            f"exactly with a polynomial code (Yu, Maddah-Ali and Avestimehr 2017) of {plan.p} x {plan.q} "
            f"blocks modulo {primes}{', whose coded blocks at most replace late ones' * plan.systematic}"
        )
    return [
        plan.reducer.describe_missing_calls() if plan.a.missing or plan.b.missing else _NO_MISSING_CALLS,
        f"The matrix products were computed {how}, and verified by Freivalds' test, which a wrong tile "
        f"passes with probability below 2^{ERROR_BOUND_LOG2}.",
        _SAMPLED if plan.is_sampled else _SCREENED if plan.screened else "",
        plan.reducer.describe_reduction(),
        plan.rounding.describe() if plan.rounding else "",
    ]


def _clients(cohorts: Sequence[_Input], model: _Input | None) -> list[str | None]:
    builds = [build for each in cohorts for build in preparation.clients(each.steps)]
    if model:
        builds += [str(step.value) for step in model.steps if step.step == history.CLIENT] or [None]
    return list(dict.fromkeys(builds))


def _of_clients(clients: Sequence[str | None], build: str) -> str:
    """Says nothing if the build that computed the result has also prepared its inputs."""
    if set(clients) <= {build}:
        return ""
    named = [f"kinmul {each}" for each in clients if each]
    named[MOST_CLIENTS:] = ["others"] * (len(named) > MOST_CLIENTS)
    named += ["a client whose build was not recorded"] * (None in clients)
    return f"The inputs were prepared by {' and by '.join(named)}."


def markers_compared(few: CohortFacts, labels: models.Labels, panel: CohortFacts) -> int | None:
    """Returns how many markers are compared, if `few` were spread over this panel. `labels` are theirs."""
    aligned = _as_aligned(_Input.of("", None, few, labels), _Input.of("", None, panel, models.Labels()))
    return aligned[2] if aligned else None


def _as_aligned(few: _Input, panel: _Input) -> tuple[_Input, _Input, int] | None:
    """Gives the panel back its steps if `few` were spread over it, and adds the markers compared.

    `compared_digest` is the hash of an input at those markers alone, or None if nobody has taken it.
    """
    client = [step for step in few.steps[-1:] if step.step == history.CLIENT]
    steps = few.steps[: len(few.steps) - len(client)]
    if not steps or steps[-1].step != SPREAD:
        return None
    *steps, spread = steps
    digest, _, of_panel = str(spread.value).partition(" ")
    own = [step for step in steps if not step.step.startswith(OF_PANEL)]
    moved = [step._replace(step=step.step.removeprefix(OF_PANEL)) for step in steps if step not in own]
    if of_panel != panel.digest or not moved:
        return None
    earlier = panel.steps
    if earlier and earlier[-1].step != APPEND:  # so that its own steps are not taken for this client's
        earlier = [*earlier, *history.unknown_client(earlier)]
    return (
        replace(few, steps=own + client, of_lookup={"compared_digest": digest or None}),
        replace(
            panel,
            steps=[*earlier, *moved, *client],
            alignment=spread.counts or None,
            of_lookup={"compared_digest": None},
        ),
        moved[-1].markers,
    )
