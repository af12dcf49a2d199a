# N1135: Unless the operator sets a quota, one user can fill the store

Status: open. Found by a reviewing model.

**How it shows.** Other users' uploads are then refused as `no-room`, and their jobs wait (P36). Nothing is lost.

**Cause.** `policy.quota_bytes` is off by default.

**Not tried yet.** A share of the store that no single user may take. It would refuse a lone researcher's upload that fits today.

**Test.** `tests/open_bugs/test_long_waits.py`.
