# N99: A ledger primary whose syncs take nearly 2 s stops writes, and stays

Status: open. Found by a tester.

**How it showed.** With syncs of 1.8 s no write was confirmed in 75 s, and no standby took over. With 4 s one does.

**Cause.** N68's limit reckons with two syncs in a call's 5 s, and there can be four.

**Fix.** The limit should be halved. It was found too late to be tested with the whole suite.

**Test.** `tests/cases/primary_with_slow_syncs_stays.py`, which is expected to fail.

**For users.** A very slow disk under the ledger's primary can stop all changes. Stop that node, and a standby takes over.
