"""The only place that knows SQL."""

from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from kinmul.ledger.ledger import Ledger

__all__ = ["Ledger"]


def __getattr__(name: str) -> Any:
    # The nodes' supervisors use parts of this package, and should not have to import numpy.
    if name == "Ledger":
        from kinmul.ledger.ledger import Ledger

        return Ledger
    raise AttributeError(name)
