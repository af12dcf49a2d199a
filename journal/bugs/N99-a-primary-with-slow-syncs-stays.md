# N99: A ledger primary whose syncs take nearly 2 s stops writes, and stays

Status: fixed. Found by a testing model.

**How it showed.** With syncs of 1.8 s no write was confirmed in 75 s, and no standby took over. With 4 s one did.

**Cause.** N68's limit reckoned with two syncs in a call's 5 s, and there can be four.

**Fix.** The limit is 1 s. The standbys must still sync in under 0.5 s for 15 s on end, so a primary on a machine that is slow for all stays. A slow disk no longer hides that no coordinator reaches the primary.

**Cost.** A primary whose syncs take between 1 and 2 s is now replaced, with the usual pause.

**Test.** `test_a_disk_is_slow_once_four_syncs_fill_a_calls_deadline` in `tests/ops/postgres_ha/test_succession.py` has only the rule. On running nodes, once each and on a very busy machine: with syncs of 0.9 s the primary stayed, and adding a user took 11 to 13 s.
With 1.3 s on all three it stayed. With 1.3 s on the primary alone, a standby took over and a write was confirmed after 40 s. In another run, which went on from all three being slow, none had taken over after about 35 s, when that run ended; why was not traced.
A testing model later suspected that writes can also stall just under the limit, with syncs of 0.9 to 0.95 s, but did not confirm it.
