# N2822: Values still meet the wrong markers after N2808 and N2809

Status: fixed. Found by a testing model.

**How it showed.** A merge whose first part had a carrier at every site kept that part's order and names, so an array in the panel's order gave strangers 0.32. And `df.mean() / 2` went by position to a frame whose numbered columns had been shuffled, which 0.3.0 had right.

**Cause.** The order went by whether a site had been filled, to spare old results, and so by the genotypes. A default index was discarded before the cohort was known.

**Fix.** The order goes by the word alone. An index of numbers is a label if the markers' names are column numbers.

**Test.** `tests/genotypes/test_matching.py` and `tests/client/test_marker_files.py`.
