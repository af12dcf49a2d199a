# Who may check a tile

This replaces "who checks what" and "naming the culprit" in [The check](the-check.md). Any later scheduler must keep the rule.

**The problem.** Only a tile's decoder was barred from checking it, and any other worker could audit it. A machine that
misreads an input reads it in the same wrong way for its reply and for its check, so it passed its own reply. As an auditor
it found sound replies wrong. With one such worker of four, 5 of 32 small tables were wrong and a sound worker was quarantined.
Our drills and our simulator had only faults that spoil one step each, so neither could show it.

## The rule

Assume that one machine, with all its workers, may be wrong in anything that it computes.

1. The *suspects* of a check are the machines whose replies were used and the machine that decoded. An audit's suspects are
   those and the machine that failed the tile.
2. A verdict stands if it comes from one machine that is not a suspect, or if two different machines give the same one.
   One failed check is enough to start an audit. Only an audit's verdict that stands puts anyone in quarantine.
3. Ask a machine that is not a suspect, and recruit one from the pool if the job has none. Ask suspects only when the pool has
   no other, or when the others are down, late or have failed at this tile. Without that, one hung checker would stop a job.
4. Verdicts belong to one attempt at a tile. An audit accepts nothing: the tile is decoded and checked afresh.
5. If the pool has one machine, each worker process stands for a machine. A machine that is registered but down or quarantined
   still counts, or a faulty machine would check itself whenever the other one paused. `kinmul workers forget` removes it.

**Why it is enough.** If a checker that is not a suspect is the faulty machine, then sound machines made the tile and it is right.
Otherwise the check is sound. A failed check proves that the faulty machine is among the audit's suspects, so any other auditor is
sound. Of two machines that agree, one is sound. `scheduling/verdicts.py` is this rule and nothing else.

| relative | why it is safe |
| --- | --- |
| A second attempt gives the same hash from other replies | The argument needs only the present attempt: if its makers are sound, bytes with that hash are right |
| A reduced tile (kinship) | The checker decodes the same replies, tests them against its own reading of the inputs, and must reduce to the same bytes |
| A repair, or a takeover | It is an ordinary run of the scheduler, with no verdict carried over |
| One machine confirms an upload | Readers hash the stored bytes. Too small a norm gives tiles that fail their check, and uncounted missing calls are recounted by every checker; both fail the job |
| Two machines, one misreading | Each blames the other. Nobody is quarantined, and the job waits for a third machine or a restart, and says so |

## Options

| option | |
| --- | --- |
| Bar the suspects, and wait for another machine | Stops every job on a pool where all machines reply, and breaks promise 3 when the one spare pauses. The simulator shows it |
| Always two checkers | Safe, but every tile pays for two checks |
| Two checkers, but one auditor | No wrong table, but the simulator quarantines sound workers |
| **The rule above** | One check where the pool allows it, and two elsewhere |

When exactly one machine has not replied, a replier decodes, so that this machine can check alone.

## What it costs

Repliers were the cheapest checkers, since they hold part of the inputs. These figures are from the model in
`benchmarks/dry_traffic.py` (last in `638f700`; `--jobs 300 --seconds 100`: 600 workers on 150 machines, 1 Gbit/s links), not from a real pool.

| | before | after |
| --- | --- | --- |
| inputs fetched for checks | 50 GB | 96 GB |
| all bytes moved | 302 GB | 332 GB |
| small jobs, p50 and p99 | 0.24 s, 1.70 s | 0.24 s, 1.88 s |
| medium jobs | 1.16 s, 2.23 s | 1.73 s, 5.77 s |
| large jobs | 2.97 s, 15.8 s | 3.98 s, 19.8 s |

A checker starts to fetch its inputs only once the tile is decoded, and the planner does not price that. Choosing checkers when a
stripe opens should win some of it back; we have not tried.

## What it does not cover

- Two faulty machines.
- A wrong tag or checksum used to be believed on one machine's word. It now fails the check and goes to an audit, and decoders on two machines must
  report one (the drill `mishear`). With only two machines that dispute waits for a third, like any other.
- A fault that comes and goes: if a worker loses a wrong reply and makes it again rightly before the audit, the decoder is blamed.

**Tests.** The drill `misread` (`tests/worker/test_misreading.py`), small pools (`tests/scheduling/test_checkers.py`), a misreading
machine in the simulator, and seven sabotages in `tests/test_safeguards.py`.
