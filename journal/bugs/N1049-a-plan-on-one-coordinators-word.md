# N1049: A result's plan, `/pairs` and `/text` rest on one coordinator's word

Status: fixed. Found by a reviewing model.

**How it showed.** A proxy in place of a coordinator's memory changed the minimum in a manifest's plan, or added `new_from`. The client saved that as the provenance.

**Cause.** The plan came with its hash, and nobody compared them.

**Fix.** The client does, and holds the manifest's method and minimum against the plan.

**What has no fix.** `/pairs` and `/text` are for callers who compute nothing, such as `curl`. Their bytes pass through one machine last, which could also spoil any hash that it sends. Only the caller can check, by the tiles or by `kinmul verify`. The same holds for the provenance's prose, and for a bit that flips in the ledger's primary before anything is hashed or replicated. `verify` holds entries, IDs and hashes against the user's own files.

**Test.** `test_a_manifest_that_a_coordinator_changed_is_fetched_again_or_refused` in `tests/client/test_changed_answers.py`. N1041's test gives `verify` a sound and a changed `/text`.
