# R3072: A PCA may fail on a disk that is full only for a while, and its shares may fill a disk

Status: open. Found by a reviewing model.

These were read in the fix of [N3070](N3070-a-pca-stalled-when-a-worker-died.md), and have not been shown.

- `holding._in_room` sees only its own worker's jobs. If tiles or a neighbouring worker fill the disk for a while, the job fails where it should wait. `matrix/asking._agreed` does the same if the leader lacks room and the keepers are only away.
- `paged.allocate` lets shares, even spares, take the whole disk. That can starve tiles, or a ledger or store on the same disk.
- If no leader has room for the share that checks a wrong reply, `Holder.make_afresh` fails the job and accuses nobody.

**Considered, and not built.** A holder could have the job wait while tiles lie on its disk. But a busy worker always has some, so a job that can never fit would wait for as long as other jobs run, where it now fails with the cause.
That needs the size of all the job's arrays, which [nobody knows beforehand](N3071-a-pca-with-uneven-missing-calls-never-ended.md). None of the three gives a wrong answer.
