# L8: `--out` and `--unrelated` replace genotype files

Status: fixed. Found by a reviewing model.

**How it showed.** `kinmul multiply york.npy --out york.npy` and `kinmul kinship --out chr1.bed chr2.bed chr3.bed` exited 0, and the genotypes were
gone.

**Cause.** Any ordinary file could be replaced. Only a Zarr folder had to be one of kinmul's tables.

**Fix.** A `.npy` is replaced only if it is empty, or has the type and shape that the provenance beside it describes. A text result replaces no file
that belongs to a cohort by its name, its first bytes or the Zarr folder that it lies in, and no part of a matrix. The commands also refuse an output
that is one of their inputs or lists, or another of their outputs, through whatever links. All of this is checked before any work is done.

**Cost.** A table whose `.npy.json` was removed must be deleted by hand before its name is used again. `--unrelated` cannot overwrite the list of
`--keep`.

**Test.** `tests/cli/test_result_files.py` tries nine commands and three ways of saving from Python, and compares the folder before and after.
