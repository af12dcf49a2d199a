# N180: Four raw errors, and a guessed scale of dosages

Status: fixed. Found by a testing model.

**How it showed.** A raw error came from a table that was read after its client was closed, from a numpy number as `sparse`, from a web page in place of an answer, and from an upload whose remembered key was zeros. A VCF with only DS on X, Y or MT was read on the scale 0 to 2, where plink2 refuses it.

**Cause.** None of these had been thought of.

**Fix.** The table connects again, the number is converted, the page is refused, and the key is replaced. Such a marker is refused, unless it is left out anyway or `--drop-unusable` is given.

**Cost.** None.

**Test.** The last four tests in `tests/client/test_changed_answers.py`. `test_a_dosage_on_x_without_a_call_is_not_guessed_at` is in `tests/genotypes/test_unread_labels.py`.
