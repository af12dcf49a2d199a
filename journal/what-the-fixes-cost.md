# What the fixes cost

The main job was timed from files to a file, in turn with 45c0c932, on an idle machine of 32 cores: one untimed round, and then four, of
`python -m benchmarks.file_to_file --cases table small-table pairs --rounds 1`. Each answer equalled numpy's or plink2's. Seconds: median (worst).

| | 45c0c932 | e90cb0a4 | |
| --- | --- | --- | --- |
| a table of 16,000 x 16,000 | 7.19 (8.32) | 7.75 (8.42) | +8% |
| a table of 2,000 x 2,000 | 1.58 (1.83) | 1.60 (1.65) | +1% |
| pairs of 30,000, with missing calls | 9.03 (11.24) | 9.81 (10.71) | +9% |
| processor time of a whole round | 364 (411) | 376 (399) | +3% |

Each new median lies within the old commit's range, so four rounds do not prove a cost. The likeliest real one is half a second in sending the pairs' file,
which is now read once more to judge its absent sites. The other changes on this path were not timed apart: TLS between the workers and to the store, and
the witnesses of a submission.
