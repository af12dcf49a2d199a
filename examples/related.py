"""python related.py york.bed leeds.bed: the two samples, one of each cohort, that share the most."""

import sys

import numpy as np

import kinmul

client = kinmul.connect()  # KINMUL_URL and KINMUL_TOKEN
york, leeds = client.upload(sys.argv[1], "york"), client.upload(sys.argv[2], "leeds")
print(f"expected to take {client.dry_run(york, leeds).seconds:.1f} s", file=sys.stderr)

job = client.submit(york, leeds)  # durably accepted: this script may now die, and find it again by job.id
table = job.result()  # nothing is downloaded yet

threshold = np.quantile(table[:100, :100], 0.99)  # fetches only the tiles in that corner
best = max(table.above(threshold), key=lambda entry: entry["value"])
print(table.row_samples[best["row"]], table.column_samples[best["column"]], best["value"])
