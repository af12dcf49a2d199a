"""Command-line options that several benchmarks share."""

import argparse
from typing import Any, get_args

from benchmarks.cohorts import Values

SYSTEMS = {"kinmul": {}, "split-both": {"split_both": True}, "uncoded": {"scheme": "uncoded"}}


def for_submit(system: str) -> dict[str, Any]:
    """One of `SYSTEMS`, or options spelt out, as in basis=monomial,prime_bits=10,p=4,q=3."""
    if "=" not in system:
        return SYSTEMS[system]
    pairs = (word.split("=") for word in system.split(","))
    return {key: int(value) if value.isdigit() else value for key, value in pairs}


def system(text: str) -> str:
    if text not in SYSTEMS and "=" not in text:
        raise ValueError(text)
    return text


def span(text: str) -> tuple[float, float]:
    start, end = text.split(":")
    return float(start), float(end)


def part(text: str) -> tuple[int, int]:
    index, count = map(int, text.split("/"))
    if not 0 <= index < count:
        raise ValueError(text)
    return index, count


def add_cluster(parser: argparse.ArgumentParser, *, workers: int) -> None:
    add = parser.add_argument_group("cluster").add_argument
    add("--workers", type=int, default=workers, help="to start on this machine, unless attaching")
    add("--coordinators", type=int, default=1)
    add("--replicated", action="store_true", help="with Ceph, and two or three nodes of each role")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="passed to kinmul up")
    add("--scratch", help="where local clusters keep their folders")
    add("--keep", action="store_true", help="keep those folders, for their logs")
    add("--url", help="attach to this kinmul cluster, with an administrator's token in KINMUL_TOKEN")
    add("--checkers", type=int, default=4, help="processes that read and check kinmul's tables")


def add_data(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("data").add_argument
    add("--markers", type=int, default=60_000)
    add("--values", choices=get_args(Values), default="common", help="the kind of genotypes: see cohorts.py")
