# N1660: `accept-loss` cancels a job that had only given its room back

Status: fixed. Found by a reviewing model, and shown by a testing model.

**How it showed.** A job with a minimum is running when the ledger's disk is copied. Later it gives its room back and starts again. After `accept-loss` on that copy it is `cancelled`, though nobody had cancelled it (P1). A restore did the same if the job restarted during the backup's last round.

**Cause.** The store's note says that a prefix was deleted, and not why. Every such job was taken for one that its user had ended.

**Fix.** For a job that has started again, the collector also notes that it goes on, or that it has ended. One that went on starts again under a new prefix, since a late DELETE may still reach the old one. A snapshot lists these as `restarted`.

Restarting every unfinished job would have needed no note, but would compute again what a user has deleted.

**Cost.** One query in each pass of the collector that has work, and one more PUT for such a job. If it is cancelled before its new attempt has stored anything, `accept-loss` lets it run, as it does any job whose cancellation left no trace in the store.

**Test.** The last two in `tests/backup/test_going_back.py`, on a real ledger and store, without a coordinator.

**Repeats.** The finder's script passes on a real cluster. The tests passed 3 of 3 runs, one of them on two cores.
