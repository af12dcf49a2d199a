# N1202: Whoever takes over a worker can read and delete the whole store, and run code on the other workers

Status: fixed. What Ray allows is an accepted limit, [R3292](R3292-two-faulty-machines-pass-the-check.md). Found by a reviewing model.

**How it showed.** The key in `cluster.pool.toml` deleted another user's object.

**Cause.** Workers read chunks and write tiles with the bucket's one key, and any Ray node can start code on all others. So two machines that check each
other can both be the intruder's. On an operator's own Ray, that key also travels as that Ray is set up, which by default is in the clear.

**Fix.** Heads and workers no longer get the key. A gateway signs URLs with which a worker reads or creates one object
([journal](../workers-without-the-stores-key.md)). An operator who upgrades must withdraw the old key and change it, as `docs/security.md` describes.

**What stays.** Any Ray node can still start code on all others, since replacing Ray was decided against. So whoever takes over one worker reads all that the
pool works on, and can get a wrong result accepted. `docs/security.md` lists this. `kinmul verify` finds a wrong result.

**Tests.** `tests/store/test_permits.py`, which has the former expected failure. `tests/store/permitted.py` runs against the folder, the bundled Ceph, MinIO and RGW.
