"""One change on an old replicated ledger, made while the store is late, has its right disks overwritten (N63 undoes N64).

After a power cut the three ledger machines start from old snapshots, and the store starts last. After 20 s the old ledger
is used, and somebody adds a user. Then the store is back, and the service says "Put the ledger's newest disk back".
Expected (P8, N64): a right disk that is put back is not overwritten.
What happens: the old primary has issued a number by the clock, so the right disk no longer seems to hold more.
Control (argument `control`): nobody changes anything while the store is away.
"""

import subprocess
import sys
import time

import httpx
from ledger_rig import ROOT, Cluster, main, until, within


def script():
    c = Cluster(workers=1)
    c.nodes = [n for n in c.nodes if n.role not in ("head", "worker")]
    c.start()
    [store] = c.role("store")
    until("the store", store.ready)

    def swap(n):
        other = ROOT / f"{n.name}.other"
        n.disk.rename(ROOT / "x")
        other.rename(n.disk)
        (ROOT / "x").rename(other)

    def holds(n):
        return not subprocess.run(["grep", "-rqa", "bob-confirmed", n.dir / "data"]).returncode

    def said():
        try:
            return httpx.get(
                c.url + "/v1/users",
                headers={"authorization": f"Bearer {c.token}"},
                timeout=20,
                trust_env=False,
            ).text
        except httpx.HTTPError:
            return ""

    c.admin.add_user("ann")
    for n in c.ledgers:
        n.pause()
    for n in c.ledgers:
        subprocess.run(["cp", "-a", n.disk, ROOT / f"{n.name}.other"], check=True)
    for n in c.ledgers:
        n.thaw()
    c.admin.add_user("bob-confirmed")
    time.sleep(2)
    for n in c.nodes:
        n.pause()
    for n in c.nodes:
        n.kill()
    assert all(map(holds, c.ledgers))
    for n in c.ledgers:
        swap(n)
    for n in c.nodes:
        if n is not store:
            n.start()
    print("the old ledger answers:", until("the old ledger to be used", c.users, 90))
    if "control" not in sys.argv:
        c.admin.add_user("cy")
    _primary, right, _ = c.roles()
    store.start()
    print(until("the alarm", lambda: "gone back" in (text := said()) and text, 60))

    def log():
        return right.said() + "".join(f.read_text() for f in right.dir.glob("logs/*.jsonl"))

    right.kill()
    swap(right)
    assert holds(right)
    before = log()
    right.start()

    def logged(words):
        return log().count(words) > before.count(words)

    until("a decision", lambda: logged("copied the data from") or logged("is not overwritten"), 60)
    within(12, lambda: logged("copied the data from"))
    return (
        holds(right),
        f"{right.name}'s right disk still has the confirmed user: {holds(right)}; it refused the copy: {logged('is not overwritten')}",
    )


main(script)
