"""The options of PC-Relate, which `kinship` and `grm` share."""

from pathlib import Path
from typing import Annotated

import typer

from kinmul.client.pc_relate import Adjusting

Pcs = Annotated[
    str | None,
    typer.Option(
        metavar="N|FILE",
        help="For PC-Relate: so many principal components, or those of an .eigenvec file. By default, those "
        "that stand out from the noise.",
    ),
]
Train = Annotated[
    Path | None,
    typer.Option(help="For PC-Relate: unrelated samples of all ancestries. By default KING chooses them."),
]


def adjusting(method: str, pcs: str | None, train: Path | None, *, dry_run: bool) -> Adjusting:
    if dry_run and method == "pc-relate":
        raise typer.BadParameter(
            "each job of PC-Relate is planned from the one before", param_hint="--dry-run"
        )
    return Adjusting(method, int(pcs) if pcs and pcs.removeprefix("-").isdecimal() else pcs, train)
