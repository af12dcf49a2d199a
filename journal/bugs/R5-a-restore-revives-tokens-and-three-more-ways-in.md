# R5: A restore revives tokens, and Ray's users can reach a coordinator on their node

Status: fixed. Found by a reviewing model.

**What is known.** A restore revives revoked tokens. The bucket policy that keeps uploads from copying others' objects is checked only once (`store/upload_guard.py`). Ray's metrics port wants no credential. Without `--head`, Ray's users reach a coordinator's secrets.

**Fix.** Two of the four are mended. A coordinator tries the bucket's policy again at its first upload in each minute. Ray's head runs without its autoscaler, whose port that was.

No restore can know of a revocation after the last backup (N106). So a restore now ends every token, share and place in a group, in the transaction that loads the rows. It prints the administrator's token, which is the new configuration's and in no snapshot, and says how to grant the rest again. `--keep-access` ends only what later snapshots know to be withdrawn. What Ray's users can reach is now [N160](N160-rays-users-reach-a-coordinator.md).

**Cost.** On an operator's S3, two more small writes a minute while uploads go on. `ray status` no longer works on the bundled head. After a restore users need new tokens, and a cohort that was filtered from a colleague's goes with its share. What was deleted or erased since the snapshot is back, but closed until an administrator lets its owner in.

**Test.** `tests/store/test_upload_guard.py`, and `test_the_head_shows_no_metrics_of_rays_to_strangers` in `tests/ops/test_rejoining.py`. `test_by_default_no_access_comes_back_and_all_of_it_can_be_granted_again` in `tests/backup/test_incarnations.py`.
