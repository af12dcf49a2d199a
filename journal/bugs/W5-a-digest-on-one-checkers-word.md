# W5: One flipped bit in one checker's report gives a wrong table

Status: fixed. Found by a reviewing model.

**How it showed.** One bit flipped in the task number of a passed check, on its way to the coordinator. The table had 1.5 million wrong entries, and every hash matched. A checker that stored a changed tile and reported its hash had the same effect.

**Cause.** The owner committed whatever digest a lone checker reported, for whichever tile the task number pointed to. It never heard what the tile's maker had stored.

**Fix.** The owner gives each worker of a job a key of its own. A maker hashes the tile's number, digest, size and hash of entries under that key. This voucher travels with the tile to the checker, and with the checker's report to the owner, which believes a passed check only if the voucher fits all that it says (`protocol/vouchers.py`, `OwnedJob._screened`). Otherwise the tile is made again and checked by another worker, and the maker is blamed only if two machines have brought a bad voucher of its. Waiting for the maker's own report would have been simpler, but the last wave is built to wait for no one worker.

**Cost.** The workers' protocol goes from 10 to 11. A maker hashes each tile's entries once more, and the owner computes a few short hashes for each tile. A checker whose reports keep failing this test is passed over tile by tile and named in the coordinator's log, but not quarantined, since its word stands against the maker's. It was timed in turn with fe26d86, four runs each, on eight workers of one idle 32-core machine; a run is the median of five warm jobs. A·Aᵀ of 10,000 x 20,000 took 0.88 s before (0.80 to 0.94) and 0.86 s after (0.82 to 0.93). With 12,000 x 1,000, where hashing counts for most, it took 0.72 s (0.68 to 0.75) and 0.77 s (0.71 to 0.83), and the tasks' CPU time rose from 2.1 to 2.3 s.

**Test.** `coordinator/test_vouchers.py` plays six kinds of false report, and a maker with false vouchers, against the real owner and scheduler.
