# Upgrading one node at a time

**The problem.** An upgrade meant stopping everything. Protocols had to match exactly. Reply tags hashed the plan as each worker encoded it again, so one new field made two versions
refuse each other's replies. An old coordinator could not start after a migration, and one that could not read a plan counted that against the job.

| part | chosen | not chosen |
| --- | --- | --- |
| messages | named fields, and unknown ones are ignored | positions with room at the end, where two changes can take the same place |
| reply tags | the digest of the plan's bytes as its owner sent them | the ledger's bytes, which pass through `jsonb` and a repair's changes. Each epoch has one owner, so its bytes are enough |
| protocols | they work together if they differ by at most one, and a change that breaks raises it by two | a range in each `Member`. It says no more, and needs a column |
| plans | `jobs.protocol` is the least that can read one, and claims leave higher ones alone | claiming, failing to decode and giving back. That spins, and misses a field that decodes but changes the meaning |
| migrations | the file's name says from which protocol on coordinators may run on it. Without that it keeps the older out | taking every unknown migration for harmless; or judging by its SQL, which an old version does not have |

The protocol went from 14 to 17, so that no commit before this work counts as adjacent. A coordinator that has workers on both sides of its own protocol uses only the later two,
since the outer ones were never meant to meet. A node that has lost its head does not move to one with another version of Ray, which it could not join. It works on until it is upgraded too.

**The test** (`tests/upgrade/test_without_downtime.py`) makes a next version out of a copy of the source: a higher protocol, one more field in the messages and the plan, and one more column in every table.
Two users upload, multiply and compare without pause, while a worker, a coordinator, the head, the other workers, the store, the ledger and the last coordinator are replaced.
In between, an old coordinator restarts on the new tables. It takes a minute.

**Left.** The next version is made up, so it shows the mechanism and cannot show that a real one keeps the rules in `docs/developing.md`. A change of Ray's version has only a unit test.
An old coordinator cannot describe a job of a kind that it does not know, so new features are for after the upgrade. New certificates still need all nodes restarted.
