"""The `kinmul` command. Only the module of the command being run is imported, so that nodes stay small."""

import atexit
import ctypes
import gc
import io
import json
import os
import sys
from collections.abc import Callable, Iterable
from importlib import import_module
from typing import Annotated, Any

import typer

from kinmul.builds import this_build
from kinmul.errors import KinmulError, Refused

# Each is a function or a `typer.Typer` in this folder, under the heading that --help shows it with.
COMMANDS = {
    "qc": ("qc:qc", "From files to results"),
    "kinship": ("kinship:kinship", "From files to results"),
    "grm": ("grm:grm", "From files to results"),
    "pca": ("pca:pca", "From files to results"),
    "project": ("pca:project", "From files to results"),
    "multiply": ("tables:multiply", "From files to results"),
    "verify": ("tables:verify", "From files to results"),
    "upload": ("cohorts:upload", "Step by step"),
    "submit": ("jobs:submit", "Step by step"),
    "status": ("jobs:status", "Step by step"),
    "fetch": ("tables:fetch", "Step by step"),
    "jobs": ("jobs:jobs", "Step by step"),
    "cancel": ("jobs:cancel", "Step by step"),
    "delete": ("jobs:delete", "Step by step"),
    "cohorts": ("cohorts:cohorts", "Step by step"),
    "share": ("access:share", "Sharing"),
    "unshare": ("access:unshare", "Sharing"),
    "groups": ("access:groups", "Sharing"),
    "audit": ("access:audit", "Sharing"),
    "workers": ("admin:workers", "Running the service"),
    "user": ("admin:user", "Running the service"),
    "usage": ("admin:usage", "Running the service"),
    "up": ("nodes:up", "Running the service"),
    "init": ("nodes:init", "Running the service"),
    "node": ("nodes:node", "Running the service"),
    "doctor": ("nodes:doctor", "Running the service"),
    "accept-loss": ("backup:accept_loss", "Running the service"),
    "archive": ("backup:archive", "Running the service"),
    "backup": ("backup:backup", "Running the service"),
    "restore": ("backup:restore", "Running the service"),
}
_MALLOC = {-8: 1, -3: 32 << 20, -1: 256 << 20}  # glibc's M_ARENA_MAX, M_MMAP_THRESHOLD and M_TRIM_THRESHOLD


def _show_version(wanted: bool) -> None:
    if wanted:
        print(this_build())
        raise typer.Exit


def _root(
    version: Annotated[
        bool, typer.Option("--version", callback=_show_version, help="Show the version.")
    ] = False,
) -> None:
    """Exact products of huge genotype matrices. Commands find the service by KINMUL_URL and KINMUL_TOKEN."""


def _application(names: Iterable[str]) -> Callable[..., object]:
    # Typer's own tracebacks can show local variables, and so secrets.
    application = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
    application.callback()(_root)
    for name in names:
        place, heading = COMMANDS[name]
        module, attribute = place.split(":")
        command = getattr(import_module(f"kinmul.cli.{module}"), attribute)
        if isinstance(command, typer.Typer):
            application.add_typer(command, name=name, rich_help_panel=heading)
        else:
            application.command(name, rich_help_panel=heading)(command)
    _hide_types_of_flags(root := typer.main.get_command(application))
    return root


def _hide_types_of_flags(command: Any) -> None:
    """Typer's help would show `<bool>` after each, as if it took a value."""
    for parameter in command.get_params(typer.Context(command)):
        if getattr(parameter, "is_flag", False):
            parameter.metavar = ""
    for inner in getattr(command, "commands", {}).values():
        _hide_types_of_flags(inner)


def _explain(error: Exception) -> None:
    # It may quote labels that another user chose, and those could hold terminal escapes.
    said = "".join(letter if letter.isprintable() or letter in "\n\t" else " " for letter in str(error))
    print(f"kinmul: {said}", file=sys.stderr)
    if "--json" in sys.argv:
        reason = error.reason if isinstance(error, Refused) else None
        print(json.dumps({"error": type(error).__name__, "reason": reason, "message": str(error)}))


def _open_closed_streams() -> None:
    """Or the next file or socket would take a closed stream's number, and get what is written to that."""
    while (descriptor := os.open(os.devnull, os.O_RDWR)) <= 2:
        os.set_inheritable(descriptor, True)
    os.close(descriptor)
    if sys.stderr is None:  # which `print` takes for stdout
        sys.stderr = open(os.devnull, "w", errors="backslashreplace")  # noqa: SIM115


def _tune_for_one_command() -> None:
    """Spares a researcher's command what only pays in a long-lived process.

    journal/reading-near-the-floor.md says what each line gains.
    """
    gc.set_threshold(500_000)  # or it goes through all the modules and labels again and again
    atexit.register(gc.freeze)
    sys.modules.setdefault("httpx._main", None)  # type: ignore[arg-type]  # its own command line
    os.environ.setdefault("PYDANTIC_DISABLE_PLUGINS", "1")  # or it reads every package's entry points
    # Fresh memory takes longer than any work that is done in it, so freed memory is kept for the next chunk.
    os.environ.setdefault("NUMPY_MADVISE_HUGEPAGE", "0")
    if sys.platform == "linux" and (mallopt := getattr(ctypes.CDLL(None), "mallopt", None)):
        for option, value in _MALLOC.items():
            mallopt(option, value)


def _leave(statuses: list[int]) -> None:
    """Ends a command that has used the S3 library, without taking the interpreter apart.

    That library's threads cannot be joined, and one that calls into a dying interpreter aborts the process.
    """
    if statuses and "obstore" in sys.modules:
        sys.stdout.flush()
        sys.stderr.flush()
        os._exit(statuses[0])


def main() -> None:
    statuses: list[int] = []
    atexit.register(_leave, statuses)  # before the command's own handlers, so that it runs after them
    try:
        _run()
    except SystemExit as leaving:
        if isinstance(leaving.code, int) and sys.argv[1:2] not in (["up"], ["node"]):
            statuses.append(leaving.code)
        raise


def _run() -> None:
    _open_closed_streams()
    # Every command brings its own threads, and BLAS's would spin for a second of CPU on being started.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    if isinstance(sys.stdout, io.TextIOWrapper):  # on Windows a pipe has no ᵀ, nor the letters of every name
        sys.stdout.reconfigure(errors="backslashreplace")
    named = [word for word in sys.argv[1:2] if word in COMMANDS]
    if not named or COMMANDS[named[0]][1] != "Running the service":
        _tune_for_one_command()
    try:
        _application(named if named or sys.argv[1:] == ["--version"] else COMMANDS)()
    except (KinmulError, OSError) as error:
        _explain(error)
        sys.exit(1)
    except ModuleNotFoundError as error:
        _explain(
            KinmulError(f"{error}; running the service needs kinmul[server], or `make install` in a clone")
        )
        sys.exit(1)
