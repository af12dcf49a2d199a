# N24: Values that the parser cuts, and a stale `.pvar`

Status: fixed. Found by a reviewing model.

**How it showed.** A `DS` of `0,9` was read as 0, and so was an empty one. The calls `0/65537` and `0/4294967297` were read as `0/1`, and `0/65535` as missing. A `.pvar` was
used although the `.pvar.zst` beside it had other markers.

**Cause.** Only the first value of `DS` was looked at, and htslib reads an empty one as 0. cyvcf2's array holds 16 bits of an allele's number, and htslib parses 32. The first `.pvar` that existed won.

**Fix.** All are refused. A `.pvar` and a `.pvar.zst` that list the same markers are accepted.

**Cost.** Records that go through htslib are scanned once more. That was not timed. Records of plain calls are read as before, unless the file is left to the reader of whole files.

**Test.** `test_a_value_that_the_parser_would_cut_is_refused` and the two tests after it, in `tests/genotypes/test_doubtful_inputs.py`.
