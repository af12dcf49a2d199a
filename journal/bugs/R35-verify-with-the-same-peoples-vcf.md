# R35: `verify` rejects a sound `.kin0` that has FIDs if it is given the same people's VCF

Status: open. Found by a testing model.

**How it showed.** The list had been computed from PLINK files, and was called corrupt. Give `verify` the files that the job read.

**Test.** None yet.
