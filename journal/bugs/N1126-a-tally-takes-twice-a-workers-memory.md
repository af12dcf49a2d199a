# N1126: A tally takes twice a worker's memory

Status: fixed. Found by a testing model.

**How it showed.** Three lists of 8,388,608 weights took a worker of 512 MiB to 1.1 GB (P113).

**Cause.** All lists were expanded to 64 bits and copied twice, for two requests at once.

**Fix.** Long lists are kept in 32 bits and tallied one after another, for one request at a time.

**Test.** `tests/worker/test_long_tallies.py`.

**Cost.** Beyond 1.4 million markers, the rows are read up to three times.
