"""Patroni's `pre_promote` script: a standby is promoted only if it holds every commit that was confirmed.

A confirmed commit is on a majority of the nodes. So the candidate must be level with enough nodes to meet
any majority, and they must have stopped following the old primary, which can then confirm nothing more.
A suspect node may have returned on an old disk, so it takes one node more. After a power cut all are suspect:
a ledger of three then needs all its nodes, and a ledger of four needs any three. If more disks than one have
forgotten, no election can help, and `losses` has the candidate wait for the operator.
"""

import contextlib
import itertools
import os
import signal
import sys
import threading
import time
from collections.abc import Collection, Mapping
from pathlib import Path

from kinmul.bundled.postgres import damage, growing, leases, losses, patroni, timelines
from kinmul.bundled.postgres.etcd import Etcd
from kinmul.bundled.postgres.server import Server
from kinmul.config import Config, Node, load
from kinmul.errors import Refused, Unavailable
from kinmul.ledger import connect
from kinmul.ledger.replicas import positions
from kinmul.ledger.replicas.positions import Position, Standby
from kinmul.supervision.credentials import Credentials
from kinmul.supervision.private_files import write_private

CONFIG_FILE = "promotion.toml"
_FIRST_TIMELINE = 1  # of data that no primary of a replicated ledger has written to
_POLL_S = 0.1
_QUICK_POLLS = 30  # the first ones come four times as fast, since every user waits for them
_MAX_POLLS = 6000  # then another node may try


def is_quorum(voters: Collection[Standby], nodes: int) -> bool:
    """Whether one of these is sure to hold each commit, even if one suspect disk has forgotten it."""
    quorum = nodes - nodes // 2
    return sum(not voter.suspect for voter in voters) >= quorum or len(voters) > quorum


def choose(candidate: str, voters: Mapping[str, Standby], nodes: int) -> str | None:
    """Who may be promoted: the candidate if it is level with the best. None without a quorum."""
    if candidate not in voters or not is_quorum(voters.values(), nodes):
        return None
    best = max(voters, key=lambda name: (voters[name].position, voters[name].listed, name == candidate))
    is_outgrown = any(voter.listed > nodes for voter in voters.values())  # see growing.py
    return None if best == candidate and is_outgrown else best


def awaited_loss(config: Config, etcd: Etcd) -> str | None:
    """The loss for which an election waits, as a command on any machine can see it."""
    nodes = config.nodes_of("ledger")
    reached, voters = losses.confirmed(etcd), _empty_voters(config, etcd)
    for node in nodes:
        if (standby := positions.standby(config, node)) and standby.idle:
            voters[node.name] = standby
    if (leader := patroni.leader(etcd)) and leader not in voters:  # a primary, which its standbys may lag
        return None
    best = max((voter.position for voter in voters.values()), default=(0, 0))
    if not is_quorum(voters.values(), len(nodes)) or best[0] <= _FIRST_TIMELINE:
        return None
    return losses.possible_loss(voters, [node.name for node in nodes], reached)


def better_disks(config: Config, *, election_waits: bool) -> str | None:
    """What to do if the primary, or the node that would be elected, lacks changes that another one holds."""
    nodes = config.nodes_of("ledger")
    standbys = {node: standby for node in nodes if (standby := positions.standby(config, node))}
    if election_waits:
        standbys = {node: standby for node, standby in standbys.items() if standby.idle}
        leader = max(standbys, key=lambda node: standbys[node].position, default=None)
    else:
        leader = next((node for node in nodes if node not in standbys and positions.size(config, node)), None)
    held = {node.name: own for node in standbys if node != leader and (own := positions.marks(config, node))}
    if not leader or not (theirs := positions.marks(config, leader)):  # last, since it may be moving on
        return None
    better = [
        name
        for name, own in held.items()
        if theirs.never_issued(own.confirmed)
        or (losses.is_beyond(own, theirs) and (own.stored > theirs.stored or own.issued > theirs.issued))
    ]  # a follower's numbers are never beyond its primary's own
    if not better:
        return None
    names = " and ".join(better)
    return (
        f"{leader.name} leads the ledger, as an old disk does once it has served, but it lacks confirmed "
        f"changes that are on {names}. To keep those, stop {leader.name} and any other node that is on an "
        f"old disk, move their folders away, and start them. To give them up, do that with {names} instead. "
        "Then run `kinmul accept-loss` if `kinmul doctor` asks for it"
    )


def accept_loss(config: Config) -> str | None:
    """The loss that was accepted, if an election waited for that. Returns once the ledger serves."""
    if not connect.is_replicated(config):
        return None
    etcd = losses.operators_etcd(config)
    try:
        reached, loss = losses.confirmed(etcd), awaited_loss(config, etcd)
    except Unavailable:  # only ledger machines need to reach etcd, and the loss may be the store's
        reached, loss = (0, 0), None
    if choice := better_disks(config, election_waits=bool(loss)):
        raise Refused("bad-input", f"nothing was accepted: {choice}")
    if loss:
        losses.accept(etcd)
        losses.await_commit(etcd, reached)
    return loss


def _empty_voters(config: Config, etcd: Etcd) -> dict[str, Standby]:
    names = [node.name for node in config.nodes_of("ledger")]
    return dict.fromkeys(growing.empty_voters(leases.disks(etcd), names), losses.EMPTY)


def _may_begin_anew(etcd: Etcd, server: Server, own: Standby, reached: Position) -> bool:
    """Whether the ledger is to begin with this node's data, because it is new or the operator has said so."""
    only_copy = server.directory / losses.ONLY_COPY
    if losses.record_if_accepted(etcd, server) or (own.position[0] == _FIRST_TIMELINE and not reached[0]):
        write_private(only_copy, "")  # it may have to be elected again before anybody has copied it
        return True
    return only_copy.exists() and own.position >= reached


def _pause(polls: int) -> None:
    time.sleep(_POLL_S / 4 if polls < _QUICK_POLLS else _POLL_S)


def _poll(config: Config, candidate: Node, node: Node, votes: dict[str, Standby | None]) -> None:
    """Runs in a thread for each node, so that a frozen one delays nothing."""
    for polls in itertools.count():
        standby = positions.standby(config, node)
        fenced = standby and (node == candidate or standby.sources <= {f"{candidate.host}:{candidate.port}"})
        votes[node.name] = standby if standby and standby.idle and fenced else None
        _pause(polls)


def _remove_partial_segments(data: Path, own: Standby) -> bool:
    """Removes WAL segments of a later timeline. Returns False if it must be called again.

    After a promotion, standbys fetch the current segment again under the new timeline's name. If that primary
    died meanwhile, the partial copy hides the whole one, and PostgreSQL would panic on promotion. A segment
    may not be removed while it can still be written, so streaming is stopped first.
    """
    partial = [
        file for file in data.glob("pg_wal/" + "[0-9A-F]" * 24) if int(file.name[:8], 16) > own.position[0]
    ]
    if partial and own.sources:
        with (data / "postgresql.conf").open("a") as settings:  # Patroni writes this file anew at each change
            settings.write("primary_conninfo = ''\n")
        os.kill(int((data / "postmaster.pid").read_text().split()[0]), signal.SIGHUP)
        return False
    for file in partial:
        file.unlink()
    return True


def main(directory: Path, name: str) -> None:
    config = load(directory / CONFIG_FILE)
    nodes = {node.name: node for node in config.nodes_of("ledger")}
    server = Server(config, nodes[name], directory)
    if damage.examine_running(server):
        sys.exit(f"the data of {name} is damaged")
    etcd = Etcd(config.nodes_of("etcd"), Credentials.within(directory), nodes[name].host)
    votes: dict[str, Standby | None] = dict.fromkeys(nodes)
    claim, polling = timelines.Claim(etcd, name), False
    for polls in range(1, _MAX_POLLS):
        _pause(polls)
        with contextlib.suppress(Unavailable):
            witnesses = claim.witnesses()
            for node in () if polling else nodes.values():
                threading.Thread(target=_poll, args=(config, nodes[name], node, votes), daemon=True).start()
            polling = True
            voters = _empty_voters(config, etcd) | {each: vote for each, vote in votes.items() if vote}
            voters = {each: vote for each, vote in voters.items() if each in witnesses}
            chosen = choose(name, voters, len(nodes))
            if patroni.leader(etcd) != name:
                time.sleep(5)  # Patroni is about to end this process; failing first would bar us for 20 s
                sys.exit(f"{name} is no longer the leader")
            if chosen == name and _remove_partial_segments(directory / "data", voters[name]):
                loss = losses.possible_loss(voters, nodes, reached := losses.confirmed(etcd))
                if not loss or _may_begin_anew(etcd, server, voters[name], reached):
                    if claim.secure(directory / "data", voters, len(nodes), after=reached[0]):
                        return
                elif polls % 80 == 0:
                    print(f"no primary, since {loss}; {losses.REMEDY}", file=sys.stderr)
            if chosen and chosen != name and not patroni.hand_over(etcd, name, chosen):
                sys.exit(f"{name} is behind {chosen}")
            if not chosen and polls % 80 == 0:
                absent = ", ".join(sorted(nodes.keys() - voters.keys()))
                print(f"no primary until {absent} is back, on an empty disk if need be", file=sys.stderr)
    sys.exit("too few nodes answered")


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2])
