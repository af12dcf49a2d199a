# N131: On loopback, a Ray node is forgotten when its workers move to another

Status: open. Found by a tester.

**How it showed.** Under `up --ray` on one host, two Ray nodes stood for two machines, and one ran the drill `misread`. The sound one was killed. The next job was done with 2,775 wrong entries, in one run, without any restart of `up`.

**Cause.** This is from reading the code. Those nodes share one host's folders, so the lost node's workers start again on the other under the same names. The ledger keeps one machine for each name, and so then knows only one, which may check its own work. Beyond loopback a name belongs to its machine, and does not move.

**Fix.** None has been tried. The ledger would have to remember which nodes have run side by side, since it cannot otherwise tell this from a node that has restarted under a new ID ([N129](N129-up-forgets-a-ray-node-that-is-only-down.md)).

**Test.** `tests/cases/moved_workers_make_a_machine_forgotten.py` shows the ledger's part.

**For users.** With `kinmul up --ray`, several Ray nodes on one host are still one machine. Once only one of them is left, its processes check each other, and a fault that they share can give a wrong table.
