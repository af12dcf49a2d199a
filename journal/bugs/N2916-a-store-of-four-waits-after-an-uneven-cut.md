# N2916: A store of four waits for its dead machine if another lost power some seconds before the rest

Status: open. Found by a testing model.

**How it showed.** One store machine lost power 8 s before the others, and a different one never returned. The three that did were on their own disks, and nothing had been written meanwhile. The store waited without end. Nothing is lost,
and starting the dead node on an empty folder ends the wait.

**Cause.** [The rule](../a-store-without-one-node.md) asks that nobody but the dead node was away. Otherwise a write may be only on the dead node and on one disk, and nothing shows that this disk is not an old copy.

**What a fix needs.** Nothing has been built. Call the dead node X and the early one A.

- If every node but X and A has the ledger's last stamp, none of those is old, and each group has one of them. So the OSDs may go on. That needs stamps on all nodes, where today only the monitors' nodes have them.
- That is enough unless both A and X have monitors, which is half of the cases in a store of four. The third monitor, B, must then be known to have every decision.
- B's stamp does not show that. Its supervisor takes stamps while its daemons are cut off, and A may have come back meanwhile, decided with X, and then returned on a copy from its absence.
- So each monitor's node should answer a stamp with its monitor's epoch. If two have answered, the ledger records the higher one, and B may go on if it has reached that.

**What the model says.** The first rule was tried in a scratch copy of the model, with today's stamps: go on if two monitors' nodes both testify and have the last stamp. In all histories of six events it loses nothing,
and it frees 6 of the 12 choices of A and X, where today's rule frees none. The others need the monitors' epochs, which were not modelled.

But today's stamps cannot carry that rule. A node fetches the last stamp as soon as its monitor votes, which is before its OSD has been compared with the others. If the model lets a stamp be fetched after the cut, it finds a lost write.
So a stamp must first be made to wait for the OSD, or the OSD needs a stamp of its own. Half a fix of a wait did not seem worth that risk of a loss.

**Test.** The expected failure in `tests/store/test_every_cut.py`, whose model should judge any new rule first.
