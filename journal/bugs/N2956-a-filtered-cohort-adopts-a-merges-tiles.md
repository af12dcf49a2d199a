# N2956: A filtered cohort adopts a merged one's tiles, and keeps its pairs

Status: fixed. Found by a testing model.

**How it showed.** By reading, and then on a real ledger. A merge has its first part as `parent`. Once that part had grown, the merge was offered as an earlier version of anything filtered from it.

**No answer was wrong.** `_common_samples` compares the digests of the chunks, so only tiles of the very same genotypes were adopted. But an adopted object is kept whole, so it could keep pairs of the merge's second part after that was deleted.

**Fix.** A cohort with more samples than its parent is not offered. The ledger does not record merges as such, so one whose own filters dropped as many samples as it added, all within its last chunk, still is.

**Test.** `test_a_merge_is_no_earlier_version_of_what_is_filtered_from_its_grown_parent`.
