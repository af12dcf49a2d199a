# N1051: Degrees ignore linkage, and up to 0.004% of strangers are named relatives

Status: settled. Found by a reviewing model.

**How it showed.** In N345's simulation, at a few thousand markers. The other half of the report, an unrelated set smaller than plink2's, is N747.

**Why no fix is possible.** Any genotypes that two cousins can have, two strangers can have too. So a rule that ever names cousins also names some strangers, and a stricter one only loses more cousins. Linkage raises that share, since strangers share whole haplotypes. Over a short region, sharing one by distant descent looks the same as by recent descent. The counts and the coefficient are exact, and the manual calls a degree an estimate that needs unlinked markers.

**Test.** `tests/reducers/test_few_calls.py` holds the rule.
