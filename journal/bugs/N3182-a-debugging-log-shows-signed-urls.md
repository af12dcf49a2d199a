# N3182: A user's debugging log shows signed URLs

Status: fixed. Found by a testing model.

**How it showed.** With `logging.DEBUG`, a long download wrote each URL with its signature to the user's log.

**Cause.** [Downloads by pyqwest](../the-clients-link.md), which no release has. The filter covered only the logger of httpx.

**Fix.** It covers pyqwest's loggers too.

**Test.** `test_a_users_debugging_log_shows_no_signature` in `tests/client/test_bulk.py`.
