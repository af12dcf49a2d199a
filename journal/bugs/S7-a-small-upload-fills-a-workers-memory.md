# S7: A small upload fills a worker's memory

Status: open. Found by the review.

**How it showed.** An upload of 49 kB grows a worker of 256 MiB by 1.5 GB.

**Cause.** `worker/confirming.py`.

**Fix.** None has been tried yet. The review suggests this: Confirm within the memory budget.

**Test.** `tests/cases/small_upload_fills_a_workers_memory.py`, which is expected to fail.

**For users.** A crafted upload makes a worker exceed `worker.memory_bytes`. Give workers a limit in systemd or Slurm, and revoke that user.
