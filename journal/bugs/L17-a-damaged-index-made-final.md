# L17: The erasure makes damage to a volume's index final

Status: fixed. Found by a reviewing model.

**How it showed.** One index was cut short and another had one bit flipped. The volumes still held every tile, until the next erasure rewrote them.

**Cause.** Compaction copies what the index lists, and nothing compared the index with the volume.

**Fix.** The node walks a volume's records and compares them with its index (`ops/seaweed/volumes.py`): before any compaction, before an erasure, and
for up to 10 s at its start. It rebuilds an index that disagrees, with the volume server stopped, through a synced draft. Where a record's header has
rotted it believes the index, and where they differ about a key it asks the names. A volume whose index cannot be rebuilt is not compacted.

**Cost.** One small read for each object in every erasure, and up to 10 s and one volume more at a start. Requests wait for a restart of SeaweedFS
when an index is rebuilt under a running node. kinmul now depends on the formats of SeaweedFS's volumes and indexes.

**Test.** In `tests/store/test_damage.py`: `test_damaged_indexes_are_rebuilt_at_the_start`,
`test_an_index_that_rots_under_a_running_node_is_rebuilt_before_a_compaction`, and two tests that flip bits in an index and in a record.
The files `test_damage.py` and `test_strangers.py` passed 10 runs of 10, two at a time on a busy machine, but not on two pinned cores.
