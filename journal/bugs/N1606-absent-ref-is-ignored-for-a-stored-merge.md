# N1606: `--absent ref` is ignored for a merged VCF that was stored with `--absent missing`

Status: fixed. Found by a testing model.

**How it showed.** All 65 pairs of strangers were parent and child, where the file gave the one true pair.

**Cause.** A stored cohort was not judged again once any `--absent` was recorded for it, and its calls cannot be changed.

**Fix.** That is refused, if the cohort has such gaps. One person's file has none, and is still filled.

The reverse is left: `--absent missing` does not undo the 0/0 calls of an upload with `--absent ref`. They are that cohort's genotypes by then, and the option may be needed for the other cohort.

**Test.** `test_ref_is_refused_for_a_merged_file_whose_gaps_were_stored_as_unknown` in `tests/genotypes/test_roads.py`.
