# N16: One flipped bit in a volume makes the node replace a sound index

Status: fixed. Found by a testing model.

**How it showed.** One bit was flipped in the size of one record. The node rebuilt the index at its next start, with 66 entries of 110, and after an
erasure 25 of 320 confirmed objects could not be read.

**Cause.** The fix of [L17](L17-a-damaged-index-made-final.md). Its walk followed a rotted size to a later record, or to bytes that look like a
deletion, and dropped all records in between. A bit in a deletion's key could likewise delete a neighbour, since keys are consecutive.

**Fix.** Where the index and a header agree about a record, that record is certain (`ops/seaweed/volumes.py`). The walk never steps over one, and no
record that is less certain can replace or delete it while it has a name.

**Cost.** The headers of one volume are held in memory during its check. They are still read once.

**Test.** `tests/store/test_damage.py::test_no_flipped_bit_in_any_header_costs_another_object`, which failed without the fix. Once, outside the suite, every bit
of the keys and sizes in the headers of three real volumes was flipped (13,824), and every bit of their indexes (14,688). None cost another object;
before the fix one did.
The files `test_damage.py` and `test_strangers.py` passed 10 runs of 10, two at a time on a busy machine, but not on two pinned cores.
The first case now costs only the rotted object, 1 of 160.
