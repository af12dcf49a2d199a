# R9: Leads in the latest fixes

Status: settled. Found by a testing model.

**What is known.** The last was seen once, and the others came from reading the code. Each has since been shown, and has an entry of its own.

1. While a coordinator says that the ledger has gone back, nobody looks at the store. So `accept-loss` could give up an old store's loss while it names only the ledger's (N102). That was shown, and is fixed as [N190](N190-accept-loss-gives-up-a-loss-that-it-does-not-name.md).
2. With two right ledger disks and an old one, `accept-loss` may pick the old one (N96). That was shown, with a loss beside one right disk, and is fixed as [N192](N192-accept-loss-chooses-an-old-ledger-disk-beside-a-right-one.md). One gap in N96 remained: a right disk whose only further changes were confirmed while the store was away was copied over, if no coordinator that remembered them had reached the old primary. That was shown too, and is fixed as [N260](N260-a-disk-with-changes-made-without-the-store-is-overwritten.md).
3. Changing `up --workers` renames workers, which ended a quarantine. That is shown and fixed as [N230](N230-a-renamed-worker-leaves-its-quarantine.md).
4. Where tables last over an hour, later jobs can pass a large one that waits for room without end (N95). This was shown: see [N204](N204-a-large-job-is-passed-for-room-without-end.md).
5. A paused checker can report a stale "coming", which discards a sound product (N123). During an upload, one slow holder can take all four of the readers' archive streams (N143). Both were shown, and are fixed as [N201](N201-a-stale-coming-discards-a-product.md) and [N202](N202-one-slow-holder-takes-the-readers-streams.md).
6. A backup that begins during a failover of the ledger fails at once. It also says of a tile on which Ceph is silent that reading it will compute it again (N181). Both are fixed as [N191](N191-a-backup-fails-at-once-during-a-failover.md).
7. The web page's list of pairs, and a manifest's sample IDs, rested on one coordinator's word. That was shown, and is fixed: see [N214](N214-labels-on-one-coordinators-word.md).
8. Of 4,800 simultaneous TLS reads without retries, 810 failed at the single store, and none did before N17. That was shown again, and is fixed as [N195](N195-a-burst-of-tls-connections-is-taken-for-strangers.md).

**Fix.** See the entries that are named above.
