# N727: If samples are numbered, `keep` or `train` can take a copy of `pairs.unrelated()`, such as `sorted(...)`, for IDs

Status: fixed. Found by a testing model.

**How it showed.** With the IDs 1 to n, `keep=sorted(pairs.unrelated())` took each person's predecessor, unless the set had row 0.

**Cause.** The rows of N713 remember whose they are, but a plain list of them does not, and integers are IDs.

**Fix.** Integers are refused if they could all be row numbers, now or before a filter, and would then mean other people. Texts are IDs, and so is a Series called IID.
Integers that each remember their row were considered, but `np.array` forgets those too.

**Cost.** A program that gives small numbered IDs as integers must give them as texts.

**Test.** `test_a_copy_of_an_unrelated_set_is_not_taken_for_ids` and the two after it, in `tests/genotypes/test_identity.py`.
