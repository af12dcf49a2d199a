"""Cohorts and pools to plan for."""

from kinmul.planning.plan import CohortFacts
from kinmul.planning.pool import WorkerView


def cohort(
    samples: int, markers: int = 60_000, norm: int | None = None, name: str = "a", missing: int = 0
) -> CohortFacts:
    norm = markers * 2 // 3 if norm is None else norm
    return CohortFacts(
        id=name, digest=name, samples=samples, markers=markers, max_square_norm=norm, missing=missing
    )


def pool(count: int, cores: float = 1, per_machine: int = 1, memory_bytes: int = 4 << 30) -> list[WorkerView]:
    return [
        WorkerView(
            name=f"w{n}",
            machine=f"m{n // per_machine}",
            rate=3e11 * cores,
            cores=cores,
            memory_bytes=memory_bytes,
        )
        for n in range(count)
    ]
