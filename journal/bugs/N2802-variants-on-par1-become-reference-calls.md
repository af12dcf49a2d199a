# N2802: Variants on PAR1 become reference calls

Status: fixed. Found by a testing model.

**How it showed.** Genomes that went through `plink2 --split-par` were given 0/0 at the sites that another file has on X. A merge stored 235 carriers' calls so.

**Cause.** PAR1, PAR2 and XY were chromosomes apart from X, so the sites seemed unlisted.

**Fix.** They have X's key. Filters still tell them apart, as in plink2, so a file that has lost only one part of X is not filled on that part.

**Test.** `tests/genotypes/test_variant_sites.py`, the traits "split genomes" and "any spellings"; `tests/genotypes/test_matching.py`.
