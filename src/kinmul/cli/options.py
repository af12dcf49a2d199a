"""The arguments and options that several commands share."""

import inspect
import sys
from collections.abc import Callable
from functools import wraps
from pathlib import Path
from typing import Annotated, Any, Literal

from typer import Argument, BadParameter, CallbackParam, Option

from kinmul.data.cohorts.reading import CHOICES, LISTS, OPTIONS, Reading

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
Detach = Annotated[
    bool,
    Option("--detach", help="Print the job's ID once it is accepted, and leave the rest to `kinmul fetch`."),
]
Key = Annotated[str | None, Option(help="The same key gives the same job, so a script may be run again.")]
Reuse = Annotated[bool, Option(help="Reuse a stored result of the same inputs, if there is one.")]
Prefer = Annotated[
    Path | None, Option(help="Samples that --unrelated keeps if it can, such as an earlier release's set.")
]
Missing = Annotated[Literal["refuse", "pairwise"], Option(help=OPTIONS["missing"].metadata["description"])]
AllChromosomes = Annotated[
    bool, Option("--all-chromosomes", help="Count X, Y and MT (23, 24, 26) too.", rich_help_panel=_READING)
]


def _only_once(param: CallbackParam, value: Path | str | None) -> Path | str | None:
    """The parser would keep the last list, and drop the others without a word."""
    if sum(word.partition("=")[0] in param.opts for word in sys.argv[1:]) > 1:
        raise BadParameter("it is given more than once; join the lists in one")
    return value


ReadFreq = Annotated[
    Path | None,
    Option(
        help="For a matrix: an .afreq file of plink2, whose frequencies replace the samples'.",
        callback=_only_once,
    ),
]
Weights = Annotated[
    Path | None,
    Option(help="For a matrix: a file with each marker's ID and its weight.", callback=_only_once),
]
Partition = Annotated[
    Path | None,
    Option(
        help="A file with each marker's ID and its group, for the matrices PREFIX.GROUP.", callback=_only_once
    ),
]
Screen = Annotated[
    Literal["auto", "full", "sampled"],
    Option(
        help="How most pairs are ruled out: by all markers, or by a random sample of them, which loses a "
        "pair with a chance of at most 2^-90. auto takes the quicker way."
    ),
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

READING = Reading()
Command = Callable[..., None]


def reading_without(*left_out: str, unlisted: str = "") -> Callable[[Command], Command]:
    """Gives a command the options of `Reading`, except these, in place of its parameter `reading`.

    The option `unlisted` has no effect on the command, so its help leaves that option out. It is still
    accepted, so that a script can give the same options to every command.
    """
    names = [name for name in OPTIONS if name not in left_out]

    def decorate(command: Command) -> Command:
        @wraps(command)
        def run(**given: Any) -> None:
            reading = Reading(**{name: given.pop(name) for name in names})
            command(reading=reading, **given)

        parameters: list[inspect.Parameter] = []
        for each in inspect.signature(command).parameters.values():
            if each.name == "reading":
                parameters += [_parameter(name, hidden=name == unlisted) for name in names]
            else:
                parameters.append(each)
        vars(run)["__signature__"] = inspect.Signature(parameters)
        run.__annotations__ = {each.name: each.annotation for each in parameters}
        return run

    return decorate


all_reading = reading_without()


def keywords(reading: Reading) -> dict[str, Any]:
    """The options that the user has set, as a Python function takes them."""
    return {name: value for name in OPTIONS if (value := getattr(reading, name)) != OPTIONS[name].default}


def _parameter(name: str, *, hidden: bool) -> inspect.Parameter:
    declared, as_text = OPTIONS[name], dict.fromkeys(LISTS, Path | None) | dict.fromkeys(CHOICES, str | None)
    option = Option(
        f"--{name.replace('_', '-')}",
        help=declared.metadata["description"],
        hidden=hidden,
        callback=_only_once if name in as_text else None,
        rich_help_panel=_ALLOWING if name.startswith("allow_") else _READING,
    )
    kind = Annotated[as_text.get(name, declared.type), option]  # type: ignore[valid-type]
    return inspect.Parameter(
        name, inspect.Parameter.POSITIONAL_OR_KEYWORD, default=declared.default, annotation=kind
    )
