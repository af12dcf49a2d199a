"""The arguments and options that several commands share."""

from pathlib import Path
from typing import Annotated, Literal

from typer import Argument, Option

_READING = "Reading files"
_CODE = "Choosing the code yourself"

Json = Annotated[bool, Option("--json", help="Write the answer as JSON.")]
JobId = Annotated[str, Argument(metavar="JOB", help="A job's ID.")]
First = Annotated[
    str, Argument(metavar="A", help="Genotype files (one, or 'chr*.bed'), or the name or ID of a cohort.")
]
Second = Annotated[str | None, Argument(metavar="B", help="Likewise. Without it, A with itself.")]
DryRun = Annotated[bool, Option("--dry-run", help="Show the plan and its forecast, and compute nothing.")]
Key = Annotated[str | None, Option(help="The same key gives the same job, so a script may be run again.")]
Reuse = Annotated[bool, Option(help="Take a stored table of the same inputs, if there is one.")]

Keep = Annotated[Path | None, Option(help="A file of the sample IDs to use.", rich_help_panel=_READING)]
Extract = Annotated[Path | None, Option(help="A file of the marker names to use.", rich_help_panel=_READING)]
Align = Annotated[
    bool,
    Option(
        "--align", help="Match markers by position and alleles, and correct them.", rich_help_panel=_READING
    ),
]
DropUnusable = Annotated[
    bool,
    Option(
        "--drop-unusable", help="Leave out multi-allelic and fractional markers.", rich_help_panel=_READING
    ),
]
Autosomes = Annotated[bool, Option("--autosomes", help="Leave out X, Y and MT.", rich_help_panel=_READING)]
AllChromosomes = Annotated[
    bool, Option("--all-chromosomes", help="Count X, Y and MT (23, 24, 26) too.", rich_help_panel=_READING)
]
Missing = Annotated[
    Literal["refuse", "pairwise"],
    Option(help="With pairwise, count over the markers called in both samples.", rich_help_panel=_READING),
]

P = Annotated[int | None, Option("--p", "-p", help="Blocks of A.", rich_help_panel=_CODE)]
Q = Annotated[int | None, Option("--q", "-q", help="Blocks of B.", rich_help_panel=_CODE)]
Workers = Annotated[int | None, Option(help="Workers, of which any pq suffice.", rich_help_panel=_CODE)]
Scheme = Annotated[
    Literal["polynomial", "uncoded"], Option(help="Uncoded is the yardstick.", rich_help_panel=_CODE)
]
