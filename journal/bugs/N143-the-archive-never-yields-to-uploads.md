# N143: The archive and downloads never yield to uploads

Status: fixed. Found by a testing model.

**How it showed.** By reading, and then on a real ledger: with an upload under way, `is_anyone_uploading` was false.

**Cause.** Its query selected no columns, and `Database.run` returns no rows for such a query (`ledger/archive.py`). It had been so since it was written.

**Fix.** It selects a column.

**Cost.** While somebody uploads, downloads and the tiles that nobody waits for now get a quarter of their streams, as was designed. That has not been timed. [The runs that compared it](../traffic-on-the-reference-pool.md) found no gain, and may have compared two arms that did not yield.

**Test.** `test_an_upload_is_noticed_while_it_is_under_way` in `tests/ledger/test_archive.py`, which failed without the fix. It was not given its ten repeated runs.
