# N244: A `.pvar` that has lost an ALT gives wrong calls

Status: fixed. Found by a testing model.

**How it showed.** A `.pvar` whose last line was cut from `G,T` to `G` was read without an error, and every T was counted as a G. The same holds for any line that is edited so.

**Cause.** Only the `.pvar` says how many alleles a marker has. pgenlib, like plink2, does not compare that with the records of the `.pgen`.

**Fix.** The index of the `.pgen` marks each record that has calls of a second ALT. The files are refused if the `.pvar` lists only one there.

A `.pvar` or `.bim` that is cut from `GTT` to `GT` is still read, with the right calls and the label that plink2 gives. No reader can tell it from a sound file whose last line has no line break: the bytes are the same, and no other file records the allele. A VCF that is cut within a line was refused already.

**Cost.** The index is read once more, at most a byte for each marker.

**Test.** `test_a_pvar_that_has_lost_an_alt_is_refused` in `tests/genotypes/test_damaged_files.py`.
