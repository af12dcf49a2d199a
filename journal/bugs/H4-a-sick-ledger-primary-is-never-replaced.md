# H4: A sick ledger primary is never replaced

Status: fixed. Found by a reviewing model.

**How it showed.** A primary with a full or hung disk, or cut off from its standbys or only from the coordinators, confirmed nothing for as long as the fault lasted, beside two sound standbys.

**Cause.** Its lease proved only that its supervisor reached etcd.

**Fix.** The supervisor of the lock's holder commits, syncs a new file, and looks for the coordinators' heartbeats (`ops/postgres_ha/health.py`). While any of that fails, it asks the other nodes through etcd to test their disks and links.
If their fresh reports show for 7 s on end that they could elect one of themselves and do better, it kills its PostgreSQL and Patroni, hands the lock over, and stays out of that election. The thread that decides this never touches the disk.
A plain timeout would depose a sound primary on a starved machine. Here any progress of the standbys clears the trouble, and on such a machine the reports are late too.
The election is the usual one, so giving way is as safe as a crash. A supervisor that meets a full disk now waits for room, where it used to exit.

**Cost.** No write was confirmed for 13 s with a full disk, 18 s with a hung one and 17 s with a cut, once each on a loaded machine. An idle primary now writes a few small records a second, so a primary that crashed will more often have to copy the ledger.
Each coordinator holds one more connection to every ledger node. A primary with under 16 MiB free counts as full. Standbys of an earlier release send no reports, so the primary stays until they are upgraded.

**Test.** In `tests/ops/postgres_ha/`, `test_sick_disks.py` and the first two tests of `test_cut_links.py`. `test_succession.py` has the rule, and a primary that stays although every commit takes seconds.

The test of a full disk was seen to fail without the fix. On a loaded machine the tests of disks passed twice, those of links three times, and that of slow commits three times. They have not been repeated ten times, nor on two busy cores.
