# W1: A heading in a `.fam` shifts every ID

Status: fixed. Found by a reviewing model.

**How it showed.** With a line of headings in the `.fam`, a pair of twins was reported under two other people's IDs, and `verify` agreed.

**Cause.** Every line counted as a sample. A `.bed` pads each marker to a whole byte, so up to three lines too many fit its size, and the padding
became the last samples' calls.

**Fix.** One reader serves `.fam` and `.psam`. It skips leading comments and follows a `#FID` or `#IID` heading, as plink2 does. It refuses a later
line that begins with `#`, and a first line that names or numbers the columns, or that alone has words for both sex and phenotype. Whatever the stray
line looks like, a `.bed` of 20 markers or more is refused if its last samples, and no others, have only zero bits.

**Cost.** A true last sample that alone has two copies of allele 1 at every marker cannot be told from padding, and is refused too. The refusal says
to convert the files to `.pgen`, which records the number of samples.

**Test.** `tests/genotypes/test_as_plink_reads.py` has three kinds of comment, a heading without families, four other headings, and one to three stray
lines.
