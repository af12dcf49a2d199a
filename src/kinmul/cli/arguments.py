"""Divides a command's arguments into its one or two cohorts."""

from collections.abc import Sequence

from kinmul.cli.display import remark
from kinmul.data.cohorts.patterns import cohorts_in

Named = str | list[str]  # one argument, or a cohort's several files


def a_and_b(words: Sequence[str], *, align: bool) -> tuple[Named, Named | None]:
    """Says so if it takes several files for one cohort, since that is inferred from the files."""
    groups = cohorts_in(words, align=align)
    if any(len(group) > 1 for group in groups):
        for letter, group in zip("AB", groups, strict=False):
            span = f"the {len(group):,} files from {group[0]} to {group[-1]}" if group[1:] else group[0]
            remark(f"Cohort {letter} is {span}.")
    a, *b = (group if group[1:] else group[0] for group in groups)
    return a, b[0] if b else None
