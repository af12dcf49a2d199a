# N1048: Saving to a full disk gives a bare `OSError`

Status: fixed. Found by a testing model.

**How it showed.** The error named neither the file nor a remedy, and was no `KinmulError`.

**Cause.** Nothing translated it.

**Fix.** Every result is written through `together`, which now refuses with `no-room`. An earlier file of that name stays, as before.

**Test.** `test_saving_without_room_names_the_file_and_keeps_the_earlier_one` in `tests/pc_relate/test_job.py`.
