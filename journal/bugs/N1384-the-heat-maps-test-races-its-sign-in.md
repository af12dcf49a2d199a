# N1384: The test of the heat map fails now and then on a busy machine

Status: fixed. Found by the suite.

**How it showed.** Once, at a load of about 70: "the token is unknown or was revoked".

**Cause.** Since N161 the page makes a pass before it keeps a credential, which takes a request. The test called the page's code straight after pressing the button.

**Fix.** It first waits until it is signed in. No other test uses the credential so early.

**Cost.** None.

**Test.** `tests/api/test_page.py`, `test_the_heat_map_holds_the_tables_own_entries`.
