# N3290: An input that is wrong in a way that its bytes cannot show gives a wrong answer

Status: open, as a limit. Found by a reviewing model.

The manual stated each of these, and none had a file or an expected failure.

| the input | what is read | the sound input that has the same bytes |
| --- | --- | --- |
| a plain VCF that was cut between two lines | fewer markers | a shorter VCF |
| a `.bed` with a changed byte, and likewise a `.pgen` or `.npy` | other calls | a file of those calls |
| an array that is coded −1, 0 and 1, and has no −1 | one copy too few | an array of 0 and 1 copies |
| another species without `--chr-set`, with few markers or chromosomes ([N365](N365-sheeps-autosomes-are-called-x.md)) | no markers of 23 to 26 | a human file from PLINK 1 |
| a merge of variant sites that has lost its header and its rare variants ([N2881](N2881-a-bed-of-two-merged-studies-passes.md)) | missing calls for 0/0 | two arrays without their monomorphic markers |

**Why no fix is possible.** A rule that refused one of these would refuse the sound input in the last column too. Only the user can tell them apart, by a format with checksums, `--minus-one`, `--chr-set` or `--absent`.

**Test.** Each has an expected failure in `tests/open_bugs/test_inputs.py`.
