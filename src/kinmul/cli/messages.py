"""Remarks and answers. It imports little, so that a command that needs no service starts quickly."""

import sys


def remark(text: str) -> None:
    print(*map(printable, text.split("\n")), sep="\n", file=sys.stderr)


def print_json(answer: object) -> None:
    from pydantic_core import to_json

    print(to_json(answer, indent=2).decode())


def confirm(text: str, answer: object, json: bool) -> None:
    """Ends a command that prints no data: a message on stderr, and with --json the answer on stdout."""
    remark(text)
    if json:
        print_json(answer)


def printable(text: str) -> str:
    """Removes control characters, since names that other users chose could hold terminal escapes."""
    return "".join(letter if letter.isprintable() else " " for letter in text)
