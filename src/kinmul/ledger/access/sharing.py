"""Sharing cohorts and results with users and groups.

A group is called OWNER:NAME, and only its owner adds members. So nobody can make a group that passes for
somebody else's, and an administrator cannot join one to read what it was given.
"""

import msgspec

from kinmul.errors import Refused
from kinmul.ledger.access.audit import LOG
from kinmul.ledger.database import Database
from kinmul.ledger.idempotency import FRESH, IS_FRESH, asked_by, change, is_void, overtake, slot_of, void
from kinmul.ledger.lineage import lineage_of, ready_versions, versions_of

GROUPS_PER_USER = 100
SHARES_PER_CALL = 2000  # any number of them would not end within a call's deadline

# Changes are rare, so they take turns. A share could otherwise outlive a group that is being deleted.
IN_TURN = "SELECT pg_advisory_xact_lock(hashtext('kinmul sharing'));"


def recipients(user: str = "%(user)s") -> str:
    """An array of the names under which a user is given things: their own, and their groups'."""
    return f"(ARRAY(SELECT group_name FROM group_members m WHERE m.user_name = {user}) || {user}::text)"


def is_shared(subject: str, user: str = "%(user)s") -> str:
    """A condition. OFFSET keeps PostgreSQL from gathering all of the user's shares to answer it."""
    return f"""EXISTS (
        SELECT FROM shares WHERE subject = {subject} AND recipient = ANY ({recipients(user)}) OFFSET 0)"""


def _is_open_to(user: str) -> str:
    """The condition that the genotypes of the cohort `c` are shared with this user."""
    return f"""CASE c.state WHEN 'ready' THEN c.shared OR {is_shared("c.id", user)}
        ELSE may_read_heir(c.id, {user}) END"""


# The condition that the job `j` is shared with the user. Its inputs were open to a group when the group
# got it, but may have been closed before this member joined.
RESULT_IS_SHARED = f"""EXISTS (
    SELECT FROM shares given
    LEFT JOIN group_members member ON group_name = recipient AND member.user_name = %(user)s
    WHERE subject = j.id AND recipient = ANY ({recipients()}) AND (recipient = %(user)s OR NOT EXISTS (
        SELECT FROM (
            SELECT coalesce(borrowed_from, id) AS original FROM cohorts WHERE id IN (j.a, j.b)) AS inputs
        WHERE NOT EXISTS (
            SELECT FROM cohorts c WHERE c.id = original AND (
                c.user_name IN (j.user_name, %(user)s) OR {_is_open_to("%(user)s")}) OFFSET 0)
        AND NOT EXISTS (
            SELECT FROM ended_shares e
            WHERE cohort = original AND e.recipient IN ('*', given.recipient, %(user)s) AND ended > joined
            OFFSET 0)))
    OFFSET 0)"""


def shared_with(subject: str) -> str:
    """A column that lists the recipients. It is empty for everybody but the owner."""
    return f"""ARRAY(
        SELECT recipient FROM (SELECT * FROM shares WHERE subject = {subject} OFFSET 0) AS given
        WHERE given.owner = %(user)s ORDER BY 1) AS shared_with"""


def newest_shared(kind: str, limit: str, condition: str = "true") -> str:
    """An array of the newest IDs that were shared with the user, and with each of their groups."""
    return f"""ARRAY(
        SELECT subject FROM unnest({recipients()}) AS addressee, LATERAL (
            SELECT subject FROM shares
            WHERE recipient = addressee AND kind = '{kind}' AND {condition}
            ORDER BY created_at DESC LIMIT {limit}) AS newest)"""


def record_names(condition: str, cohorts: str = "cohorts") -> str:
    """Notes, for the shares that meet the condition, whose cohort each name now means to each recipient."""
    return f"""
        INSERT INTO received_names
        SELECT coalesce(m.user_name, recipient), c.name, c.user_name
        FROM shares JOIN {cohorts} c ON c.id = subject LEFT JOIN group_members m ON group_name = recipient
        WHERE {condition} AND kind = 'cohort' AND c.name IS NOT NULL
        ORDER BY c.touched_at ON CONFLICT DO NOTHING"""


class GroupRecord(msgspec.Struct, frozen=True):
    name: str
    members: list[str]


_OWNED = """(
    SELECT 'cohort' AS kind, touched_at AS created_at FROM cohorts
    WHERE id = %(id)s AND user_name = %(user)s AND state = 'ready' AND borrowed_from IS NULL
    UNION ALL
    SELECT 'job', accepted_at FROM jobs WHERE id = %(id)s AND user_name = %(user)s AND NOT deleted
) AS owned"""


def _is_user(name: str) -> str:
    return f"EXISTS (SELECT FROM users WHERE name = {name} AND NOT erased)"


_KNOWN = f"({_is_user('%(recipient)s')} OR %(recipient)s = ANY ({recipients()}))"

# A result gives its inputs away: the product with an identity matrix is the genotypes themselves. So this
# finds an input of the job which belongs to a third party, who has not shared it with the recipient.
# An input that was derived from a third party's cohort counts as that cohort. A deleted cohort is shared
# only through its later versions, whatever its row still says.
_WITHHELD = f"""(
    SELECT min(original) FROM (
        SELECT coalesce(c.borrowed_from, c.id) AS original FROM jobs j JOIN cohorts c ON c.id IN (j.a, j.b)
        WHERE j.id = %(id)s) AS inputs
    WHERE NOT EXISTS (
        SELECT FROM cohorts c WHERE c.id = original AND (
            c.user_name IN (%(user)s, %(recipient)s) OR {_is_open_to("%(recipient)s")})))"""

_SHARE = f"""
{IN_TURN}
WITH {FRESH}, added AS (
    INSERT INTO shares SELECT %(id)s, %(recipient)s, %(user)s, kind, created_at FROM {_OWNED}
    WHERE {IS_FRESH} AND {_KNOWN} AND {_WITHHELD} IS NULL AND {_is_user("%(user)s")}
    ON CONFLICT DO NOTHING RETURNING *
) {LOG} SELECT owner, 'share', subject, owner, recipient FROM added;
{record_names("subject = %(id)s")};
SELECT {_KNOWN} AS known, {_WITHHELD} AS withheld FROM {_OWNED}
"""

_LOG_ENDED = f"{LOG} SELECT %(user)s, 'unshare', subject, owner, recipient FROM ended"


def _end_shares(condition: str) -> str:
    """IS TRUE makes PostgreSQL find the shares by their subjects, and not among all of the recipient's."""
    return f"""DELETE FROM shares WHERE subject = ANY ({versions_of("%(id)s")})
        AND ({condition} AND owner = %(user)s) IS TRUE AND {IS_FRESH} RETURNING *"""


def revise_versions(condition: str, stays_public: str) -> str:
    """The end of a WITH clause. It gives the cohort's versions that meet the condition a new revision.

    That voids every waiting request to make one of them public or private.
    """
    return f"""revised AS (
        UPDATE cohorts SET shared = shared AND {stays_public}, revision = revision + 1
        WHERE id = ANY (ARRAY(SELECT id FROM ({ready_versions("%(id)s")}) AS ready WHERE {condition}))
        RETURNING id, shared
    ) {LOG} SELECT %(user)s, 'unshare', id, %(user)s, '*' FROM revised
    WHERE NOT shared AND (SELECT shared FROM cohorts WHERE id = revised.id);"""


# A deleted version still stands for its cohort, so that a share can be taken back by the ID that gave it.
_STILL_HAS = (
    f"""SELECT 1 FROM {_OWNED} UNION ALL SELECT 1 FROM ({ready_versions("%(id)s")}) AS ready LIMIT 1"""
)
_UNSHARE = f"""
{IN_TURN}
WITH {FRESH}, ended AS ({_end_shares("recipient = %(recipient)s")}) {_LOG_ENDED};
{_STILL_HAS}
"""
# The versions are locked in the order of their IDs, as when a job is accepted.
_MAKE_PRIVATE = f"""
{IN_TURN}
SELECT count(*) FROM (
    SELECT FROM cohorts WHERE id = ANY (ARRAY(SELECT id FROM ({ready_versions("%(id)s")}) AS ready))
    ORDER BY id FOR NO KEY UPDATE) AS locked;
WITH {FRESH}, ended AS ({_end_shares("true")}), logged AS ({_LOG_ENDED}),
{revise_versions(IS_FRESH, "false")}
{_STILL_HAS}
"""
_OF_ANY_VERSION = f"""
WITH ready AS ({ready_versions("%(id)s")})
SELECT recipient FROM shares WHERE subject = ANY (ARRAY(SELECT id FROM ready))
UNION SELECT '*' FROM ready WHERE shared
"""

_GROUP_OWNER = "split_part(group_name, ':', 1)"
_HAS_ROOM = f"""(
    SELECT count(*) < {GROUPS_PER_USER} FROM group_members
    WHERE user_name = %(user)s AND {_GROUP_OWNER} = %(user)s AND group_name <> %(group)s)"""
_IS_NEW = "NOT EXISTS (SELECT FROM group_members WHERE group_name = %(group)s)"
_ADD_MEMBER = f"""
WITH {FRESH}, added AS (
    INSERT INTO group_members SELECT %(group)s, unnest(ARRAY[%(user)s, %(member)s])
    WHERE {IS_FRESH} AND {_is_user("%(member)s")} AND {_is_user("%(user)s")} AND {_HAS_ROOM}
    ON CONFLICT DO NOTHING RETURNING *
) {LOG} SELECT %(user)s, 'add-member', group_name, %(user)s, user_name FROM added;
{record_names("recipient = %(group)s AND m.user_name = %(member)s")};
SELECT {_is_user("%(member)s")} AS known, {_HAS_ROOM} AS has_room
"""

_LOG_REMOVED = f"{LOG} SELECT %(user)s, 'remove-member', group_name, {_GROUP_OWNER}, user_name FROM removed"
_REMOVE_MEMBER = f"""
{IN_TURN}
WITH {FRESH}, removed AS (
    DELETE FROM group_members WHERE group_name = %(group)s AND user_name = %(member)s AND {IS_FRESH}
    RETURNING *
) {_LOG_REMOVED}
"""


def dissolve(members: str, shares: str) -> str:
    """The end of a WITH clause that deletes the members and the shares that meet these conditions."""
    return f"""
        removed AS (DELETE FROM group_members WHERE {members} RETURNING *),
        ended AS (DELETE FROM shares WHERE {shares} RETURNING *),
        logged AS ({_LOG_REMOVED}) {_LOG_ENDED};"""


# Its members go first, which ends all access. Its shares follow in batches, and before it is made again.
_DELETE_GROUP = f"""
{IN_TURN}
WITH {FRESH}, {dissolve(f"group_name = %(group)s AND {IS_FRESH}", "false")}
"""
_LEFT_OVER = f"recipient = %(group)s AND {_IS_NEW}"
_END_ALL_SHARES = f"WITH ended AS (DELETE FROM shares WHERE {_LEFT_OVER} RETURNING *) {_LOG_ENDED};"
_END_SOME_SHARES = f"""
{IN_TURN}
WITH ended AS (
    DELETE FROM shares WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM shares WHERE {_LEFT_OVER} LIMIT {SHARES_PER_CALL})) RETURNING *
) {_LOG_ENDED};
SELECT 1 FROM shares WHERE {_LEFT_OVER} LIMIT 1
"""


class Sharing:
    """Each change is made once for its key, so a late copy of a share cannot undo its taking back."""

    def __init__(self, database: Database) -> None:
        self._database = database

    async def knows(self, user: str, recipient: str) -> bool:
        """Whether that is a user, or one of this user's groups."""
        return bool(
            await self._database.run(f"SELECT 1 WHERE {_KNOWN}", {"user": user, "recipient": recipient})
        )

    async def is_void(self, user: str, subject: str, key: str | None, *, refusing: bool = False) -> bool:
        """Whether no request with this key has shared, or will. `refusing` first voids unused keys."""
        lineage = await lineage_of(self._database, user, subject)
        if refusing:
            await lineage.overtake()
        return await is_void(self._database, user, lineage.first, asked_by(user, key)["key"])

    async def share(self, user: str, subject: str, recipient: str, key: str | None = None) -> bool:
        """False if the user owns no such cohort or job."""
        values = {"id": subject, "recipient": recipient} | asked_by(user, key)
        since = _made(recipient) if ":" in recipient else None
        lineage = await lineage_of(self._database, user, subject)
        for row in await lineage.change(_SHARE, values, since):
            if row["withheld"] or not row["known"]:
                await void(self._database, user, lineage.first, values["key"])
            if not row["known"]:
                raise Refused(
                    "not-found",
                    f"{recipient!r} is neither a user nor one of your groups; see `kinmul groups`",
                )
            if row["withheld"]:
                raise Refused(
                    "bad-input",
                    f"{subject} was computed from another user's cohort {row['withheld']}, which is "
                    f"not shared with {recipient}; ask its owner to share it with them first, "
                    "unless it has been deleted",
                )
            return True
        return False

    async def unshare(self, user: str, subject: str, recipient: str | None, key: str | None = None) -> bool:
        """Ends a share on all versions. Without a recipient it ends every share, also that with everyone.

        False if the user owns no such cohort or job.
        """
        values = {"id": subject, "recipient": recipient} | asked_by(user, key)
        lineage = await lineage_of(self._database, user, subject)
        return bool(await lineage.change(_MAKE_PRIVATE if recipient is None else _UNSHARE, values))

    async def of_any_version(self, user: str, cohort_id: str) -> set[str]:
        """Who has been given any version of this cohort of the user's. Everyone is written as "*"."""
        rows = await self._database.run(_OF_ANY_VERSION, {"user": user, "id": cohort_id})
        return {row["recipient"] for row in rows}

    async def groups(self, user: str | None) -> list[GroupRecord]:
        """Those that the user is in. None means all, and is for administrators."""
        sql = f"""
            SELECT group_name AS name, array_agg(user_name ORDER BY user_name) AS members FROM group_members
            WHERE %(user)s IS NULL OR group_name = ANY ({recipients()}) GROUP BY 1 ORDER BY 1"""
        return await self._database.read(GroupRecord, sql, {"user": user})

    async def add_member(self, user: str, group: str, member: str, key: str | None = None) -> None:
        """Makes the group if need be."""
        _require_owner(user, group)
        values = {"group": group, "member": member} | asked_by(user, key)
        await self._end_shares_if_deleted(user, group)
        sql = IN_TURN + overtake([_made(group)], _IS_NEW) + _END_ALL_SHARES + _ADD_MEMBER
        [row] = await change(self._database, user, group, sql, values)
        if not (row["known"] and row["has_room"]):
            await void(self._database, user, group, values["key"])
        if not row["known"]:
            raise Refused("not-found", f"there is no user {member!r}; an administrator can add them")
        if not row["has_room"]:
            raise Refused("no-room", f"you own {GROUPS_PER_USER} groups, which is the limit; delete one")

    async def remove_member(self, user: str, group: str, member: str, key: str | None = None) -> None:
        """The owner may remove anybody else, and anybody else may leave."""
        if member != user:
            _require_owner(user, group)
        elif owner_of(group) == user:
            raise Refused("bad-input", f"you own {group}, and so cannot leave it; delete it instead")
        values = {"group": group, "member": member} | asked_by(user, key)
        await change(self._database, user, group, _REMOVE_MEMBER, values)

    async def delete_group(self, user: str, group: str, key: str | None = None) -> None:
        """Also ends all that was shared with it."""
        _require_owner(user, group)
        await change(self._database, user, group, _DELETE_GROUP, {"group": group} | asked_by(user, key))
        await self._end_shares_if_deleted(user, group)

    async def _end_shares_if_deleted(self, user: str, group: str) -> None:
        while await self._database.run(_END_SOME_SHARES, {"user": user, "group": group}):
            pass


def owner_of(group: str) -> str:
    return group.partition(":")[0]


def _made(group: str) -> int:
    """The slot that says when the group was made. An older share was meant for a former one of its name."""
    return -2 - slot_of(owner_of(group), group)


def _require_owner(user: str, group: str) -> None:
    if owner_of(group) != user:
        raise Refused("not-found", f"you own no group {group!r}; the names of yours begin with '{user}:'")
