# N161: Without TLS, whoever takes a stopped node's port hears signed requests

Status: open. Found while N19 was fixed.

**How it showed.** A cluster was stopped, and another program listened at its store's port. It heard a signed request, sent that to the store once
the cluster was back, and got the object. By the code, the same holds for requests between workers, and a browser or `curl` gives its token to any listener.

**Cause.** S3's client opens its own connections and has no step at which a challenge could be put, and a browser runs whatever page the listener
sends. The keys themselves never travel. A store takes a signed request for 15 minutes, and a worker for as long as it has what is asked for.

**Fix.** [N19](N19-an-impostor-at-a-stopped-nodes-port.md) closed it for as long as `up` runs, by holding the ports of the coordinators, the workers and a
single store. That cannot be done for Ceph 16, whose gateway cannot share a port with its holder, nor for nodes that are run by hand. Three more cases
pass N19's challenge, since they cannot be told from a proxy or a router: a relay at the address of a stopped proxy on another machine, one behind a
proxy, and one that reaches its coordinator through a third machine. So does whoever has read the tokens' hashes, as in a backup. Only TLS covers these.

**Test.** `tests/cases/impostor_hears_a_signed_request.py`, which is expected to fail.

**For users.** Without TLS, whoever takes the port of a node that is down can repeat the signed requests that it hears, and gets the token of a browser or of `curl`. Use `--tls` on any machine that strangers share.
