# N1013: An undeclared species loses autosomes if its panel has no marker on some chromosome

Status: fixed. Found by a reviewing model.

**How it showed.** Sheep's chromosomes 1 and 23 were taken for people's 1 and X.

**Cause.** The fix of N717 looked at the lengths only if there was a chromosome 22, and called them too short only if all 22 were there.

**Fix.** Any chromosome that is too long counts, and 18 that are too short. What remains has no fix: a file whose chromosomes and positions all fit people is, byte for byte, a possible file of people.

**Test.** The last two cases of `test_an_undeclared_species_is_refused_with_what_shows_it` in `tests/genotypes/test_species.py`.
