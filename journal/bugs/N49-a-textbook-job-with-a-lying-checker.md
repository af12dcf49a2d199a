# N49: On two machines, a checker that spoils every report keeps a textbook job busy for ever

Status: fixed. Found by a testing model.

**How it showed.** The real owner and scheduler were played against two machines, of which one spoiled the voucher in every report of a check. A job with a textbook code was made again and again, and did not say that it waited. Nothing wrong was committed.

**Cause.** A tile that is decoded from replies of both machines needs a check by each. So it does not help that the two change roles, as they do since [N48](N48-bad-vouchers-on-two-machines.md).

**Fix.** Once a tile has come out spoiled eight times, the job says that it waits for a worker on another machine, and the checker rests for 5 s after each further attempt. So it waits as it does for any dispute between two machines, and goes on when a third joins or the fault ends. Since [N1133](N1133-two-machines-and-a-spoiling-checker.md) it comes to that only if both machines spoil.

**Cost.** None for a sound pool.

**Test.** `test_a_textbook_job_whose_checkers_all_spoil_says_so_and_stops_making_its_tiles_again` in `tests/coordinator/test_vouchers.py`.
