"""VanRaden's matrix of a.bed in float32, with each missing call at its marker's mean, in GCTA's files."""

import bed_reader
import numpy as np

calls = bed_reader.open_bed("a.bed").read(dtype="float32")
means = np.empty(calls.shape[1], np.float32)
for at in range(0, len(means), 256):
    some = calls[:, at : at + 256]
    means[at : at + 256] = np.nanmean(some, axis=0)
    np.nan_to_num(np.subtract(some, means[at : at + 256], out=some), copy=False)
matrix, divisor = np.empty((len(calls), len(calls)), np.float32), (means * (1 - means / 2)).sum()
for top in range(0, len(calls), 8192):  # only the lower triangle's blocks
    matrix[top : top + 8192, : top + 8192] = calls[top : top + 8192] @ calls[: top + 8192].T
with open("theirs.grm.bin", "wb") as entries, open("theirs.grm.N.bin", "wb") as counts:
    for row, values in enumerate(matrix):
        entries.write(values[: row + 1] / divisor)
        counts.write(np.full(row + 1, len(means), np.float32))
