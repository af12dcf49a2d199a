# N1312: An earlier client keeps those wrong answers that the service cannot see, until it is upgraded

Status: open. Found by a testing model.

**How it showed.** This was R30. Since N1307, a client of 45c0c932 is refused alignment, `--absent`, lists of samples, `--mind`, appends and PC-Relate. It can still misread a merged VCF (N702), another species (N717) or an uncommon file (N720 to N723),
take PCA's `train` for other samples (N711, N713), leave an earlier version shared, and pass a wrong result in `verify`.

**Cause.** Those uploads and jobs look like its sound ones, and `verify` asks no service.

**What is left to try.** Refuse it every upload and job. Its uploads can be told by their steps, but its jobs only by `Kinmul-Attempt` and httpx's `User-Agent`, which programs that follow docs/http.md send too.
That would also stop every researcher in the middle of an upgrade. Today's client names its version, so a later service can refuse it.

**Test.** `test_a_client_without_a_version_is_refused_a_training_set` in `tests/api/test_earlier_clients.py`.
