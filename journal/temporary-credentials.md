# Temporary credentials for an operator's S3

**Problem.** Many sites give out no lasting S3 keys. kinmul had only a fixed pair, and since [N366](bugs/N366-the-environment-redirects-the-store.md) the environment may decide nothing. Two signers need the same keys: obstore, and our own for upload URLs.

| option | verdict |
| --- | --- |
| A setting for the session token | It does not renew, so every node would need a restart each hour. |
| obstore's own providers | They do not show us the keys, so we could not sign uploads. Without settings they call the metadata address. |
| botocore's chain | It reads the environment and ends at the metadata address, and each of 600 workers would load it. |
| One command that prints AWS's `credential_process` JSON | **Chosen.** `aws configure export-credentials`, a vault's client or `cat` of a renewed file all fit, and the operator has named the only source. |

None of the others was built, so there are no timings.

**How it renews.** A use of keys that are past half their life starts the command in a thread, so no request waits while valid keys exist. A failure keeps the old keys, and the next try comes after half of what is left. obstore gets fixed keys, and a new client when they change. Its callback would have kept the connections open, but has a cache and a margin of its own, so the two signers could have held different keys.

**Costs.** Each process runs the command for itself: 600 busy workers run it 2,400 times an hour, if keys last half an hour or more. A signed URL ends with its keys, and the client then has it signed again.

**Not tried.** AWS itself, or any real token service. The tests use a file and a mock that checks each signature.
