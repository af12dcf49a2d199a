# W7: `verify` passes wrong FIDs, and a sparse matrix without its entries

Status: fixed. Found by a reviewing model.

**How it showed.** A matrix and a table with every FID wrong passed. So did a `.grm.sp` without its `.grm.json` that had only its diagonal, although
the cutoff was given as `--min`.

**Cause.** Only IIDs were compared. A matrix ignored `--min`, and without provenance took its own least entry for the cutoff.

**Fix.** FIDs are compared too. A result may lack IDs or families only if its provenance says that it was made from other files than those given. A
`.grm.id` must have a line for each sample. `--min` is a sparse matrix's cutoff, and is required if no provenance gives one.

**Cost.** A `.grm.sp` without `.grm.json` is refused without `--min`.

**Test.** `tests/client/test_verifying_labels.py`.
