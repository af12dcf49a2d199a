# N57: A request that waited at a paused coordinator undoes later changes

Status: fixed. Found by a testing model.

**How it showed.** A share got no answer, and its owner took it back to be safe. The paused coordinator then woke and served the share. The same befell group members and tokens. A refused `erase_user` erased the user once their token had been revoked.

**Cause.** A key voided only the copies of a request that had been served. Nothing ordered a request that never was against later ones, and an erasure had no key.

**Fix.** The client gets each key from the ledger (`POST /v1/keys`), and these bear rising numbers. A change is refused once the same sender has made one with a higher number to the same share, group, user or worker. All administrators count as one sender. At first anybody could overtake anybody, and a second testing model showed that a user could so keep their own token from being revoked. A client that still waits asks again. An erasure has a key, and counts as a change to its user.

**Cost.** Migration 120, and one more request for each such change. This client needs a service of this version for them. A caller over HTTP who makes up keys has only the earlier protection.

**Test.** `test_a_change_that_was_given_up_undoes_none_that_followed_it` and the three tests after it, in `tests/client/test_failures.py`.
