# N1680: A batch of requests on damaged cohorts holds up its user's other requests

Status: fixed. Found by a testing model.

**How it showed.** Before [N1423](N1423-requests-on-a-rotten-cohort-do-not-end.md) was fixed, ten such requests kept their user out for over 30 s. Afterwards they no longer did, but the refusals came slowly. Six workers
had empty caches, and one user asked for counts, filters and matrices of ten rotten cohorts at once. These are single runs on a busy machine:

| requests | the last refusal | her count of a sound cohort | with this fix | no cohort is damaged |
| --- | --- | --- | --- | --- |
| 10 | 2.4 and 6.6 s | 1.3 and 5.1 s | 2.4 s; 1.5 s | 1.1 s; 0.1 s |
| 150 | 47 s | 21 s | 31 s; 16 s | 5.3 s; 3.1 s |

Each request got its true answer, and another user's count took at most 0.3 s.

**Cause.** A refusal needs a second machine's failure. That attempt was a retry, and a coordinator earns one retry a second for all users. The request held one of its user's two places meanwhile.

**Fix.** Until two machines have failed to read the chunk, up to three further attempts take no token.

**What it leaves.** A refusal still takes about 0.2 s of its user's queue, six times a sound request's time, since the loss is proved afresh for each.

**Test.** The last of `tests/coordinator/test_agreeing.py`, which waited for 45 s without the fix.
