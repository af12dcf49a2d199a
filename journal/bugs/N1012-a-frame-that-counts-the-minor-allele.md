# N1012: An array that counts the other allele at some markers is believed against a file

Status: fixed. Found by a reviewing model.

**How it showed.** A frame with only markers' names counted the minor allele, as PLINK 1 exports it. It passed beside a VCF, which counts ALT.

**Cause.** The test of N709 needs opposite frequencies throughout the genome.

**Fix.** Inputs are also refused if the alleles that are commonest in one are about as rare in the other, or the reverse. One of them must have 20 samples.
If bare names hide alleles that were swapped at random, or only at frequencies near a half, the array is that of another population, and nothing can tell.

**Test.** `test_a_frame_that_counts_by_frequency_is_refused_beside_a_vcf` and the next, in `tests/genotypes/test_roads.py`.
