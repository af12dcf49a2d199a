# N221: A proxy whose path has `/v1/` does not work, and a web server ends a failover

Status: fixed. Found by a testing model.

**How it showed.** With `KINMUL_URL=http://gateway/api/v1/kinmul`, every call was refused with HTTP 404. With one sound address and one at which a web server answered 404 or 302, most calls were refused. A deeply nested answer to the challenge raised `RecursionError`.

**Cause.** Since N167 the challenge went to the path before the first `/v1/`. N210 knew a web server only by an answer of 200.

**Fix.** The client tells the challenge the root of its URL. A redirect, or a 404 or 405 that is not kinmul's, makes it try its other addresses, and is refused only when none is left. An answer that is nested too deeply counts as another program's.

**Cost.** None.

**Test.** `test_a_proxy_may_put_the_service_under_any_path` and the next test in `tests/ops/test_impostors.py`. Repeated later, these cases passed 7 runs of 7. They have not been repeated on two busy cores.
