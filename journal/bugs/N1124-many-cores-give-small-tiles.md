# N1124: Workers with many cores get a large job cut into countless small tiles

Status: fixed. Found by a reviewing model.

**How it showed.** In plans. A sparse matrix of 20,000 x 20,011 on workers of 256 MiB was forecast at 12 s with one core each, and at 81 s with three, in 49,000 tiles of 64 x 64. At 2 GiB, 24 cores took twice as long as 16 for a kinship job.
[N380](N380-a-sparse-matrix-gets-tiny-tiles.md) had admitted that, and such jobs had stalled other users (P35, P36).

**Cause.** `layouts` kept all threads for as long as a tile of 64 x 64 fitted.

**Fix.** A job of over 1,024 tiles runs on fewer threads before it takes tiles under 256 x 256, which is the kernel's panel.

**Test.** `test_more_cores_do_not_cut_a_large_job_into_small_tiles` in `tests/planning/test_tiny_tiles.py`.
