# N2807: A merged `.bed` of over 500 samples passes

Status: fixed. Found by a testing model.

**How it showed.** 130 joint files of four people were merged and converted to a `.bed`. With `--missing pairwise`, 157 pairs of strangers were listed.

**Cause.** The search for merged groups was skipped for over 500 samples, unless the file was a caller's.

**Fix.** The shortcut is gone. A file with missing calls whose header records a `bcftools merge` without `-0` is asked for its word, with no statistics. A `.bed` has no header, so a merge of large studies still passed there ([N2881](N2881-a-bed-of-two-merged-studies-passes.md)).

**Test.** `tests/genotypes/test_matching.py`.
