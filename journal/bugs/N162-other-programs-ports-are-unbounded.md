# N162: An account on a cluster's own machine can use up the ledger's connections

Status: a stated limit. Found while N17 was fixed.

**How it showed.** On a replicated cluster, 200 half-sent greetings to PostgreSQL took 200 processes and 26 MiB. 300 half-sent requests to a Ceph gateway,
a monitor, an OSD or Ray's head took 300 descriptors and 4 to 7 MiB each. Ceph's gateway did not keep the bodies of forged or unsigned requests: 20 or 30
of them, of up to 20 MiB, cost it 4 MiB at most.

**Cause.** PostgreSQL starts a process for a connection before it asks for the password, and refuses everybody once it has about twice
`max_connections` of them. Ceph and Ray accept until they have no descriptor left. None can let a stranger's connection give way to a later one.

**Fix.** PostgreSQL now ends such a connection after 10 s and not 60, which only makes an attacker work harder. Ray's ports now always demand a
certificate ([N19](N19-an-impostor-at-a-stopped-nodes-port.md)), so a stranger can send them no message. A proxy as in [N17](N17-anonymous-connections-are-unbounded.md)
would not help: these programs' own ports would stay open behind it, and Ceph's and Ray's daemons tell each other where they listen. It takes a firewall, and so root.

So `kinmul init` writes the rules, as one nftables table for all machines. The ports of the ledger, of etcd and within the store are open only to the service machines,
and Ray's to the pool as well. A store's S3 port takes 2,048 connections from one outside address, and 16,384 from all. Workers are not listed in the configuration,
so their networks must be named. Taking every private network for the pool's would have let in the researchers too. Closing all the ports that a worker might
choose, up to 9999, would have closed 8080 and 9100 for other programs, so the rules end at 7999. Accounts on the cluster's own machines are not kept out.

The only ledger of `kinmul up` now has no port, and its socket is in a folder that no other account may enter.

**Why the rest stays.** nftables could tell local accounts apart (`meta skuid`). But a local account can use up memory or processes just as well, so that would protect nothing.

**Test.** `tests/deploy/test_firewall.py` runs a job on four network namespaces that have loaded the rules, and tries every listening port from a fifth. `tests/ops/test_ledger_access.py` tests the socket.

**For users.** Load `cluster.nft` on every machine.
