# N290: Ceph gives up several store nodes while nobody checks the room

Status: fixed. Found by a testing model, by the code (lead 11 of R10).

**How it showed.** Five nodes held more than three can. The leading node's supervisor was held up, and two other nodes were killed. Ceph gave both up, and so began to fill the remaining three.

**Cause.** The test of the room is sound for any number of absent nodes, since it lets every missing copy land on every OSD. But giving up was allowed by default, and forbidden only after a supervisor had seen the loss.
That one can be busy for ten minutes with an erasure. Since N265, Ceph has no limit of its own on how many nodes it gives up.

**Fix.** With four nodes or more, Ceph's flag `noout` is always set. The leading node lifts it only once an OSD has been away for `store.repair_after_s`, the copies fit, and no disk [in doubt](N281-a-recent-copy-of-a-store-disk-is-trusted.md) would be their source.
`kinmul doctor` now names the lack of room also while some placement groups do not serve.

**Cost.** If another node comes to lead meanwhile, the period begins again.

**Test.** `test_no_node_is_given_up_while_nobody_has_looked_at_the_room` in `tests/store/test_catching_up.py`. Without the fix, three of five OSDs were left in.
