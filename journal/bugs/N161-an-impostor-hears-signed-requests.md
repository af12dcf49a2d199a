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

**The single store** now refuses, without TLS, whatever was signed before it held its port: with 503 if the caller has the key, which signs again, and as expired if it is a URL.
It first waits until no other program holds a connection at that port, since an impostor could keep one and go on hearing fresh requests. A signature has only whole seconds,
so the store listens 0.2 to 1.2 s after it took the port. Its start is kept by the boot clock, so setting the time does not move it. That costs two things: a signed URL ends with a
restart, and a machine whose clock is behind the store's is refused for that long after one. The client asks for new URLs meanwhile.

**A gateway** has a new key at each start of its node, so a URL that was heard at its port opens nothing (`tests/gateway/test_reading.py`). The client sends it genotypes only on a connection
on which it has given a proof under that key (`test_uploading.py`), and it hands them to a worker only over TLS (`test_intake.py`). Other programs need not ask for the proof, and behind a proxy it covers only the way to the proxy.

**Still open at the store.** A signer whose clock is over 0.1 s ahead of the store's leaves that much of the outage uncovered. An impostor reads the chunks that a gateway writes to it, and can
answer in the store's place. Ceph's gateways take a request for 15 minutes as before.

**Still open between workers.** A signature covers only the method and the path, so any worker obeys it, at any time. Signing the receiver's address too would still let it be repeated once that worker is back.
Only a value that is new at each start of the receiver would close it. Every caller would have to learn that value, which is a change of the protocol, and browsers would stay exposed. It has not been built.

**Test.** `tests/folder/test_impostors.py` repeats six kinds of request at the single store. `tests/open_bugs/test_repeated_requests.py` repeats one at a worker's server, and is expected to fail.

**For users.** Without TLS, whoever takes the port of a node that is down reads what is sent there, can repeat signed requests to a worker or to Ceph, and gets the token of a browser or of `curl`. Use `--tls` on any machine that strangers share.
