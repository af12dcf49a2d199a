"""Ending access in a restored ledger: what later snapshots know to be withdrawn, and by default the rest too.

Nothing is deleted: an earlier snapshot is often restored just because something was deleted by mistake.
Nor is anything granted, which might be the very thing that the restore is to undo.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

import psycopg

from kinmul.ledger.access.audit import LOG

_Entry = tuple[int, str, str, str]  # of the audit log: its number, action, subject and detail
_OF_SHARES = ("share", "unshare", "add-member", "remove-member")
_OF_TOKENS = ("issue-token", "renew-token", "revoke-token", "erase")
_GRANTS = ("share", "add-member", "issue-token")  # a renewal may be by the very token that was revoked

_REVOKE = f"""
WITH ended AS (
    UPDATE users SET token_hash = NULL, token_expires_at = NULL WHERE name = ANY (%(revoked)s::text[])
    RETURNING name
) {LOG} SELECT NULL, 'revoke-token', name, name, NULL FROM ended
"""
_PAIRS = "(SELECT * FROM unnest(%(subjects)s::text[], %(details)s::text[]))"
_NOT_SPARED = "NOT IN (SELECT * FROM unnest(%(spared_subjects)s::text[], %(spared_details)s::text[]))"
_UNSHARE = f"""
WITH ended AS (
    DELETE FROM shares WHERE (subject, recipient) IN {_PAIRS}
        OR owner = ANY (%(erased)s::text[]) AND (subject, recipient) {_NOT_SPARED}
    RETURNING *
) {LOG} SELECT NULL, 'unshare', subject, owner, recipient FROM ended
"""
_UNPUBLISH = f"""
WITH ended AS (
    UPDATE cohorts SET shared = false, revision = revision + 1
    WHERE shared AND ((id, '*') IN {_PAIRS}
        OR user_name = ANY (%(erased)s::text[]) AND (id, '*') {_NOT_SPARED})
    RETURNING id, user_name
) {LOG} SELECT NULL, 'unshare', id, user_name, '*' FROM ended
"""
_REMOVE = f"""
WITH ended AS (DELETE FROM group_members WHERE (group_name, user_name) IN {_PAIRS} RETURNING *)
{LOG} SELECT NULL, 'remove-member', group_name, split_part(group_name, ':', 1), user_name FROM ended
"""
_SHARES = (
    "SELECT subject, recipient FROM shares UNION ALL SELECT id, '*' FROM cohorts WHERE shared ORDER BY 1, 2"
)
_MEMBERS = """
SELECT group_name, user_name FROM group_members WHERE user_name <> split_part(group_name, ':', 1)
ORDER BY 1, 2
"""
_HOLDERS = "SELECT name, token_hash FROM users WHERE token_hash IS NOT NULL ORDER BY name"


class _Line(NamedTuple):
    entry: _Entry
    at: datetime | str  # text, if an earlier version dumped it in another style
    actor: str
    owner: str

    @property
    def access(self) -> tuple[str, str]:
        """A pair as in `Withdrawals.ended`, or for a token its user and a null."""
        return self.entry[2:]


@dataclass
class Withdrawals:
    tokens: dict[str, set[str]] = field(default_factory=dict)  # by user; ledgers that forked may differ
    # By user, those of her shares that the restored branch gave after every erasure. All others end.
    erased: dict[str, set[tuple[str, str]]] = field(default_factory=dict)
    # A cohort or a job and its recipient, or a group and its member. No ID can be a group's name.
    ended: set[tuple[str, str]] = field(default_factory=set)

    def read_users(self, file: Path) -> None:
        for name, _, hashed, *rest in _rows(file):
            self.tokens.setdefault(name, set()).add(hashed)
            if rest[3:4] == ["t"]:
                self.erased[name] = set()

    def read_audit(self, file: Path) -> None:
        """A share that ended with its cohort has no entry, and so comes back with that."""
        self._follow(line.entry for line in _entries(file))

    def read_fork(self, file: Path, own: Path) -> None:
        """The log of a ledger that parted from ours. What a restore did there is not its users' will.

        Nor does a withdrawal count against a grant that ours made later. Only the clocks order two branches.
        Both number their entries from the fork on, so only one with the same time too is from before it.
        """
        ours, theirs = list(_entries(own)), list(_entries(file))
        common = set(ours) & set(theirs)
        granted = {
            line.access: line.at
            for line in sorted(ours, key=lambda line: line.entry)
            if line.entry[1] in _GRANTS and line not in common
        }

        def is_overruled(access: tuple[str, str], at: datetime | str) -> bool:
            again = granted.get(access)
            return isinstance(at, datetime) and isinstance(again, datetime) and again > at

        since = [line for line in theirs if line not in common and line.actor != r"\N"]
        self._follow(line.entry for line in since if not is_overruled(line.access, line.at))
        for line in since:
            _, action, user, _ = line.entry
            stands = not is_overruled(line.access, line.at)
            if action in _OF_TOKENS and stands:
                self.tokens.setdefault(user, set()).add("another")
            if action == "erase":
                shared = {each.access for each in ours if (each.entry[1], each.owner) == ("share", user)}
                later = {access for access in shared if is_overruled(access, line.at)}
                if stands:
                    self.erased[user] = self.erased.get(user, later) & later
                else:  # the user was let in again, but has not shared everything again
                    self.ended.update(shared - later)

    def _follow(self, entries: Iterable[_Entry]) -> None:
        last = {(subject, to): action for _, action, subject, to in sorted(entries) if action in _OF_SHARES}
        self.ended.update(pair for pair, action in last.items() if action in ("unshare", "remove-member"))


@dataclass(frozen=True)
class Withdrawn:
    tokens: int = 0
    shares: int = 0  # and places in groups
    erased: tuple[str, ...] = ()  # the users whose data is back all the same


@dataclass(frozen=True)
class Ended:
    """Access that a restore has ended only because it may have been withdrawn since the last backup."""

    tokens: list[str]  # by user
    shares: list[tuple[str, str]]  # a cohort or a job, and its recipient; '*' is everyone
    members: list[tuple[str, str]]  # a group and a user


def end_all_access(connection: psycopg.Connection[Any]) -> Ended:
    """Ends every token, share and place in a group, each with an entry in the audit log."""
    ended = Ended(
        tokens=[name for name, _ in connection.execute(_HOLDERS)],
        shares=connection.execute(_SHARES).fetchall(),
        members=connection.execute(_MEMBERS).fetchall(),
    )
    apply(
        connection, Withdrawals({name: set() for name in ended.tokens}, ended={*ended.shares, *ended.members})
    )
    return ended


def apply(connection: psycopg.Connection[Any], later: Withdrawals) -> Withdrawn:
    """In the transaction that loads the rows, so that what was withdrawn never works."""
    holders = connection.execute(_HOLDERS)
    ended, erased = list(later.ended), list(later.erased)
    spared = [access for each in later.erased.values() for access in each]
    values = {
        "revoked": [name for name, own in holders if later.tokens.get(name, {own}) != {own}],
        "subjects": [subject for subject, _ in ended],
        "details": [detail for _, detail in ended],
        "erased": erased,
        "spared_subjects": [subject for subject, _ in spared],
        "spared_details": [detail for _, detail in spared],
    }
    tokens = connection.execute(_REVOKE, values).rowcount
    shares = sum(connection.execute(each, values).rowcount for each in (_UNSHARE, _UNPUBLISH, _REMOVE))
    back = "SELECT name FROM users WHERE name = ANY (%s::text[]) AND NOT erased ORDER BY name"
    return Withdrawn(tokens, shares, tuple(name for (name,) in connection.execute(back, [erased])))


def _entries(file: Path) -> Iterator[_Line]:
    """Those about access."""
    for number, at, actor, action, subject, owner, detail, *_ in _rows(file):
        if action in _OF_SHARES + _OF_TOKENS:
            yield _Line((int(number), action, subject, detail), _moment(at), actor, owner)


def _moment(text: str) -> datetime | str:
    try:
        return datetime.fromisoformat(text)
    except ValueError:
        return text


def _rows(file: Path) -> Iterator[list[str]]:
    """The columns that are used hold only letters, digits and signs that COPY does not escape."""
    with file.open("rb") as lines:
        for line in lines:
            yield line.decode("latin-1").removesuffix("\n").split("\t")
