# N2010: The methods paragraph says that every absent site was filled

Status: fixed. Found by a testing model.

**How it showed.** A VCF of the autosomes was aligned with an array that also had X, with `--absent missing,ref`. The paragraph said that any site absent from the VCF was taken as
homozygous reference. The 300 markers on X were left out instead, so a reader who followed it got another table. No number in a result was wrong.

**Cause.** Absent sites are filled only on the chromosomes that the files have, and the sentence did not say so.

**Fix.** The sentences for `ref` and `merged` state that limit. An append no longer seems to count the markers that a batch lacks twice.

**Test.** `tests/coordinator/test_methods.py`.
