# R1172: A restored quarantine can keep jobs waiting, and `up` on a new port calls its ledger a copy

Status: open. Found by a testing model.

Both were shown on a cluster, and have no test yet.

- N1162 lists the old cluster's quarantined workers as members. On a restored cluster of one machine, jobs then wait for a second.
- If another program has taken the ledger's port, `up` chooses another, and N1161 refuses every request until `accept-loss`.
