# N2812: A merge of two genomes cannot be aligned again

Status: fixed. Found by a testing model.

**How it showed.** It was refused for filters that nobody had given.

**Cause.** Aligning drops A/T and C/G sites, and any dropped marker forbade filling.

**Fix.** Markers that no later match would use are counted apart, and do not forbid it. Two files of variant sites both name the true reference, so A>AT and AT>A are now two variants, and both stay. Any other loss is still refused, with its true reason.

**Test.** `tests/genotypes/test_variant_sites.py`, the road `merged_twice`; `tests/genotypes/test_matching.py`.
