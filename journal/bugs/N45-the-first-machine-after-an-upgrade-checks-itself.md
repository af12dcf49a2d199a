# N45: After an upgrade or a restore, the first machine to start checks itself

Status: fixed. Found by a testing model.

**How it showed.** A pool of two machines was upgraded from fe26d86 in the usual order: the workers were stopped, then the rest. The first machine to start again misread its inputs. The next job was done, with 23,951 of 90,000 entries wrong.

**Cause.** The fix of [W6](W6-the-last-machine-checks-itself.md) filled the table `machines` from the list of workers, which the clean stops had just emptied. A restore left the table empty too.

**Fix.** The migration and a restore each fill the table in their own transaction (`known_machines` in `ledger/members.py`). They take the worker nodes that the configuration lists, as that of `kinmul up` does. That of `kinmul init` lists none, and then they take the workers of the last 20 jobs that were done. A job's record does not name machines, so those workers count as one machine, `earlier-machines`, until each registers again. They are left out if their names show that all were of one node. [N51](N51-a-joined-machine-is-forgotten-in-an-upgrade.md) has since widened this.

**Cost.** A pool that has only one machine after an upgrade or a restore, and lacks some of those workers, runs no job until `kinmul workers forget earlier-machines`. `kinmul doctor` says so. Nothing is known of a machine that the configuration does not list and that had no part in those jobs, so it counts only from its next start, as in a new cluster.

**Test.** `coordinator/test_last_machine.py` upgrades a cluster whose workers are listed. `ledger/test_known_machines.py` upgrades and restores a ledger whose workers are not. The first file passed 3 of 3 finished runs, and the second its one; there was no time for more.
