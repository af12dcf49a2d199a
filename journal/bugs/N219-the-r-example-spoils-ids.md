# N219: The R example spoils sample IDs

Status: fixed. Found by a testing model.

**How it showed.** Under `LC_ALL=C`, `examples/multiply.R` wrote José as `Jos<U+00E9>`. The members of a pedigree who are numbered within their families got the same row names.

**Cause.** `write.table` translates text to the locale's encoding, and the example left out the families.

**Fix.** The IDs are written as UTF-8 in any locale, and as `FID:IID` in a cohort whose IIDs repeat.

**Cost.** None.

**Test.** `test_the_r_example_keeps_the_samples_apart_in_any_locale` in `tests/examples/test_examples.py`. Repeated later, these cases passed 7 runs of 7. They have not been repeated on two busy cores.
