# N67: Replacing a token is refused if its answer is lost twice

Status: fixed. Found by a testing model.

**How it showed.** In one run of the replicated history test, an administrator's `replace_token` was refused as `bad-input`, since "a request with this key was served already". A store node had just been wiped.

**Cause.** A token is told only once, so a repeat under the same key is refused. The client then asked with a new key, but only one more time. Why two answers in a row were lost was not traced;
a coordinator answers 503 after it has committed if it cannot write the change's mark to the store.

**Fix.** The client goes on with new keys for twice its timeout, and then raises `Unavailable`.

**Cost.** None.

**Test.** `tests/client/test_lost_tokens.py`.
