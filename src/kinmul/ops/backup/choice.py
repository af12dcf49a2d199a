"""Which snapshot a restore takes. It goes by descent and never by the clock, and it does not guess."""

from collections.abc import Mapping, Set

from kinmul.errors import Corrupt, Refused
from kinmul.ops.backup.archive import Archive


def choose(archive: Archive, wanted: str | None) -> str:
    """The snapshot that was asked for, or else the one that descends from all others that hold anything."""
    names = archive.names()
    if not names or (wanted and wanted not in names):
        raise Refused("not-found", f"there is no such snapshot; the folder has {', '.join(names) or 'none'}")
    if wanted:
        return wanted
    written = _histories(archive, names)
    names = list(written)
    ancestors = {name: {other for other in names if descends(name, other, written)} for name in names}
    filled = {name for name in names if any(archive.counts(name))}
    if not filled:
        raise _refusal(archive, names, "every snapshot in the folder is empty")
    # A rebuilt cluster's empty snapshots do not count. Those of a ledger that was emptied on purpose do.
    relevant = {name for name in names if name in filled or ancestors[name] & filled}
    latest = relevant.difference(*(ancestors[name] for name in relevant))
    if len(latest) > 1:
        why = (
            f"{len(latest)} snapshots may each be the latest: a ledger was rebuilt or restored, clusters "
            "share the folder, or an older version of kinmul made them"
        )
        raise _refusal(archive, sorted(latest), why)
    [name] = latest
    if name not in filled:
        raise _refusal(archive, sorted(relevant), f"the latest snapshot, {name}, is empty")
    return name


def _histories(archive: Archive, names: list[str]) -> dict[str, set[str]]:
    """What each sound snapshot descends from. A damaged one is passed over if it cannot be the latest."""
    histories, damaged = {}, {}
    for name in names:
        try:
            histories[name] = set(archive.manifest(name).history)
        except Corrupt as error:
            damaged[name] = error
    for name, damage in damaged.items():
        if not any(name in history for history in histories.values()):
            raise damage
    return histories


def descends(name: str, other: str, histories: Mapping[str, Set[str]]) -> bool:
    """A folder may have been renamed, even to a name that another once had. What it descends from stays."""
    own, others = histories[name], histories[other]
    return name != other and ((other in own and others <= own) or (bool(others) and others < own))


def _refusal(archive: Archive, names: list[str], why: str) -> Refused:
    lines = [f"{why}. Choose one with --snapshot NAME:"]
    for name in names:
        manifest, (users, cohorts, jobs) = archive.manifest(name), archive.counts(name)
        lines.append(
            f"  {name}: {users:,} users, {cohorts:,} cohorts, {jobs:,} jobs and {len(manifest.objects):,} "
            f"objects, of cluster {manifest.cluster_id}"
        )
    return Refused("bad-input", "\n".join(lines))
