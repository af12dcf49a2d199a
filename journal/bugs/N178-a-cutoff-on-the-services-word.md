# N178: A result's cutoff is taken on the service's word

Status: fixed. Found by a testing model.

**How it showed.** A proxy flipped one bit of a request, and 0.05 became 0.45. `grm --sparse 0.05` exited 0 with 30 of its 85 entries. `verify` agreed unless it was given `--min 0.05`.

**Cause.** Nothing compared the result with the request.

**Fix.** The client that submitted a job compares the manifest's kind and cutoff with its own request, and raises `Corrupt` if they differ. docs/grm.md now says what `verify` takes from the provenance.

**Cost.** None. A job that is fetched later by its ID has no request to be compared with; `verify --min` covers that.

**Test.** `test_a_result_with_another_cutoff_than_was_asked_for_is_refused` in `tests/client/test_changed_answers.py`.
