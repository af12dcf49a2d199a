# N230: A worker that is renamed leaves its quarantine behind

Status: fixed. Found by a testing model.

**How it showed.** It was a lead of [R9](R9-leads-in-the-latest-fixes.md). On a cluster of three nodes, `worker-001` was marked as quarantined in the ledger. After `kinmul up --workers 6`, that node's two workers were both live (P19).

**Cause.** A node's first worker has the node's name while it is the only one, and else that name with `-0`. The quarantine is kept by name.

**Fix.** A worker that registers takes over the quarantine of its other name on the same machine, unless a worker is running under that one. The same case now keeps one worker quarantined, from three workers to six and back.

**Cost.** None. A node's further workers begin without a quarantine, like all new ones, and another machine checks their work.

**Test.** `test_a_quarantine_follows_a_worker_that_is_renamed_with_its_nodes_count` in `tests/ledger/test_known_machines.py`.
