# What the fixes cost

The main job was timed from files to a file, in turn with 45c0c932, on an idle machine of 32 cores: one untimed round, and then five, of
`python -m benchmarks.file_to_file --cases table small-table pairs --rounds 1`. Each answer equalled numpy's or plink2's. Seconds: median (worst).

| | 45c0c932 | c28e03e3 | |
| --- | --- | --- | --- |
| a table of 16,000 x 16,000 | 5.92 (6.39) | 6.64 (7.20) | +12% |
| a table of 2,000 x 2,000 | 1.36 (1.46) | 1.47 (1.63) | +8% |
| pairs of 30,000, with missing calls | 7.61 (8.22) | 8.31 (10.34) | +9% |
| processor time of a whole round | 303 (322) | 329 (349) | +8% |

Sending the pairs' file takes 0.3 s longer, probably since it is read once more to judge its absent sites. The other changes on this path were not timed apart: TLS between
the workers and to the store, the witnesses of a submission, and the checkers' own reducing. At c28e03e3 pieces went over TLS too, which they no longer do.
Four earlier rounds at e90cb0a4, on a noisier host, gave +8%, +1% and +9%.

At 3c4a7c9a a first read also waits for a witness (N1168). The host was noisy, so four rounds show only that nothing large was added:

| | 45c0c932 | 3c4a7c9a |
| --- | --- | --- |
| the large table | 8.09 (8.66) | 7.77 (8.74) |
| the small table | 1.58 (1.70) | 1.65 (1.87) |
| the pairs | 10.02 (11.67) | 9.85 (10.58) |
| processor time | 339 (359) | 346 (362) |
