"""Making the pools and the bucket, and keeping their settings up to date. Every step is safe to repeat."""

import base64
import contextlib
import email.utils
import hmac
import json
import logging
import math
import ssl
import time

import httpx

from kinmul.bundled.ceph import librados, placement, rules
from kinmul.bundled.ceph.programs import COMMAND_S, COPIES, RUN, Ceph, CommandFailed, number, secret
from kinmul.bundled.ceph.reports import configure_gateway
from kinmul.config import Config, Node
from kinmul.net import tls
from kinmul.store.keys import DATA
from kinmul.supervision.children import Child, Children
from kinmul.supervision.private_files import write_private

log = logging.getLogger(__name__)

QUOTA_STEP = 0.02  # a smaller change of the room is not worth a new quota
LISTING_SHARE = 1 / 4  # of `policy.erase_within_s`, between two comparisons of the objects with the index
SETTLE_S = 3  # after which the reports show what an order to the monitors has changed
# For so long the index remembers a write under way, and the quota miscounts one whose gateway died.
REMEMBER_S = 10 * 365 * 24 * 3600
_REMEMBERING = librados.command("remember-writes", [str(REMEMBER_S)])
OWNER, USER = "owner", "kinmul"
# RGW 16 obeys these although no signature covers them. An upload could so copy any object.
_UNSIGNED = ("copy-source", "acl", "grant-full-control")
_UNSIGNED_GRANTS = ("grant-read", "grant-read-acp", "grant-write", "grant-write-acp")


def make_pools(config: Config, ceph: Ceph) -> None:
    pools = placement.pools(len(config.nodes_of("store")))
    ceph.run(*(["ceph", "osd", "pool", "create", name, str(groups)] for name, groups in pools.items()))


def require_copies(ceph: Ceph, copies: int) -> None:
    """Lets a placement group serve only while so many of its OSDs are up."""
    ceph.run(
        *(["ceph", "osd", "pool", "set", name, "min_size", str(copies)] for name in placement.pools(COPIES))
    )


def make_users(config: Config, ceph: Ceph) -> None:
    """The bucket belongs to another than the user, whose key therefore cannot change its policy.

    The owner has no limit on buckets (0), or it could not make its own twice.
    """
    ceph.run(_putting(OWNER, *_owner_keys(config), buckets=0), _putting_the_user(config))


def _putting_the_user(config: Config) -> list[str]:
    """The user may make no bucket (-1)."""
    return _putting(USER, config.secrets.store_access_key, config.secrets.store_secret_key, buckets=-1)


def _putting(name: str, access: str, key: str, *, buckets: int) -> list[str]:
    """The command that makes a user, or gives one this key in place of its former one."""
    user = {"user_id": name, "display_name": name, "max_buckets": buckets, "type": "rgw"}
    user |= {
        "op_mask": "read, write, delete",
        "keys": [{"user": name, "access_key": access, "secret_key": key}],
    }
    entry = {"key": f"user:{name}", "ver": {"tag": "", "ver": 0}, "mtime": "0.000000", "data": user}
    write_private(RUN / f"{name}.json", json.dumps(entry))  # anybody can read a command line
    return ["radosgw-admin", "metadata", "put", f"user:{name}", f"--infile=run/{name}.json"]


def make_bucket(config: Config, node: Node, ceph: Ceph, quota: int) -> None:
    """The policy comes last, and without it the user can store nothing."""
    _put(config, node, config.bucket, "")
    ceph.run(_REMEMBERING, _setting_quota(config, quota))
    ceph.run(["radosgw-admin", "quota", "enable", f"--bucket={config.bucket}"])
    _put(config, node, f"{config.bucket}?policy", json.dumps(_policy(f"arn:aws:s3:::{config.bucket}")))


class _Setting:
    """One node keeps it up to date for all. It never waits, since its command hangs while the store does."""

    def __init__(self, name: str, ceph: Ceph, children: Children, limit_s: float = COMMAND_S) -> None:
        self._name, self._ceph, self._children, self._limit_s = name, ceph, children, limit_s
        self._command: Child | None = None
        self._value, self._began = -1, 0.0

    def hand_over(self) -> None:
        """Another node may set it from now on."""
        self._end_command()
        self._value = -1

    def _follow(self, value: int, argv: list[str], step: float = 0) -> None:
        if not self._is_busy() and abs(value - self._value) > step * value:
            self._begin(argv)
            self._value = value

    def _begin(self, argv: list[str]) -> None:
        self._command, self._began = self._ceph.begin(self._name, argv), time.monotonic()

    def _is_busy(self) -> bool:
        if command := self._command:
            if command.alive and time.monotonic() < self._began + self._limit_s:
                return True
            self._end_command()
            if command.process.returncode:
                log.warning("the %s is not set yet: %s", self._name, command.last_words())
                self._value = -1
        return False

    def _end_command(self) -> None:
        if self._command:
            self._children.stop(self._command)
        self._command = None


class Quota(_Setting):
    """Follows the room on the disks."""

    def __init__(self, config: Config, ceph: Ceph, children: Children) -> None:
        super().__init__("quota", ceph, children)
        self._config = config

    def follow(self, size: int) -> None:
        self._follow(size, _setting_quota(self._config, size), QUOTA_STEP)


class QuotaCache:
    """Lets this node's gateway go by a count of the bucket's bytes that is up to a second old.

    For an exact count, each write reads all shards of the index three times, and waits there behind all other
    writes. So the count is exact only near the quota. journal/the-dense-table-on-a-pool.md has the figures.
    """

    def __init__(self, ceph: Ceph) -> None:
        self._ceph = ceph
        self._confirmed: tuple[float, bool] | None = None  # the gateway's start, and whether it caches

    def follow(self, has_ample_room: bool) -> None:
        wanted = self._ceph.started_at("gateway"), has_ample_room
        if wanted != self._confirmed:
            is_set = configure_gateway("rgw_bucket_quota_ttl", int(has_ample_room))
            self._confirmed = wanted if is_set else None


class Remembering(_Setting):
    """How long the index remembers a write under way. Earlier versions gave their buckets only a week."""

    def __init__(self, ceph: Ceph, children: Children) -> None:
        super().__init__("remembering", ceph, children)

    def follow(self) -> None:
        self._follow(REMEMBER_S, _REMEMBERING)


class Listing(_Setting):
    """Keeps every object in the bucket's index, without which nothing would ever delete it.

    A part of the index can go back alone, if an operator goes on without disks or gives up unfound objects.
    """

    def __init__(self, config: Config, ceph: Ceph, children: Children) -> None:
        self._every_s = LISTING_SHARE * config.policy.erase_within_s
        super().__init__("listing", ceph, children, max(COMMAND_S, self._every_s))
        self._argv = librados.command("list-again", [config.bucket, *DATA])

    def follow(self) -> None:
        self._follow(int(time.monotonic() / self._every_s), self._argv)


class UserKey(_Setting):
    """The store's key, which the operator may have changed in the configuration. See keys.py."""

    def __init__(self, config: Config, ceph: Ceph, children: Children) -> None:
        super().__init__("key", ceph, children)
        self._config = config

    def follow(self) -> None:
        if not self._is_busy() and self._value < 0:
            self._follow(1, _putting_the_user(self._config))


class Refilling(_Setting):
    """Whether Ceph may make the copies of an absent node again. It would fill an OSD until that aborts.

    So it is forbidden except when it is due, and a supervisor that is held up leaves it forbidden.
    """

    def __init__(self, config: Config, ceph: Ceph, children: Children) -> None:
        super().__init__("refilling", ceph, children)
        self._after_s, self._due_at = config.store.repair_after_s, math.inf

    def hand_over(self) -> None:
        super().hand_over()
        self._due_at = math.inf

    def follow(self, reports: rules.Reports) -> None:
        now = time.monotonic()
        self._due_at = min(self._due_at, now + self._after_s) if rules.lack_an_osd(reports) else math.inf
        allowed = now >= self._due_at and rules.may_refill(reports)
        self._follow(allowed, _setting_refilling(allowed))


class Spreading(_Setting):
    """Splits the placement groups as nodes are added, and keeps each node's share in line with its disk."""

    def __init__(self, ceph: Ceph, children: Children) -> None:
        super().__init__("placement", ceph, children)
        self._before: placement.Places = {}
        self._next_look = 0.0
        self._listed_at, self._counted_in = 0, set[int]()

    def hand_over(self) -> None:
        super().hand_over()
        self._before = {}

    def follow(self, reports: rules.Reports) -> None:
        if self._command:
            self._next_look = time.monotonic() + SETTLE_S
        if self._is_busy() or time.monotonic() < self._next_look or not rules.may_move_copies(reports):
            return
        with contextlib.suppress(CommandFailed):
            if orders := self._orders(reports):
                self._begin(librados.command("tell-monitors", list(map(json.dumps, orders))))

    def _orders(self, reports: rules.Reports) -> list[dict[str, object]]:
        data = rules.data_groups(reports)
        now = {group.number: group.up for group in data}
        sizes = self._sizes(reports, {osd for osds in now.values() for osd in osds})
        self._before = self._before or now
        if (wanted := placement.pools(len(sizes)))[librados.DATA_POOL] > len(now):
            log.info("splitting the placement groups, for %d nodes", len(sizes))
            return _splitting(wanted)
        if moves := placement.moves(now, self._before, sizes):
            log.info("moving %d placement groups, so that each node has its share", len(moves))
        self._before = {**now, **moves}  # or the next look would take these moves for Ceph's, and undo them
        return [
            {"prefix": "osd pg-upmap", "pgid": f"{data[0].pool}.{group:x}", "id": osds}
            for group, osds in moves.items()
        ]

    def _sizes(self, reports: rules.Reports, holding: set[int]) -> dict[int, int]:
        """Of the OSDs that may hold copies. One that holds none may be new, or taken out by an operator."""
        sizes = {
            number(n): each.disk_bytes for n, each in reports.items() if each.osd_epoch and each.disk_bytes
        }
        if sizes.keys() == holding:
            return sizes
        if (epoch := max(report.osd_epoch for report in reports.values())) != self._listed_at:
            listed = json.loads(self._ceph.output_of(["ceph", "osd", "dump", "--format=json"], SETTLE_S))
            self._listed_at, self._counted_in = epoch, {each["osd"] for each in listed["osds"] if each["in"]}
        return {osd: size for osd, size in sizes.items() if osd in holding or osd in self._counted_in}


def _splitting(wanted: dict[str, int]) -> list[dict[str, object]]:
    """Only the index's groups are drawn anew. For the objects, that would move half of them at once."""
    steps = (librados.INDEX_POOL, "pg"), (librados.INDEX_POOL, "pgp"), (librados.DATA_POOL, "pg")
    return [
        {"prefix": "osd pool set", "pool": pool, "var": f"{what}_num_actual", "val": str(wanted[pool])}
        for pool, what in steps
    ]


def _setting_refilling(allowed: bool) -> list[str]:
    return ["ceph", "osd", "unset" if allowed else "set", "noout"]


def _setting_quota(config: Config, size: int) -> list[str]:
    return ["radosgw-admin", "quota", "set", f"--bucket={config.bucket}", f"--max-size={size}"]


def _policy(bucket: str) -> dict[str, object]:
    allowed = {
        "Effect": "Allow",
        "Principal": {"AWS": f"arn:aws:iam:::user/{USER}"},
        "Action": [
            "s3:GetObject",
            "s3:PutObject",
            "s3:DeleteObject",
            "s3:ListBucket",
            "s3:GetBucketVersioning",
        ],
        "Resource": [bucket, f"{bucket}/*"],
    }
    deny = {"Effect": "Deny", "Principal": "*", "Resource": f"{bucket}/*"}
    denied = [
        deny | {"Action": "s3:PutObject", "Condition": {"StringLike": {f"s3:x-amz-{header}": "?*"}}}
        for header in (*_UNSIGNED, *_UNSIGNED_GRANTS)
    ]
    return {"Version": "2012-10-17", "Statement": [allowed, deny | {"Action": "s3:PutObjectAcl"}, *denied]}


def _owner_keys(config: Config) -> tuple[str, str]:
    return secret(config, "owner's access key").hex()[:20], secret(config, "owner's secret key").hex()[:40]


def _put(config: Config, node: Node, path: str, body: str) -> None:
    """obstore has no calls for buckets. This is S3's signature version 2."""
    (access, key), date = _owner_keys(config), email.utils.formatdate(usegmt=True)
    signature = base64.b64encode(hmac.digest(key.encode(), f"PUT\n\n\n{date}\n/{path}".encode(), "sha1"))
    httpx.put(
        f"{config.store_urls[config.nodes_of('store').index(node)]}/{path}",
        headers={"Date": date, "Authorization": f"AWS {access}:{signature.decode()}"},
        content=body,
        verify=ssl.create_default_context(cadata=tls.for_store(config).authority),
        timeout=60,
        trust_env=False,
    ).raise_for_status()
