# N1127: A textbook job keeps a tile in one rack, and waits for a store that is down

Status: fixed. Found by a testing model.

**How it showed.** In the simulator, on pools whose other racks' machines had all replied to a stripe. Such a tile counts only once it is archived (P24, P51).

**Cause.** A machine that had no part in the tile was always preferred as its checker, also in the decoder's own rack.

**Fix.** Two machines that replied check it instead, if one of them is in another rack.

**Test.** `test_so_is_a_textbook_codes…` in `tests/scheduling/test_racks.py`.

**Cost.** Such a tile is checked twice.
