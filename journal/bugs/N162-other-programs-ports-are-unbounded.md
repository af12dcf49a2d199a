# N162: Callers without a key can use up the ledger's connections

Status: open. Found while N17 was fixed.

**How it showed.** On a replicated cluster, 200 half-sent greetings to PostgreSQL took 200 processes and 26 MiB. 300 half-sent requests to a Ceph gateway,
a monitor, an OSD or Ray's head took 300 descriptors and 4 to 7 MiB each. Ceph's gateway did not keep the bodies of forged or unsigned requests: 20 or 30
of them, of up to 20 MiB, cost it 4 MiB at most.

**Cause.** PostgreSQL starts a process for a connection before it asks for the password, and refuses everybody once it has about twice
`max_connections` of them. Ceph and Ray accept until they have no descriptor left. None can let a stranger's connection give way to a later one.

**Fix.** PostgreSQL now ends such a connection after 10 s and not 60, which only makes an attacker work harder. Ray's ports now always demand a
certificate ([N19](N19-an-impostor-at-a-stopped-nodes-port.md)), so a stranger can send them no message. A proxy as in [N17](N17-anonymous-connections-are-unbounded.md)
would not help: these programs' own ports would stay open behind it, and Ceph's and Ray's daemons tell each other where they listen. It takes a firewall, and so root.

**Test.** `tests/cases/strangers_take_the_ledgers_processes.py`, which is expected to fail.

**For users.** Connections to the ports of PostgreSQL, Ray, Ceph and etcd, and to SeaweedFS's inner ports, are not bounded. Let only the cluster reach them, and limit connections to Ceph's gateways in a firewall.
