# N1462: A lost tile is not computed again though a later version has its genotypes

Status: fixed. Found by a testing model.

**How it showed.** Version 1 of a cohort was deleted by its ID, and a tile of its table rotted. The table was called lost for good. A table made with `--maf` stayed lost too after the file had been uploaded again, as the message advised.

**Cause.** A repair looked only at cohorts that are not deleted. And a filtered table's input is the filtered cohort, which is erased with its parent, choice of markers and all.

**Fix.** A repair also takes a deleted version whose chunks belong to one that the user can read. The message says to upload with the same filters.

**Test.** `test_a_deleted_versions_table_is_repaired_while_a_later_one_has_its_chunks` in `tests/ledger/test_versions.py`.
