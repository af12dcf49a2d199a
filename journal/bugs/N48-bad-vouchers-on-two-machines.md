# N48: On two machines, a maker whose vouchers are always bad is retried without end

Status: fixed. Found by a testing model.

**How it showed.** The real owner and scheduler were played against two machines, of which one spoiled every voucher. A job of six tiles had not ended after 150 rounds, in which up to 900 checks were thrown away, and it did not say that it waited. It was the same if one machine spoiled the vouchers that it relayed as a checker.

**Cause.** A bad voucher ([W5](W5-a-digest-on-one-checkers-word.md)) gets its maker blamed only when two machines have brought one, and on two machines only one checks. The tile then went back to the worker that had its blocks, which was the same maker.

**Fix.** A tile remembers whose attempts came out spoiled, and is next multiplied or decoded on the machine where that has happened least often. The two machines so change roles. Since [H3](H3-one-hanging-disk-stops-jobs.md) the same rule serves for every kind of failure.

**Cost.** The new maker may have blocks to fetch. A faulty checker can still hold up a textbook code, which is [N49](N49-a-textbook-job-with-a-lying-checker.md).

**Test.** The last two tests of `coordinator/test_vouchers.py`. Its stand-in for the workers now also decodes, and takes a pool and a code.
