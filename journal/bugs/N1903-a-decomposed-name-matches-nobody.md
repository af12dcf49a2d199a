# N1903: A name in decomposed Unicode matches nobody in `--remove`

Status: fixed. Found by a testing model.

**How it showed.** A list wrote é as e and an accent, and the cohort as one character. The sample stayed in the result.

**Cause.** IDs were compared character by character.

**Fix.** An ID that the cohort does not have is looked up in its composed form (NFC). That holds for everything that is given per sample. Markers' names are still compared exactly.

**Test.** `test_an_accent_may_be_one_character_or_two` in `tests/genotypes/test_identity.py`.
