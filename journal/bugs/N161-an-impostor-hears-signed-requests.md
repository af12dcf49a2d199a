# N161: Without TLS, whoever takes a stopped node's port hears signed requests

Status: fixed. Found while N19 was fixed.

**How it showed.** A cluster was stopped, and another program listened at its store's port. It heard a signed request, sent that to the store once
the cluster was back, and got the object. It also read the chunks that a gateway wrote. A worker obeyed a repeated request for ever, and an open page
sent its token to whoever listened.

**Cause.** S3's client opens its own connections and has no step at which a challenge could be put, and neither has a browser.

**Fix.** Workers and the bundled store speak TLS in every cluster, except where workers fetch a running job's products, and on loopback the page sends a pass that ends with the coordinator's process.
[The design](../tls-between-all-nodes.md) has the two earlier rounds of patches, what was deleted, and the cost.

**Not covered.** `curl` and other programs give a token to whoever listens at a plain API's port, and a page that is loaded from an impostor is the
impostor's. `--tls` covers both. The ledger is [N1200](N1200-the-bundled-ledger-speaks-no-tls.md).

**Test.** `tests/net/test_stopped_nodes.py`, and `test_nothing_that_the_page_sends_or_keeps_outlasts_its_coordinator` in a browser.
