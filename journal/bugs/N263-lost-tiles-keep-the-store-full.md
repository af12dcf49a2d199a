# N263: A waiting job's lost tiles keep the store "full" for ever

Status: fixed. Found by a testing model.

**How it showed.** The store's disk filled while a job with a minimum ran, and the job stopped to wait for room. Its tiles' holders lost their disks, and the store's disk was freed. Every upload was still refused as `no-room` and no job started, until that one job was cancelled.

**Cause.** A refused tile makes the free room count as none, until a tile of that table is archived. But these tiles had to be computed again first, and the job was not claimed without free room.

**Fix.** A refusal counts only while its table has an unarchived tile that is not lost. A store that is still full refuses the next one.

**Cost.** With an S3 of unknown size that is still full, an upload or a job may begin before that next refusal.

**Test.** `test_a_refusal_ends_when_no_tile_is_left_to_offer_again` in `tests/ledger/test_room.py`. It failed without the fix, and has passed once with it. In the testing model's case, played once, the job now ends and uploads are taken.
