# N2062: A coordinator of 0.2.0 gives a client of 0.3.0 its wrong results

Status: fixed. Found by a testing model.

**How it showed.** If the clients were upgraded first, a haploid cohort's matrix had a diagonal of 2.018 in place of 1.009, and PC-Relate used the earlier search. Nothing said so.

**Cause.** The service refused earlier clients, but the client did not refuse an earlier service.

**Fix.** The client refuses a job whose report has no title, which every coordinator since 0.3.0 gives. That takes no further request. The report's `version` could not serve, since today's coordinator rightly names 0.2.0 for a result that it reuses. Stored results can still be fetched from an earlier service.

**Test.** `tests/client/test_earlier_service.py`.
