# N179: `table.above` is held against no hash

Status: fixed. Found by a testing model.

**How it showed.** A proxy in place of a coordinator's memory flipped one bit of an answer. `table.above(190)` returned 1274 for an entry of 250.

**Cause.** Two workers agreed on the entries, but one coordinator passed them on unchecked.

**Fix.** Each worker ends its answer with a hash of the entries, the tile's digest, its place and the minimum. The client computes that too, and fetches the tile if it differs.

**Cost.** 32 bytes a tile. `POST /v1/jobs/{id}/above` takes `receipts`, which the client needs of its service. The web page's list of pairs was left for [N214](N214-labels-on-one-coordinators-word.md).

**Test.** `test_large_entries_that_a_coordinator_changed_are_found_again` in `tests/client/test_changed_answers.py`.
