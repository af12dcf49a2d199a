# TLS between all nodes

**Problem.** `kinmul up` had no TLS, so whoever took a stopped node's port heard chunks and requests that could be repeated (N161).

| option | verdict |
| --- | --- |
| hold the ports while `up` runs (N19) | Kept, since it protects `curl`. It ends with `up`, and Ceph's gateway cannot share a port. |
| the store refuses what was signed before its start | Built, and now deleted. It needed clocks within 0.1 s, a search for kept connections and a second's wait at each start. An impostor still read every chunk. |
| a new value in each worker's signatures at each start | Not built. It changes the protocol, and hides nothing. |
| make `--tls` the default | Browsers would warn, users would need `KINMUL_CA`, and the ledger would need another PostgreSQL, which cannot read existing folders. |
| each node issues its certificate from a key that the nodes already share | Chosen. Ray and the calls to workers did so before. No file changes, so old folders get it by starting. |

The store's authority comes from its S3 key. So a worker could pose as the store, but with that key it can read and change all of it anyway. With `--tls` it cannot.

This removed the workers' port that spoke both protocols, the store's `port.py` with its boot clock, Ceph's plain mode and its check of who listens.
The challenges of the API and the gateways stay, since those ports stay plain on loopback.

**The page.** A browser cannot put a challenge on a connection. We first thought of keeping the token in the tab, and signing each coordinator's run with it, so that the
page would outlive a restart. But `up` moves a coordinator whose port is taken, and the impostor could then have the page sign the new run. A reload
would also hand it the token. So the page encrypts the token for one run when the user signs in, and forgets it. Our first pass was only a hash, which anybody with a backup could make (N1203). The price is to sign in again after a restart, and
that a plain proxy on loopback must lead a page to one coordinator only.

**The ledger** still relies on SCRAM alone ([N1200](bugs/N1200-the-bundled-ledger-speaks-no-tls.md)).

**Cost.** See [what the fixes cost](what-the-fixes-cost.md).
