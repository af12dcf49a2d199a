# N2825: `--mind` ends in a traceback for two cohorts of which one has X

Status: fixed. Found by a testing model.

**How it showed.** `kinship a.bed b.bed --mind 0.1` raised a ValueError.

**Cause.** Without `--align`, `--mind` comes before the two are paired, and it took one list of chromosomes for both.

**Fix.** Cohorts of different widths are filtered each by its own.

**Test.** `tests/genotypes/test_shifted_labels.py`.
