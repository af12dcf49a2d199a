"""Two primaries take the same timeline number, and confirmed commits are lost although no disk is.

Usage: same_timeline_twice.py [twice|control]

Each of three machines has a ledger and an etcd node, as in docs/operating.md.

1. The primary's machine, P, is paused. A is promoted, but B cannot call A's PostgreSQL and never hears of it.
2. A writes some log that nobody confirms, and its machine dies. P resumes, and P or B is promoted, to the same number.
3. Twenty users are confirmed. A is started again on its own disk (in `control`, on an empty one).
4. The primary is killed and started again.

Expected: all twenty users are there.
Seen: A's log is longer on what looks like the same timeline, so A passes for caught up (ledger/positions.py:
progress) and is then chosen (ops/postgres_ha/promotion.py: choose). The users are gone.
"""

import sys
import time

from ledger_rig import Cluster, main, until, within

from kinmul.config import load
from kinmul.ledger import connect

CASE = (sys.argv[1:] or ["twice"])[0]


def write_unconfirmed_log(cluster, node):
    """As much as the labels of one upload, whose completion waits in vain for a standby."""
    config = load(cluster.config)
    own = tuple(each for each in config.nodes if each.name == node.name)
    with connect.with_deadline(connect.dsn_of(config, own), 30) as link:
        link.execute("SET synchronous_commit = local")
        link.execute("SELECT pg_logical_emit_message(true, 'x', repeat('x', 3000000))")


def timeline(node):
    return max((int(file.stem, 16) for file in node.dir.glob("data/pg_wal/*.history")), default=1)


def script():
    cluster = Cluster().start()
    etcd = dict(zip(cluster.ledgers, cluster.role("etcd"), strict=True))
    p, a, b = cluster.roles()
    cluster.drop(b, p)  # so that A is ahead, and is the one to be promoted
    cluster.refuse(b, a.ports[0])
    cluster.admin.add_user("first")

    p.pause()
    etcd[p].pause()
    until("A's promotion", a.is_primary, 45)
    time.sleep(2)
    write_unconfirmed_log(cluster, a)
    a.kill()
    etcd[a].kill()
    time.sleep(15)
    cluster.heal()
    etcd[p].thaw()
    p.thaw()
    time.sleep(5)
    if not within(60, cluster.users):  # it may rightly wait for A
        print("the service waits for A")
        a.start()
        etcd[a].start()
    primary, *_ = cluster.roles()
    print(f"{a.name} took timeline {timeline(a)}, and then {primary.name} took timeline {timeline(primary)}")
    confirmed = {f"user{n}" for n in range(20)}
    for name in confirmed:
        cluster.admin.add_user(name)

    if not a.alive():
        if CASE == "control":
            a.empty()
        a.start()
        etcd[a].start()
    until(
        "all three to say that they have caught up", lambda: all(node.ready() for node in cluster.ledgers), 90
    )
    primary.kill()
    primary.start()
    users = until("an answer", cluster.users, 90)
    return confirmed <= users, (
        f"{CASE}: no disk was old; {cluster.roles()[0].name} is the primary, and "
        f"{len(confirmed - users)} of 20 confirmed users are gone"
    )


main(script)
