"""Exact products of huge genotype matrices on a pool of unreliable machines."""

from importlib import import_module
from typing import TYPE_CHECKING

from kinmul.errors import Corrupt, JobFailed, KinmulError, Refused, Unavailable

if TYPE_CHECKING:
    from kinmul.client.cohort import Cohort
    from kinmul.client.connection import Client, connect, multiply
    from kinmul.client.job import Job
    from kinmul.client.pairs import Pairs
    from kinmul.client.table import Table
    from kinmul.client.verification import verify

__version__ = "0.1.0"
__all__ = [
    "Client",
    "Cohort",
    "Corrupt",
    "Job",
    "JobFailed",
    "KinmulError",
    "Pairs",
    "Refused",
    "Table",
    "Unavailable",
    "connect",
    "multiply",
    "verify",
]

# Every node imports this package, and must not pay for the client.
_HOMES = {
    "Client": "connection",
    "Cohort": "cohort",
    "Job": "job",
    "Pairs": "pairs",
    "Table": "table",
    "connect": "connection",
    "multiply": "connection",
    "verify": "verification",
}


def __getattr__(name: str) -> object:
    if name not in _HOMES:
        raise AttributeError(f"module 'kinmul' has no attribute {name!r}")
    return getattr(import_module(f"kinmul.client.{_HOMES[name]}"), name)


def __dir__() -> list[str]:
    return __all__
