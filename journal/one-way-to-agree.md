# One way for two machines to agree

**The problem.** Three kinds of work have no Freivalds' test, and each had its own loop.

| before | a dispute | a paused worker | the two answers |
| --- | --- | --- | --- |
| confirming an upload's chunk | other machines, then two fresh counts | a backup from a bucket of two, or else until it was down | one after the other |
| counting and deriving | other machines, then their other workers | the same | one after the other, each after shuffling and sorting the whole pool |
| finding large entries | gave up | a backup after 0.5 s or more | at once |

**Now** `scheduling/verdicts.py` says when answers agree, as it does for tiles, and `pool/agreement.py` does all the asking. A dispute goes to other machines, then to other workers of the same machines, and last to each worker once more.
Workers that are [unwell](one-health-model.md) are asked last. One that falls silent is passed at the next look, 0.1 s apart, without a token. Two machines count at the same time, so a count is one round of calls and not two.

Only what to do *without* agreement is the caller's, since it rests on what a wrong answer would cost. An upload goes on with one machine's count, which no check relies on. A reader downloads the tile. A count or a derived chunk fails.

**Not chosen**

- *Passing every silent worker.* Passing cancels the call and costs no token, so on a pool that is merely busy nobody might ever finish. Two are passed for each answer.
- *Two fixed halves of the pool.* With three machines, the half that has only the sick one never answers. Each side leaves out just the other's first machine.
- *The same loop for PCA's leaders.* They run for minutes, report on the way and outlive their owner. They share the rule (`Topology.spans_two`), and keep their own calling.

**Changed on purpose.** On two machines, a worker whose count of a chunk is outvoted by its own neighbour and the other machine is now quarantined, as it already was for a derived chunk.
A dispute about large entries is settled by a third machine, where the reader used to download the tile. The test that waited for that download now waits for the outvoting.
