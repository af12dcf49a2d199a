"""Going on with replicas' data that was set aside as damaged, if no node has other data. See damage.py."""

import time
from collections.abc import Callable

from kinmul.bundled.postgres import leases, losses, promotion
from kinmul.bundled.postgres.etcd import Etcd
from kinmul.config import Config
from kinmul.errors import Refused, Unavailable
from kinmul.ledger import connect
from kinmul.ledger.replicas import positions

_ACCEPTED = "/kinmul/accepted-damage"  # the leases' values when the operator spoke; a restart changes them
_PATIENCE_S = 1800


def advice(config: Config, etcd: Etcd) -> str | None:
    """Returns what `kinmul doctor` says if all the data that the running nodes have is set aside."""
    if not (damage := _damage_of_all(etcd)):
        return None
    absent = _absent(config, etcd)
    start = f"start {' and '.join(absent)}. If that brings no sound disk, " if absent else ""
    return (
        f"no running ledger node has a sound copy ({damage}); {start}restore a backup, or run "
        "`kinmul accept-loss` to go on with these disks. See docs/failures.md"
    )


def accept(config: Config) -> str | None:
    """Returns the damage that was accepted, if the ledger waited for that, once the ledger serves."""
    if not connect.is_replicated(config):
        return None
    etcd, nodes = losses.operators_etcd(config), len(config.nodes_of("ledger"))
    try:
        damage = _damage_of_all(etcd)
    except Unavailable:  # only ledger machines need to reach etcd, and the loss may be the store's
        return None
    if not damage:
        return None
    absent = _absent(config, etcd)
    if not promotion.is_quorum([losses.EMPTY] * (nodes - len(absent)), nodes):
        names = " and ".join(absent)
        raise Refused("bad-input", f"nothing was accepted: first start {names}, on an empty disk if need be")
    etcd.put(_ACCEPTED, "\n".join(etcd.read(leases.PREFIX).values()))
    _wait(lambda: "damaged" not in leases.disks(etcd).values(), "the nodes have not taken their data back")
    losses.accept(etcd)
    _wait(lambda: _has_its_copies(config), "the standbys have not copied the new primary")
    return damage


def is_accepted(etcd: Etcd, lease: leases.Lease) -> bool:
    return lease.value in etcd.read(_ACCEPTED).get("", "").splitlines()


def _has_its_copies(config: Config) -> bool:
    standbys = [positions.standby(config, node) for node in config.nodes_of("ledger")]
    return sum(not standby.suspect for standby in standbys if standby) >= len(standbys) // 2


def _wait(is_done: Callable[[], bool], otherwise: str) -> None:
    deadline = time.monotonic() + _PATIENCE_S
    while not is_done():
        if time.monotonic() > deadline:
            raise Unavailable(f"{otherwise} in {_PATIENCE_S} s; see their logs, and run this again")
        time.sleep(0.5)


def _damage_of_all(etcd: Etcd) -> str:
    """Returns what the nodes have found, or "" unless that is all the data that there is."""
    described = {name: value.split(" ", 2) for name, value in etcd.read(leases.PREFIX).items()}
    if any(disk == "data" for disk, *_ in described.values()):
        return ""
    return "; ".join(f"on {name}, {loss[0]}" for name, (_, _, *loss) in sorted(described.items()) if loss)


def _absent(config: Config, etcd: Etcd) -> list[str]:
    return sorted({node.name for node in config.nodes_of("ledger")} - leases.disks(etcd).keys())
