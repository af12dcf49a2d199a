# R10: Leads that nobody has followed

Status: settled. Found by a testing model.

**What is known.** These were seen once or come from reading the code.

Seen once:

1. A colleague's queued job keeps an erased user's genotypes. They enter new backups, while `kinmul user data` lists nothing.
2. Without `--verify`, a backup exited with 0 although neither the store nor the backup's folder had a sound copy of two chunks.
3. The page's `.grm.sp` rounded a tie in the ninth digit otherwise than the command line.
4. For a stored cohort of sheep, the service counted the autosomes 23, 24 and 26 as X, Y or MT. By the code, the filter that it then advises is refused.
5. A VCF whose FORMAT is `DP:GT` is read, where plink2 sees only missing calls.

By the code:

6. A restore compares another branch's audit entries without their times, so an equal ID could hide a later `unshare` there.
7. A job that yields to another gives up its reservation, and may then wait or fail although its answer would have fitted that (N155).
8. Beside one very long job, a user's tiny jobs may rank behind others' medium ones (N205).
9. An address at which a web server answers 400, 401 or 403 ends a client's failover (N221). A refusal may leave an unfinished filtered upload (N213).
10. Settings out of range: shown and fixed as [N320](N320-settings-out-of-range.md).
11. With five store nodes or more, Ceph may now give up on several at once (N265). Only kinmul's own test of the room then keeps the others from filling.

**What became of them.** Leads 1 to 4 are N282, N300, N346 and N365. Lead 6 is N301, 8 is N370, 9 is N368 and N369, 10 is N320, and 11 is N290. All of those are fixed.
Lead 5 gives the calls that the file states, and was left. Lead 7 is real, and is a third case of [N203](N203-misleading-first-tiles-fail-a-sparse-job.md), which is fixed.
