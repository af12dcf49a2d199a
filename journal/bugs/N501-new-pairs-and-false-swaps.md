# N501: `--new` calls every old ID that two cohorts share a swap

Status: fixed. Found by the independent check.

**How it showed.** It was found by reading, before any release.

**Cause.** The review takes two samples of one ID for two people if their pair is not listed, and `--new` lists no old pair.

**Fix.** It judges only pairs with a newcomer.

**Cost.** None.

**Test.** `test_an_id_whose_pair_was_not_computed_is_not_called_swapped` in `tests/growing/test_parts.py`.
