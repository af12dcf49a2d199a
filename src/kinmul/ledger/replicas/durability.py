"""Whether the ledger would keep what it has confirmed, be it the bundled one or an operator's own."""

import contextlib
import ipaddress
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psycopg

from kinmul import disks
from kinmul.config import Config
from kinmul.errors import Unavailable
from kinmul.ledger.connect import dsn, dsn_of_node, is_replicated, short_connection, with_deadline

# A bundled node describes its file system in these settings, since SQL has no way to ask for it.
_KIND, _CHECKSUMS = "kinmul.filesystem", "kinmul.filesystem_checksums"
_DEADLINE_S = 4

_AT_RISK = {
    "fsync": "a power cut can destroy the ledger",
    "full_page_writes": "a power cut can leave half-written pages",
    "synchronous_commit": "a crash loses what programs such as pg_restore last wrote to it",
}


def problems(config: Config) -> list[str]:
    """One sentence for each way in which confirmed data could be lost; none if all is well."""
    try:
        with short_connection(config) as connection:
            return [*_of_settings(connection), *_of_disk(connection), *_of_standbys(config, connection)]
    except Unavailable as error:
        return [f"the ledger's durability is unknown: {error}"]


def describe_filesystem(directory: Path) -> dict[str, str]:
    """The settings by which a bundled node tells its clients which file system holds this folder."""
    found = disks.filesystem(directory)
    return {_KIND: found.kind, _CHECKSUMS: "on" if found.has_checksums else "off"}


def without_checksums(config: Config) -> list[str]:
    """A sentence for each ledger server whose file system is not known to verify the blocks that it reads.

    PostgreSQL takes a block of zeros for an unused one, so only a layer below it can notice at once that a
    block has gone blank. A server that does not answer is left out, since other checks name it.
    """
    servers = {node.name: dsn_of_node(config, node) for node in config.nodes_of("ledger")}
    sentences = []
    for name, conninfo in (servers or {"the ledger": dsn(config)}).items():
        with contextlib.suppress(psycopg.Error), with_deadline(conninfo, _DEADLINE_S) as connection:
            described = _filesystem_of(connection)
            if not described[_KIND]:
                sentences.append(f"kinmul cannot see whether the file system of {name} has checksums")
            elif described[_CHECKSUMS] != "on":
                sentences.append(f"{name} lies on {described[_KIND]}, which keeps no checksums of its data")
    return sentences


def _of_settings(connection: psycopg.Connection[Any]) -> Iterator[str]:
    """Goes by the server's defaults, since kinmul turns `synchronous_commit` on for its own transactions."""
    off = {name for (name,) in connection.execute("SELECT name FROM pg_settings WHERE reset_val = 'off'")}
    for name, risk in _AT_RISK.items():
        if name in off:
            yield f"the ledger is not durable: with {name} = off, {risk}; set it to on"


def _of_disk(connection: psycopg.Connection[Any]) -> Iterator[str]:
    kind = _filesystem_of(connection)[_KIND]
    if kind in disks.IN_MEMORY:
        yield f"the ledger is not durable: it lies on {kind}, which a reboot empties; move it to a disk"


def _filesystem_of(connection: psycopg.Connection[Any]) -> dict[str, str]:
    """Describes the server's file system. The values are empty for an operator's server elsewhere."""
    described = {name: _setting(connection, name) for name in (_KIND, _CHECKSUMS)}
    address = connection.info.hostaddr
    if not described[_KIND] and (not address or ipaddress.ip_address(address).is_loopback):
        with contextlib.suppress(psycopg.errors.InsufficientPrivilege, OSError):
            return describe_filesystem(Path(_setting(connection, "data_directory")))
    return described


def _of_standbys(config: Config, connection: psycopg.Connection[Any]) -> Iterator[str]:
    standbys = connection.execute("SELECT application_name, state FROM pg_stat_replication").fetchall()
    if (standbys or is_replicated(config)) and not _setting(connection, "synchronous_standby_names"):
        yield (
            "the ledger is not durable: commits do not wait for a standby's disk, so a failover loses the "
            "last accepted jobs; set synchronous_standby_names"
        )
    if is_replicated(config):
        streaming = {name for name, state in standbys if state == "streaming"}
        for node in config.nodes_of("ledger"):
            is_primary = (node.host, node.port) == (connection.info.host, connection.info.port)
            if not is_primary and node.name not in streaming:
                yield f"{node.name} is not following the ledger's primary, which is a copy short; start it"


def _setting(connection: psycopg.Connection[Any], name: str) -> str:
    row = connection.execute("SELECT current_setting(%s, true)", [name]).fetchone()
    return str(row[0] or "") if row else ""
