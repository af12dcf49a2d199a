# R5: A restore revives tokens, and Ray's users can reach a coordinator on their node

Status: open. Found by the review.

**What is known.** A restore revives revoked tokens. The bucket policy that keeps uploads from copying others' objects is checked only once (`store/upload_guard.py`). Ray's metrics port wants no credential. Without `--head`, Ray's users reach a coordinator's secrets.

**Fix.** Two of the four are mended. A coordinator tries the bucket's policy again at its first upload in each minute. Ray's head runs without its autoscaler, whose port that was.

The other two remain. A restore now honours what later snapshots in its folder know, and says what it cannot know (N106). That entry shows why no fix is possible for a revocation after the last backup, which only the lost ledger knew. It could end every token, but users are promised that theirs go on working. What Ray's users can reach is now [N160](N160-rays-users-reach-a-coordinator.md).

**Cost.** On an operator's S3, two more small writes a minute while uploads go on. `ray status` no longer works on the bundled head.

**Test.** `tests/store/test_upload_guard.py`, and `test_the_head_shows_no_metrics_of_rays_to_strangers` in `tests/ops/test_rejoining.py`. `tests/cases/restore_revives_a_revoked_token.py` is expected to fail.

**For users.** After a restore, repeat every revocation, `unshare` and erasure that was made since the last backup.
