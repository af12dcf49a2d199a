# N620: A list of only the new pairs passes for a list of all

Status: fixed. Found by reading.

**How it showed.** After `kinship --new`, the command said "exact and checked", and `verify` said "none is left out". `status`, `jobs`, `fetch`, the page and a notebook showed the job like any
other. Somebody who was handed the file or the job would take the earlier samples for unrelated. Every listed pair was right, and an unrelated set was refused.

**Cause.** The limit stood only in the plan, and in one sentence of the provenance. `verify` obeyed it without a word. It did the same with a list's minimum.

**Fix.** A job's report has `new_from`, and everything that shows the job or its pairs says which samples are new. The file's notes have `only_new_pairs`. `verify` states every limit under which it
found the list whole (`Verified.scope`). The .kin0 file itself is unchanged, since its readers take no comment line.

**Tests.** `tests/growing/test_reuse.py`, and `tests/api/test_page.py`.
