# R2620: Small downloads can throttle a large one, long after they have ended

Status: fixed. Found by a run on 96 machines.

**How it showed.** A table of 14.4 GB was read in 47 s, where it had taken 18. For 40 s the client had exactly two or three requests under way, each of which took 0.06 s. Its link and its disk were mostly idle. The table was right.
Another user was saving one table of 2,000 x 2,000 a second through the same coordinator. A rack with the first ledger had been lost just before ([the run](../where-the-time-goes.md#a-rack-is-lost-669-s)).

**Cause.** `Readers.streams_for` divides a coordinator's streams, 48 here, equally among all downloads that have asked in the last 6 s. A table of over 16 tiles counts, and the small ones had 64.
So about six downloads that had each lasted a quarter of a second held their shares, which leaves 8 streams for the large one.
A bundle counted as three tiles, so that gave 2 requests. A testing model found this last step, and repeated it on one machine. Our guess that the coordinator believed in an upload was wrong.

**Fix.** The shares are gone. A gateway counts the reads that are under way at the store, and gives each free place to the user who holds the fewest ([one download](../one-download.md)).

**Test.** `tests/gateway/test_store_turns.py`.
