# N1014: `--align` can give too low kinships for a joint VCF of over 20 samples that keeps rejected sites as 0/0, or for its `.bed`

Status: open. Found by a reviewing model.

**How it showed.** Such a file of one family passed beside one other person, and the sites at which the family is 0/0 were left out. N1000 has the size of the error.

**Cause.** The rejected candidates defeat the file's own test. The other cohort's prediction is used only for up to 20 samples, and needs more people than the file has founders.
A `.bed` or `.pgen` of over 500 samples is not judged even without such sites.

**What is left to try.** The file has a carrier at every shared site at which the other person has a variant. A typed file does too, but only if she is in it,
or her parents are. Comparing her calls with each sample's would tell the two apart. Until then, drop the rejected sites (`bcftools view -c1`), and give the VCF with `--absent ref`.

**Test.** `tests/open_bugs/test_unseen_variant_sites.py`.
