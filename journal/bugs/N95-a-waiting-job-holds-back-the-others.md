# N95: Where tables expire, one large waiting job holds back everybody's jobs

Status: fixed. Found by a testing model.

**How it showed.** Tables were kept for 30 days, and the store was 16% full. One user submitted a job that would fit only once another's tables had expired. A third user's small job then stayed queued, and the administrator could not cancel the first.

**Cause.** The fixes of H17 and N76 held room back for tables that will expire, however far off that is, and also for a job that lacked workers.

**Fix.** Only tables that expire within an hour count (`KEPT` in `ledger/room.py`). A waiting job that lacks workers holds nothing back, and neither is the table of a running job that lacks them expected to go. A job's report uses the number of workers that its coordinator's last claim had, so it gives that claim's reason.

**Cost.** Where tables are kept for longer than an hour, later jobs can again pass a large one for as long as an hour's expiries would not make room for it. Its report says how much must be deleted. No rule can spare both: the large job fits only if the others store nothing until the old tables have gone.

**Test.** `test_room_is_held_back_only_when_the_tables_in_the_way_are_about_to_expire` and `test_no_room_is_held_back_while_the_wait_is_also_for_workers` in `tests/ledger/test_room.py`. Both failed without the fix. They passed 10 runs of 10 on a busy machine, none of them on two pinned cores.
