# N2000: Requests that read a whole result can fill a coordinator's memory

Status: fixed. Found by a testing model.

**How it showed.** Twenty users each asked twice for the summary of a matrix of 11 MB. The coordinator grew from 141 MiB to 882 MiB. A result may be six times as large, and the number of users has no limit.

**Cause.** Each request read all tiles, and then held them while it waited for one of the three offload processes. `/summary` was limited only for each user. `/pairs` and `/text` gave up their user's turn while they read, so for them even one user had no limit.

**Fix.** The three routes read through `with_all_tiles`, which lets three large results be in memory at once, and one for each user. The same requests now take the coordinator from 161 MiB to 277 MiB. See [One summary of a result](../one-summary-of-a-result.md#an-independent-test).

**Test.** `tests/api/test_whole_results.py`.
