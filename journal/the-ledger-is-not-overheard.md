# The ledger is not overheard

Without `--tls`, coordinators spoke to PostgreSQL in the clear ([N1200](bugs/N1200-the-bundled-ledger-speaks-no-tls.md)). The ledger holds sample IDs, shares and the hashes of tokens.
The cause is that the PostgreSQL from PyPI is built without TLS.

| option | verdict |
| --- | --- |
| Refuse `--no-tls` beyond loopback | It breaks documented commands, and takes away the choice for bulk data, where TLS costs CPU |
| A TLS proxy before each ledger | Standbys would need one at each end, and every statement would pass through Python twice |
| Derive TLS from the addresses at each start | An existing cluster's folder is PostgreSQL 18's, which Debian's 15 cannot read. It would not start after an upgrade |
| **`init` records `ledger_tls`** | chosen. The certificate is derived from the ledger's password, as the store's is from its key, so nothing more is handed out |

So a new cluster on several machines needs the distribution's PostgreSQL, with or without `--no-tls`. etcd still follows `--tls`. It holds only who leads.

## The socket

`kinmul up` gives its only ledger a Unix socket and no port. An abstract socket would have been open to every account, like a port. The cluster's own folder can have too long a path, and a socket in it makes some programs fail to copy the folder.
So the socket lies in a private folder under `/tmp`, named by a hash of the cluster's path. A node refuses that folder if it is another account's.

`init` sets no socket, even on loopback. Its nodes may run under several accounts, or each with a private `/tmp`.
