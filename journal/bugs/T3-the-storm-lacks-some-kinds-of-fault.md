# T3: The storm lacks some kinds of fault

Status: open. Found by the review.

**What is known.** CI's storm has no partition, no full or hung disk and no SIGTERM. Power cuts and the 300 workers pass by skipping if a mount fails or the host is small.

**Fix.** None has been tried yet. It is a fault of the tests, and users see nothing of it.
