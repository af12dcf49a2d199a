"""The product of a.bed and b.bed in float32, which is exact up to four million markers."""

import bed_reader
import numpy as np

a, b = (bed_reader.open_bed(name).read(dtype="float32") for name in ("a.bed", "b.bed"))
np.save("theirs.npy", a @ b.T)
