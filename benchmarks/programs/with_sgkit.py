"""The related pairs of a.bed by sgkit's PC-Relate, with the components in a.eigenvec.

The arguments are the least kinship, and a chunk's markers and samples. To save sgkit time, only the blocks
on and above the diagonal are computed, and each is thinned at once.
"""

import sys

import dask
import numpy as np
import sgkit
import sgkit.io.plink
import threadpoolctl

least, markers, side = float(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])


def thin(block: np.ndarray, top: int, left: int) -> np.ndarray:
    rows, columns = np.nonzero(np.triu(block >= least, top - left + 1))
    return np.column_stack([rows + top, columns + left, block[rows, columns]])


data = sgkit.io.plink.read_plink(path="a", chunks=(markers, side, 2))
data["sample_pca_projection"] = ("samples", "components"), np.loadtxt("a.eigenvec", usecols=(2, 3))
phi = sgkit.pc_relate(data.chunk(samples=side), merge=False).pc_relate_phi.data.to_delayed()
blocks = [dask.delayed(thin)(phi[i, j], i * side, j * side) for i, j in np.ndindex(phi.shape) if i <= j]
threadpoolctl.threadpool_limits(1)
np.savetxt("theirs", np.unique(np.vstack(dask.compute(*blocks)), axis=0))
