# N748: During an upgrade, an earlier client writes a wrong `.grm.N.bin`

Status: fixed. Found by a testing model.

**How it showed.** A client of 9484253 wrote 3,000 beside entries that are means over 2,000 markers.

**Cause.** It does not know that `gcta` now leaves out markers with one allele. Its submission is the same as today's.

**Fix.** The service refuses it the manifest of just those matrices, and names the job to fetch after upgrading. No client sends its version, so it is known by its library and its query. Serving it plink2's matrix was not possible, since the submission cannot be told apart.

**Test.** `test_a_client_without_a_version_saves_no_analysis` in `tests/api/test_earlier_clients.py`. Since N1312, it is refused the manifest of every analysis.
