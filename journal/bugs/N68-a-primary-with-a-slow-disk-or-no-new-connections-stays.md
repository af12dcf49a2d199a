# N68: A primary with a very slow disk, or that takes no new connections, is never replaced

Status: fixed. Found by a testing model.

**How it showed.** By reading the fix of [H4](H4-a-sick-ledger-primary-is-never-replaced.md). With syncs of 3 to 9 s no request meets its deadline, but each commit cleared the trouble.
And a firewall that drops only new connections, or a paused postmaster, left the heartbeats' old connections working.

**Cause.** The tests asked less of the primary than a request does.

**Fix.** A primary whose every sync takes over 2 s gives way after 15 s to standbys whose syncs all take under 0.5 s. Heartbeats connect anew after five beats, and a primary that does not answer its own supervisor five times in a row counts as unheard.

**Cost.** Each coordinator opens a connection to each ledger node every five seconds.

**Test.** `test_a_primary_that_is_cut_off_from_the_coordinators_gives_way` now also drops only new connections. The slow disk has only the rule's test in `test_succession.py`.

The test of links passed once in this form. A testing model has since slowed a running primary's syncs to 4 s: a standby took over, and a write was confirmed after 25 s. N99 lowered the limit to 1 s. The paused postmaster has not been shown on running nodes.
