"""A pytest plugin that fails the test which leaves a shared rig damaged, and not the tests after it.

Whatever starts nodes wraps their lifetime in `with checked(rig)`, and sets `rig.struck` at each fault.
Damage that a module's fixture does on purpose is not counted against a test.
"""

import contextlib
from collections.abc import Iterator
from typing import Protocol

import pytest


class Rig(Protocol):
    struck: bool

    def await_healthy(self) -> None:
        """Raises unless every role is well, or gets well by itself."""

    def revive(self) -> None:
        """Undoes every fault, and waits until the rig is healthy."""


_rigs: list[Rig] = []


@contextlib.contextmanager
def checked(rig: Rig) -> Iterator[None]:
    _rigs.append(rig)
    try:
        yield
    finally:
        _rigs.remove(rig)


@pytest.fixture(autouse=True)
def _healthy_afterwards() -> Iterator[None]:
    """It ends after the test's other fixtures and before the module's, so only shared rigs are left."""
    for rig in _rigs:
        rig.struck = False
    yield
    for rig in _rigs:
        if rig.struck:
            _check(rig)


def _check(rig: Rig) -> None:
    try:
        rig.await_healthy()
    except Exception as damage:
        message = f"this test left shared nodes unhealthy: {damage}"
        try:
            rig.revive()
        except Exception as lasting:
            message += f"\nThey could not be revived, so later tests may fail too: {lasting}"
        raise AssertionError(message) from damage
