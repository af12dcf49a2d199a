"""Marks a test that shows an open bug. It fails if the bug has gone, and if anything else goes wrong."""

import pytest


class BugShows(Exception):
    """Raise it once the set-up has worked, and only for the bug's own symptom."""


def open_bug(number: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(raises=BugShows, strict=True, reason=f"{number} is open; see journal/bugs/")
