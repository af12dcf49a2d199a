# N1381: The web page goes on saying that a tile is being recomputed

Status: fixed. Found by a testing model.

**How it showed.** A rotten tile gave the error, rightly. It stayed after the repair, until the page was reloaded (P102). So did the error of one failed request for tiles.

**Cause.** The page read a result again only if it saw the job's `repairing` change, and a small repair falls between two of its looks. Only the manifest had a second try, and each of four kinds of picture handled its own errors.

**Fix.** `web/reading.js` fills every such place, and tries again while a failure may pass. A tile that the service calls lost is final.

**Cost.** An open page repeats its reading meanwhile, at pauses that grow to 20 s.

**Test.** `tests/api/test_page.py`, `test_a_damaged_result_shows_once_it_has_been_computed_again`. The same search tried a failed job and TLS (`test_page_tls.py`), and found nothing.
