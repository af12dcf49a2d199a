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

At c8c3d975 all ten cases were timed, in three rounds with no untimed one. 45c0c932 went first in each, on the same files, and every answer agreed with the peer's.

| | 45c0c932 | c8c3d975 | |
| --- | --- | --- | --- |
| the large table | 6.00 (9.82) | 6.22 (6.63) | +4% |
| the small table | 1.39 (1.41) | 1.46 (1.55) | +5% |
| the pairs | 7.35 (8.04) | 8.29 (8.43) | +13% |
| the pairs from a vcf.gz | 9.14 (9.34) | 10.75 (11.00) | +18% |
| 379 real people | 1.05 (1.15) | 1.06 (1.09) | +1% |
| a relationship matrix | 7.59 (8.71) | 8.93 (9.07) | +18% |
| quality control | 0.97 (1.17) | 1.02 (1.13) | +5% |
| PC-Relate, given components | 8.93 (9.50) | 9.85 (11.73) | +10% |
| PCA with `--approx` | 13.98 (14.43) | 17.06 (17.48) | +22% |
| exact PCA | 30.17 (32.30) | 47.53 (47.57) | +58% |

The host's noise is as large as most of these: in the quietest round, all but the last were within 7%. The exact PCA's cost is real.
With missing calls it now keeps [a third copy of its matrix](pca-of-the-whole-matrix.md#three-keepers), so that no slow worker holds it up, and on one machine that copy takes the same cores.
