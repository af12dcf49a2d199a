# H11: A done table cannot be read while its holders cannot reach the store

Status: fixed. Found by a reviewing model.

**How it showed.** Two of six workers could not reach the store. A tile that lay on just those two was never archived, and every read of its done table ended in `Unavailable`.

**Cause.** A holder that answers was never given up, whatever it achieved (`coordinator/archive/backlog.py`). Its calls also kept their streams from other holders.

**Fix.** A holder whose last call copied nothing counts as failing. If all of a tile's holders do, the coordinator fetches the tile from them, checks its digest and writes it to the store (`Relay.copy`). If that keeps failing too while the store answers, as when their disks hang, the tile is computed again. Calls to failing holders have a few streams of their own.

**Cost.** The first reader waits for one failed call, which is 8 s. Such tiles pass through the head and a coordinator, four at a time.

**Test.** `archive/test_relaying.py`, and the last two tests in `archive/test_backlog.py`.
