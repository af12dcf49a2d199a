"""The only place that knows SQL."""

from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from kinmul.ledger.ledger import Ledger

__all__ = ["Ledger"]


def __getattr__(name: str) -> Any:
    # Supervisors import this package only to register, and must not pay for numpy.
    if name == "Ledger":
        from kinmul.ledger.ledger import Ledger

        return Ledger
    raise AttributeError(name)
