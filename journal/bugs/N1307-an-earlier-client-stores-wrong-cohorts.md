# N1307: An earlier client is not refused where it aligns, lists or appends wrongly

Status: fixed. Found by a testing model.

**How it showed.** Against today's service, a client of 45c0c932 called two strangers duplicates, and added a repeated batch twice.

**Cause.** Those bugs lie in the client, which reads the files and sends no version.

**Fix.** It is known by two signs together: httpx's own `User-Agent`, and the steps that it records in a cohort's labels. Its uploads and views are refused if they used `--align`, `--absent`, `--keep`, `--remove` or `--mind`,
and so are its appends and its models for PC-Relate. Refusing every job was not chosen. The only sign there is `Kinmul-Attempt`, which other programs send too, and plain products were always right.

**Cost.** Those commands need an upgraded client, and learn that only when the upload ends. A program that uses httpx and copies such steps must set a `User-Agent`.

**Test.** `tests/api/test_earlier_clients.py`. Each fails with the fix taken out.
