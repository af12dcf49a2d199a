# N368: A web server that answers 400, 401 or 403 ends a client's failover

Status: fixed. Found by a testing model (lead 9 of [R10](R10-leads-that-nobody-has-followed.md)).

**How it showed.** `KINMUL_URL` listed a sound coordinator, and an address at which another program answered 400, 401 or 403. A client that asked that one first was refused. Over https, so was one that met a web page or a certificate that it did not trust.

**Cause.** [N221](N221-proxies-paths-and-web-servers.md) listed the answers by which to know another program. Every other answer ended the call.

**Fix.** The rule is turned round. Only an answer in kinmul's own form ends a call. After any other, the client goes on to its other addresses, and is refused only once all have answered so.

**Cost.** With one wrong address and one dead one, the error comes after the timeout and not at once. It names both.

**Test.** `test_a_web_server_among_the_addresses_is_passed_by` and `test_so_is_one_behind_tls` in `tests/ops/test_impostors.py`.
