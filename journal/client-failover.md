# The client races servers instead of timing them out

*The racing stays, but its limits are now those of [the one retry policy](one-retry-policy.md).*

**The problem.** A frozen coordinator or gateway accepts the connection and says nothing, just like one that is confirming
a 3 GB cohort, or one behind a researcher's slow link. Any single timeout is wrong for one of them. The faults we must
survive are mostly pauses, so this is the common case.

**Options.** Only the last was built; the others fell on paper.

- *Short timeouts, then the next server.* A slow call is cut off on every server in turn and never finishes.
- *Long timeouts.* Each pause costs each client the whole timeout, which goes straight into the p99.
- *Probe `/healthz` beside a slow call.* It tells frozen from slow, but not for a gateway whose disk hangs behind a live
  front, and an operator's own S3 has no such route.
- *Hedging.* A late request goes to the next server as well, the first stays open, and the first answer wins. A server that
  was late is asked last from then on. Late is 1.5 s beyond the call's own expected work, and for chunks four times the
  median of the last 16, so that a slow link does not send everything twice. Long polls are kept to 2 s for the same reason.

**Measured** on one machine with a load average near 300, two coordinators, 20 calls after each freeze:

| | first call | median of the rest | worst of the rest |
| --- | --- | --- | --- |
| healthy | 0.010 s | 4 ms | 10 ms |
| the coordinator in use is frozen (three times) | 1.51 to 1.52 s | 4 to 7 ms | 16 ms |

With the only ledger frozen for 60 s, a `multiply` begun at that moment returned the exact table after 60.8 s; with the only
store frozen, after 62.6 s. Neither left a second job or cohort.

**The price: every request may arrive twice, and late.** We first thought that idempotent requests were enough. They are not,
because a thawed coordinator serves what it was sent after the client has moved on.

- Submissions and uploads carry a key, and a deleted job's key stays spent.
- Sharing is idempotent, yet a late copy of it undid a later unsharing. Changes to a cohort now name its revision.
- A delete that is answered not-found after a lost try counts as done, once a look confirms that the thing is gone.
- Adding a user whose token was lost on the way replaces the token, but only if the user was not there before.
- An administrator's replacing or revoking of a token, and draining or releasing of a worker, were at first left without either, and a
  late copy could undo the opposite order given in between. Each now carries a key, which the ledger honours once.

**One distinction mattered.** Only some gateways hold a given chunk, so "not here" is an everyday answer. Held against a gateway, it
would rank the healthy ones behind a frozen one whose failure is older. So a refusal moves on without blame, and a chunk is
reported as corrupt only when every gateway has refused it.
