# N320: A period, size or count that cannot work was accepted

Status: fixed. It was lead 10 of [R10](R10-leads-that-nobody-has-followed.md), and a testing model showed it.

**How it showed.** `policy.abandon_uploads_s=0` dropped uploads while they were being sent. With `1e12` or `inf` the ledger's
collection failed as a whole, so deleted cohorts never left the store (P48). A negative `token_lifetime_s` issued dead tokens.

**Cause.** Only types were checked. [N280](N280-a-negative-period-deletes-at-once.md) had added a test for the sign of two settings, which mended one case and not its kind.

**Fix.** Each number in `config.py` is annotated with a `Range`. One function checks them all: when the file is read, for each `--set`,
and before `init` or `up` writes a file. Periods end at a century, which PostgreSQL, Python and Go can all add to a date. Sizes end where
their sums still fit 64 bits. Tables, tokens and uploads last a minute at least, which also catches `keep_tables_s=30` meant as days.

`msgspec.Meta(ge=, le=)` was the other way. It cannot say "0, or from 60", and its message names only the bound that was passed.
Checking in `__post_init__` would have kept the ledger's tests from building a policy with a period of microseconds.

**Cost.** A node whose file has such a value does not start until it is mended.

**Tests.** `tests/ops/test_settings.py`. One fails for any future number without a range. Another runs the service with every period and count at each end of its range.
