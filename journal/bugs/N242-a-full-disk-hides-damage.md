# N242: A full temporary disk hides htslib's complaints

Status: fixed. Found by a testing model.

**How it showed.** A VCF or BCF with a damaged header line, which is refused otherwise, was accepted while the temporary folder was full. Damage among the records was still refused in every trial, but without htslib's reason.

**Cause.** A reader's log went to a temporary file, and htslib does not notice that a write to it fails.

**Fix.** The log goes through a pipe.

**Cost.** One more thread for each reader.

**Test.** `test_a_full_temporary_disk_changes_no_verdict` in `tests/genotypes/test_damaged_files.py`.
