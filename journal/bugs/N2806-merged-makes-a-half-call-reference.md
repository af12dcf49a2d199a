# N2806: `--absent merged` makes a carrier's half call 0/0

Status: fixed. Found by a testing model.

**How it showed.** `bcftools norm --atomize --atom-overlaps .` writes `./1`. Under `merged`, 586 of 7,444 carriers' calls were stored as 0/0.

**Cause.** The readers gave `./1` the code of `./.`, and the word was applied to the codes.

**Fix.** Under `merged`, the readers of VCF, BCF and VCF Zarr take the dot for the reference, so `./1` is one copy. Keeping it missing would have needed a fifth code.

**Test.** `tests/genotypes/test_variant_sites.py`, the trait "half calls"; `tests/genotypes/test_matching.py`.
