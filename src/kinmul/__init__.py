"""Exact products of huge genotype matrices on a pool of unreliable machines."""

from kinmul.errors import Corrupt, JobFailed, KinmulError, Refused, Unavailable

__version__ = "0.1.0"
__all__ = ["Corrupt", "JobFailed", "KinmulError", "Refused", "Unavailable"]
