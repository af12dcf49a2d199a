# N310: Behind PgBouncer, jobs are accepted with `synchronous_commit = off`

Status: fixed. Found by a reviewing model.

**How it showed.** With PgBouncer in transaction mode, jobs were committed without a sync, on a server that had it on.

**Cause.** kinmul took a connection for a session. The store node turned syncing off for its own session, and the pooler gave that session to a coordinator. The same mistake had four more forms:

- The isolation level, the date style and the planner's settings reached only the session that answered first.
- A restarted ledger was compared with the store only on a *new* connection, and a pooler's connection outlives the server. So an old disk answered for up to a second,
  and the barrier that confirms a call could go to another server than the call.
- `LISTEN` stayed in a session that others were given, and no notification arrived.
- A restore left a prepared statement behind.

**Fix.** `ledger/session.py` puts a preamble into the message of every transaction. It sets all that kinmul needs with `SET LOCAL`, also `synchronous_commit = on`, since another program may have left it off.
It then fails like a lost connection unless the server and the database are those that the connection first met. Nothing is prepared. A pooler is recognised by the process number that it makes up,
and behind one the ends of jobs are polled twenty times a second. Advisory locks already ended with their transactions.

Refusing poolers would have been shorter, but some hosted databases offer nothing else. Using the preamble only where a pooler is recognised would have made durability hang on that guess.

**What failed.** psycopg reads times by the *session's* date style, which the server reports after the transaction has ended. So these connections have a loader of their own.

**Cost.** No round trip. An empty call on loopback takes 0.32 ms instead of 0.20 (medians of 4,000 on a busy machine), about half of the rise for the settings and half for the check of the server. The ledger gains an index on `ended_at`.

**Test.** `tests/ledger/test_connections.py`, with Debian's PgBouncer. Its test of a restarted server failed once: the call was refused, but for the deadline, after a stall of 2 s. The cause is unknown, and some forty repeats have not shown it again.
