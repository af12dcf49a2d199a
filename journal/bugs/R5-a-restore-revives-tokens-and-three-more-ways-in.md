# R5: A restore revives tokens, and three more ways in

Status: open. Found by the review.

**What is known.** A restore revives revoked tokens. The bucket policy that keeps uploads from copying others' objects is checked only once (`store/upload_guard.py`). Ray's metrics port wants no credential. Without `--head`, Ray's users reach a coordinator's secrets.

**Fix.** None has been tried yet. It has not been shown on a running cluster, and so has no test.
