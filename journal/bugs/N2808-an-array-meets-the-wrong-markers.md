# N2808: An array of frequencies meets the wrong markers

Status: fixed. Found by a testing model.

**How it showed.** With a genome as the first cohort, an array for `read_freq` gave strangers a relationship of 0.49.

**Cause.** Filled sites were put behind the genome's own, so her genotypes decided the order. Only the array's length was checked.

**Fix.** A filled cohort takes the other's order, and two filled ones are sorted by position. An array is refused if matching has changed either cohort's order, or if a stored merge has its filled sites last.

**Test.** `tests/client/test_marker_files.py`; `tests/genotypes/test_variant_sites.py` compares the order.
