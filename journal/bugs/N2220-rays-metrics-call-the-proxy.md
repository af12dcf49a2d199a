# N2220: Ray's processes call the proxy that a node's environment names

Status: fixed. Found by a testing model.

**How it showed.** With `http_proxy` and its like set, a stand-in for the proxy was sent `CONNECT 127.0.0.1:PORT` by gRPC. Jobs were right, and no chunk, piece or segment went that way.

**Cause.** Ray switches proxies off for its own calls. Some other gRPC channel in its processes obeys the variables, most likely that of the library which exports its metrics.

**Fix.** Ray's processes get an empty `grpc_proxy`, which gRPC reads first and takes to mean none. An operator's own Ray keeps its own variables.

**Test.** `tests/ops/test_proxies.py` runs a job on a whole cluster, with and without `--tls`, and allows the proxy no connection at all.
