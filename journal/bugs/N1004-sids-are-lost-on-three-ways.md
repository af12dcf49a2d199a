# N1004: A person's two samples are mixed up although a SID tells them apart

Status: fixed. Found by a reviewing model.

**How it showed.** A `.pgen` that pgenlib reads, as one with dosages is, lost its SIDs. Files for each chromosome were joined although they had a person's samples in different orders.
`qc` wrote two lines of one name, and a line cut from plink2's `.het` was read as FID and IID.

**Cause.** N715 gave SIDs only to the lists, and only through one reader.

**Fix.** Every reader keeps them, and a pattern's files must agree on them. `qc` writes the column if an IID repeats, and lines cut from a `.het` go by it.

Other results still have no SID. Samples that only a SID tells apart are refused, unless `--allow-duplicate-ids` asks for equal names. An unrelated set that would be ambiguous is refused even then.

**Test.** `test_sids_count_also_if_pgenlib_reads_the_file` and the three after it, in `tests/genotypes/test_identity.py`.
