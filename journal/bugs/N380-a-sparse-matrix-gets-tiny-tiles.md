# N380: A sparse relationship matrix gets tiles of 8 x 8, and stalls other jobs

Status: fixed. Found by the independent check, with seed 8103.

**How it showed.** On workers of 256 MiB, a matrix of 1,816 samples and 4,099 markers with a cutoff had 25,878 tiles, and took over 85 s. Beside four such jobs, another user's job of one stripe
waited over 75 s (P36), and the service did not settle in 120 s (P35). No entry was wrong.

**Cause,** by reading. Since 5e0e004, `product_bytes` in `planning/memory.py` charges the kernel's copy for four whole input chunks too. That is 81 MB at this width, whatever the tile.
`layouts` then takes the first number of threads at which any tile fits, however small. That small jobs did not pass the large ones is [N382](N382-a-narrow-job-is-not-passed.md).

**Fix.** The copy is charged for the stripe's own rows. `layouts` halves the threads before it takes a tile under 64 x 64. With little memory for each core, plans still get tiles of that size, and two became worse: at 2 GiB, a worker of 32 cores had a side of 256, and one of 24 had 128.

**Test.** `tests/planning/test_tiny_tiles.py`.
