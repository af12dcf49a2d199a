# N247: An array with `REF`, `ALT` and `counted` is refused

Status: fixed. Found by a testing model.

**How it showed.** A DataArray that counted ALT, and said so beside `REF` and `ALT`, was refused against a VCF of the same calls, as having the alleles A/A.

**Cause.** Since N216, `ALT` beside `COUNTED` was taken for the other allele, as it is in a `.traw` file.

**Fix.** Where the counted allele is ALT, the other is REF. The advice to exchange two coordinates now also says when the genotypes must be turned, since without that it led to N216's wrong answer.

**Cost.** None.

**Test.** `test_beside_ref_the_counted_allele_may_be_alt` in `tests/genotypes/test_unread_labels.py`.
