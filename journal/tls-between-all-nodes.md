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

This removed the store's `port.py` with its boot clock, Ceph's plain mode and its check of who listens.
The challenges of the API and the gateways stay, since those ports stay plain on loopback.

**Pieces stay plain** unless the cluster has its own authority. With TLS for them too, the two jobs of 16 x 16 on 300 workers with 44 and 45 frozen took 620 s on 32 cores, the start included, where they had taken 64.
A handshake costs both ends 9 ms in all on the busy machine, and 81 decoders make 256 each. Workers then miss their heartbeats. With no spare left, each one that counts as down
ends every decoding, and other workers begin it again without connections. The first job, with 44 frozen:

| tried | result |
| --- | --- |
| a cancelled request keeps its connection | not done in 80 s, three runs |
| that, and eight handshakes at a time | 62 s once, and twice not done in 80 s |
| the first, and six times the decoders' allowance | not done in 45 s; up to 32 sound workers counted as down |
| all three | not done in 45 s; at most 3 counted as down, but 1,175 decodings were given up |
| pieces without TLS | 11 s. Chosen |

The code of the first three was not kept. Whoever hears a request for a piece can fetch it only while that task's reply is held, so it is of no use after a stop.
A cluster with `--tls` had the storm until [the handshakes left the event loop](bugs/R33-a-wide-code-under-tls.md).

**The page.** A browser cannot put a challenge on a connection. We first thought of keeping the token in the tab, and signing each coordinator's run with it, so that the
page would outlive a restart. But `up` moves a coordinator whose port is taken, and the impostor could then have the page sign the new run. A reload
would also hand it the token. So the page encrypts the token for one run when the user signs in, and forgets it. Our first pass was only a hash, which anybody with a backup could make (N1203). The price is to sign in again after a restart, and
that a plain proxy on loopback must lead a page to one coordinator only.

**The ledger** still relies on SCRAM alone ([N1200](bugs/N1200-the-bundled-ledger-speaks-no-tls.md)).

**Cost.** See [what the fixes cost](what-the-fixes-cost.md).
