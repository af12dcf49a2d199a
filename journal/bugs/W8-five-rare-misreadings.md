# W8: Five uncommon inputs give a wrong answer

Status: fixed. Found by a reviewing model.

**How it showed.** A masked Dask array lost its mask. A `.npy` that was replaced during its upload was stored as a mixture. `--keep` cut up IDs with
spaces. `0X` counted as an autosome. A kinship of exactly 0.1 was left out at `min=0.1`.

**Cause.** `np.asarray` drops a mask; each slice opened the file anew; lines were cut at any space; padded names were unknown; and 0.5 − 0.4 is under
0.1 in floating point.

**Fix.** Dask arrays are computed with their masks, also inside a DataArray, and a list of masked rows keeps them. Every file of a cohort must have
the same inode, size and time after it was read as before, and a `.npy` after each slice. If a cohort has IDs with spaces, lines are cut at tabs, and
a line that could mean two samples is refused, as is a marker name that `--extract` would cut. A padding zero is dropped from a chromosome. The
reducer and `verify` each compute the kinship by one division of exact integers.
The six digits of a `.kin0` file still come from plink2's arithmetic.

**Cost.** Each slice of a `.npy` is copied once more, which was not timed. A kinship may differ from before in its last bit. A list of pairs that was
stored before this change is not recomputed, and `verify` finds a tie that it lacks; submitting it again makes it anew ([N124](N124-a-list-of-pairs-from-before-w8.md)).

**Test.** `tests/genotypes/test_rare_inputs.py`.
