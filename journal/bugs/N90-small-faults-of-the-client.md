# N90: Small faults of the client and the readers

Status: fixed. Found by a testing model.

**How it showed.** Raw errors came from a file name that is not UTF-8, `grm -o .`, a bad port in `KINMUL_URL`, `KINMUL_TIMEOUT=nan`, `keep=[[fid, iid]]` and a `bed_reader.open_bed` object. `verify` passed a matrix without its `.grm.N.bin`. A missing integer `DS` was refused as fractional. Integers in `keep=` never matched. Labels that were bytes became IDs like `b'NA1'`. An unquoted `chr*.npy` was joined as chr1, chr10, chr2, and a quoted one by number. `NC_000023.11` counted as an autosome. A link to an open file, as `/dev/stdout` is, passed the check of outputs, after which the link itself would be replaced.

**Cause.** Each was a form of input that nothing checked or converted.

**Fix.** The six raw errors are refusals. So are a VCF in a folder whose name is not UTF-8, a `.grm.bin` that has its `.grm.json` but no `.grm.N.bin`, and an output that leads to an open file. The missing `DS` is a missing call. Integers and bytes are read as the text of an ID. Arrays in a shell's order that is not the order of their numbers are refused, and not sorted, since they may have to pair with a cohort that was stored in that order. The human accessions of X, Y and MT are not autosomes.

**Cost.** `kinship` and `grm` of files that name chromosomes by accession now leave out X, Y and MT, so their results change. Those of other species still count as autosomes. To join arrays as chr1, chr10, chr2 on purpose, pass a list in Python.

**Test.** The tests from `test_a_file_name_that_is_not_utf8_is_refused` on, in `tests/genotypes/test_misread_inputs.py`. The link was one of the test's own. `test_a_matrix_that_has_lost_a_part_does_not_pass` now writes a `.grm.N.bin`, so that its matrix is whole before it loses its IDs.
