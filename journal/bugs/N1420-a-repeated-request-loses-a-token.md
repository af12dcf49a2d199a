# N1420: Behind a proxy that repeats requests, a new token is issued and nobody gets it

Status: fixed. Found by a testing model.

**How it showed.** `add_user` and `replace_token` were refused although they were carried out (P39). After a replacement the user was locked out.

**Cause.** Each copy of the request drew a token of its own, and only the first was stored. The client asked again only if it had sent the copies itself.

**Fix.** All copies bear one `Kinmul-Attempt`, and the token is an HMAC of that and the request under the cluster's secret. So every copy answers with the stored token.
The attempt is stored nowhere, so the ledger and the configuration together still give nobody a token. Asking again would not have helped, since the proxy repeats that request too.

**Test.** `tests/client/test_repeating_proxy.py`.
With the fix undone, both of its tests failed with the refusal.

**Cost.** An administrator who sends the very same request again is shown the token again.
