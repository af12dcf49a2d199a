"""A primary whose disk is so slow that no request meets its deadline stays for ever, beside two sound standbys.

Usage: primary_with_slow_syncs_stays.py [SECONDS_PER_SYNC]     4 by default; 0 is one control, and 20 (it gives way) another

Expected: a primary that cannot commit gives way to a standby that can.
Seen: no request is answered for as long as the fault lasts. Each of the supervisor's own commits clears the trouble.
"""

import itertools
import subprocess
import sys
import time

from ledger_rig import ROOT, Cluster, main, within

import kinmul

SYNC_S = float((sys.argv[1:] or [4])[0])
SLOW_DISK = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <unistd.h>
#include <sys/syscall.h>
static void wait(void) { char *flag = getenv("SLOW_IF"); if (flag && !access(flag, F_OK)) usleep(%d); }
int fsync(int file) { wait(); return syscall(SYS_fsync, file); }
int fdatasync(int file) { wait(); return syscall(SYS_fdatasync, file); }
"""


def script():
    (ROOT / "slow.c").write_text(SLOW_DISK % (SYNC_S * 1e6))
    subprocess.run(["cc", "-w", "-shared", "-fPIC", "-o", ROOT / "slow.so", ROOT / "slow.c"], check=True)
    cluster = Cluster(workers=1)
    for node in cluster.ledgers:
        node.env = {"LD_PRELOAD": str(ROOT / "slow.so"), "SLOW_IF": str(ROOT / f"{node.name}.slow")}
    cluster.start()
    primary, *standbys = cluster.roles()
    admin, numbers = cluster.connect(timeout=15), itertools.count()

    def add_user():
        try:
            return admin.add_user(f"user{next(numbers)}")
        except kinmul.Refused:
            return False

    add_user()
    (ROOT / f"{primary.name}.slow").touch()
    began = time.monotonic()
    served = within(55, add_user)
    waited, replaced = time.monotonic() - began, any(node.is_primary() for node in standbys)
    reads = served or within(1, admin.users)
    return bool(served), (
        f"each sync of the primary takes {SYNC_S:g} s: {'a' if served else 'no'} write was confirmed in "
        f"{waited:.0f} s; a read is answered: {bool(reads)}; a standby took over: {replaced}"
    )


main(script)
