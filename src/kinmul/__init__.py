"""Exact products of huge genotype matrices on a pool of unreliable machines."""

from importlib import import_module
from typing import TYPE_CHECKING

from kinmul.builds import __version__ as __version__
from kinmul.errors import Corrupt, JobFailed, KinmulError, Refused, Unavailable

if TYPE_CHECKING:
    from kinmul.client.analyses import grm, kinship, multiply
    from kinmul.client.cohorts.cohort import Cohort
    from kinmul.client.connection import Client, connect
    from kinmul.client.job import Job
    from kinmul.client.pca import pca, project
    from kinmul.client.quality import Quality, qc
    from kinmul.client.records import JobReport, Provenance
    from kinmul.client.results.components import Components, Projections
    from kinmul.client.results.grm import RelationshipMatrix, SparseRelationshipMatrix
    from kinmul.client.results.grm_between import CrossMatrix, SparseCrossMatrix
    from kinmul.client.results.grm_groups import RelationshipMatrices
    from kinmul.client.results.pairs import Pairs
    from kinmul.client.results.sparse import SparseTable
    from kinmul.client.results.table import Table
    from kinmul.client.verify.verification import Verified, verify

__all__ = [
    "Client",
    "Cohort",
    "Components",
    "Corrupt",
    "CrossMatrix",
    "Job",
    "JobFailed",
    "JobReport",
    "KinmulError",
    "Pairs",
    "Projections",
    "Provenance",
    "Quality",
    "Refused",
    "RelationshipMatrices",
    "RelationshipMatrix",
    "SparseCrossMatrix",
    "SparseRelationshipMatrix",
    "SparseTable",
    "Table",
    "Unavailable",
    "Verified",
    "connect",
    "grm",
    "kinship",
    "multiply",
    "pca",
    "project",
    "qc",
    "verify",
]

# The client is imported only when it is used, because every node imports this package.
_MODULES = {
    "Client": "connection",
    "Cohort": "cohorts.cohort",
    "Components": "results.components",
    "CrossMatrix": "results.grm_between",
    "Job": "job",
    "JobReport": "records",
    "Pairs": "results.pairs",
    "Projections": "results.components",
    "Provenance": "records",
    "Quality": "quality",
    "RelationshipMatrices": "results.grm_groups",
    "RelationshipMatrix": "results.grm",
    "SparseCrossMatrix": "results.grm_between",
    "SparseTable": "results.sparse",
    "SparseRelationshipMatrix": "results.grm",
    "Table": "results.table",
    "Verified": "verify.verification",
    "connect": "connection",
    "grm": "analyses",
    "kinship": "analyses",
    "multiply": "analyses",
    "pca": "pca",
    "project": "pca",
    "qc": "quality",
    "verify": "verify.verification",
}


def __getattr__(name: str) -> object:
    if name not in _MODULES:
        raise AttributeError(f"module 'kinmul' has no attribute {name!r}")
    return getattr(import_module(f"kinmul.client.{_MODULES[name]}"), name)


def __dir__() -> list[str]:
    return __all__
