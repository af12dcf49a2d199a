# N3057: Workers on Ray nodes with host names exchanged nothing

Status: fixed. Found by a testing model.

**How it showed.** On an operator's Ray whose nodes had `--node-ip-address=NAME`, as is usual under Slurm, all workers were live and no job ended.

**Cause.** A worker gave its peers Ray's address for its node as it was. The client for large transfers takes only IP addresses, and its error counted
as an unreachable peer.

**Fix.** The worker resolves the name, as it does on kinmul's own nodes. Its machine and its folder keep the name, so an upgraded worker finds its
cache.

**Test.** `test_a_worker_on_a_ray_node_with_a_host_name_gives_its_peers_an_address` in `tests/engine/test_placement.py`.
