"""The arguments and options that several commands share."""

import sys
from pathlib import Path
from typing import Annotated, Literal

from typer import Argument, BadParameter, CallbackParam, Option

_READING = "Choosing samples and markers"
_ALLOWING = "Allowing what is usually a mistake"
_CODE = "Choosing the code yourself"

Json = Annotated[bool, Option("--json", help="Write the answer as JSON.")]
JobId = Annotated[str, Argument(metavar="JOB", help="A job's ID.")]
Cohorts = Annotated[
    list[str],
    Argument(
        metavar="A [B]",
        help="Each is a genotype file, a pattern such as chr*.bed, or the name or ID of a stored cohort. "
        "Without B, A is paired with itself.",
    ),
]
DryRun = Annotated[bool, Option("--dry-run", help="Show the plan and its forecast, and compute nothing.")]
Key = Annotated[str | None, Option(help="The same key gives the same job, so a script may be run again.")]
Reuse = Annotated[bool, Option(help="Reuse a stored result of the same inputs, if there is one.")]


def _only_once(param: CallbackParam, value: Path | None) -> Path | None:
    """The parser would keep the last list, and drop the others without a word."""
    if sum(word.partition("=")[0] in param.opts for word in sys.argv[1:]) > 1:
        raise BadParameter("it is given more than once; join the lists in one file")
    return value


Keep = Annotated[
    Path | None,
    Option(help="A file of the sample IDs to use.", callback=_only_once, rich_help_panel=_READING),
]
Extract = Annotated[
    Path | None,
    Option(help="A file of the marker names to use.", callback=_only_once, rich_help_panel=_READING),
]
Maf = Annotated[
    float | None,
    Option(help="Leave out markers whose minor allele frequency is below this.", rich_help_panel=_READING),
]
Geno = Annotated[
    float | None,
    Option(help="Leave out markers with more than this share of missing calls.", rich_help_panel=_READING),
]
Align = Annotated[
    bool,
    Option(
        "--align",
        help="Match markers by position and alleles, and correct swapped alleles and strands.",
        rich_help_panel=_READING,
    ),
]
DropUnusable = Annotated[
    bool,
    Option(
        "--drop-unusable", help="Leave out multi-allelic and fractional markers.", rich_help_panel=_READING
    ),
]
HardCalls = Annotated[
    bool, Option("--hard-calls", help="Use GT in files that also have dosages.", rich_help_panel=_READING)
]
Autosomes = Annotated[bool, Option("--autosomes", help="Leave out X, Y and MT.", rich_help_panel=_READING)]
AllChromosomes = Annotated[
    bool, Option("--all-chromosomes", help="Count X, Y and MT (23, 24, 26) too.", rich_help_panel=_READING)
]
Missing = Annotated[
    Literal["refuse", "pairwise"],
    Option(help="With pairwise, count over the markers called in both samples.", rich_help_panel=_READING),
]
Absent = Annotated[
    Literal["ref", "missing"] | None,
    Option(help="What a VCF without 0/0 calls means by the sites that it lacks.", rich_help_panel=_READING),
]

AllowMarkerLoss = Annotated[
    bool,
    Option("--allow-marker-loss", help="Go on although most markers are lost.", rich_help_panel=_ALLOWING),
]
AllowDuplicateIds = Annotated[
    bool, Option("--allow-duplicate-ids", help="Accept samples with the same ID.", rich_help_panel=_ALLOWING)
]
AllowDuplicateMarkers = Annotated[
    bool,
    Option("--allow-duplicate-markers", help="Count repeated markers each time.", rich_help_panel=_ALLOWING),
]

P = Annotated[int | None, Option("--p", "-p", help="The number of blocks of A.", rich_help_panel=_CODE)]
Q = Annotated[int | None, Option("--q", "-q", help="The number of blocks of B.", rich_help_panel=_CODE)]
Workers = Annotated[
    int | None, Option(help="The number of workers, of which any p·q suffice.", rich_help_panel=_CODE)
]
Scheme = Annotated[
    Literal["polynomial", "uncoded", "replicated"],
    Option(help="Uncoded and replicated are the baselines.", rich_help_panel=_CODE),
]
