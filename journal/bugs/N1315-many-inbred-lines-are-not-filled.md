# N1315: A joint VCF of over 20 lines without any heterozygous call may not be filled by `--absent ref`, so NSNP is too low and IBS0 is off

Status: open. Found by a testing model.

**How it showed.** Files of 60 and 25 wholly inbred lines were compared at 20,053 of their 21,484 sites. With an inbreeding of 0.95, all were.

**Cause.** A file's kind is judged by its variants in a single copy, and such lines have none.

**What is left to try.** Count a line as one haplotype in `Spectrum`. That is untried. It would also refuse typed panels of lines that lack their monomorphic markers.

**Test.** `test_a_joint_file_of_sixty_inbred_lines_is_filled_beside_fewer` in `tests/genotypes/test_hidden_variant_sites.py`.
