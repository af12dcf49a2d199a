# N1315: A joint VCF of over 20 lines without any heterozygous call may not be filled by `--absent ref`, so NSNP is too low and IBS0 is off

Status: fixed. Found by a testing model.

**How it showed.** Files of 60 and 25 wholly inbred lines were compared at 20,053 of their 21,484 sites. Without the option they were not refused, nor were files of 2 or 8 lines beside one.

**Cause.** A file's kind is judged by its variants in a single copy, and such lines have none. The share that would be lost was counted in 0/1 calls, of which they have none either.

**Fix.** A cohort with under half of the 0/1 calls that its frequencies predict is inbred, and each line counts as one haplotype. Losses, and a filter's traces, are counted in the calls that the lines' hybrids would have.

**Cost.** A chip of up to about 60 lines that lacks its monomorphic markers needs `--absent missing` or `--extract`, as one of people does. N1605 says which filters are not found.

**Test.** `test_a_joint_file_of_inbred_lines_is_refused_or_filled_and_a_chip_is_not` and the next in `tests/genotypes/test_hidden_variant_sites.py`.

**Since 0.3.0** [absent sites are declared](../absent-sites-are-declared.md), and that test is gone. `tests/genotypes/test_paired_kinds.py` pairs every kind of file with every other.
