# N167: Three slips in the fix of N19

Status: fixed. Found by a testing model.

**How it showed.** A request about a user named `v1` was refused for want of a token. By reading, a head replaced Ray's certificate while Ray might be reading it, and the error for a wrong URL that serves a page no longer named `KINMUL_URL`.

**Cause.** The challenge took the last `/v1/` of a path for the API's root. Every start of a driver wrote a new key. The challenge's error took the place of the client's own.

**Fix.** It takes the first, a node writes Ray's files once, and the error names the variable.

**Cost.** Such a URL is still tried until the client's timeout, since a coordinator may come back there.

**Test.** Three tests in `tests/ops/test_impostors.py`, which were run once, and not without the fix.
