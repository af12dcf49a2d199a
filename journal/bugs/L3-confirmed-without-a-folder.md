# L3: A table that is archived as the only store's disk fills is later erased

Status: fixed. Found by a reviewing model.

**How it showed.** With room in `names.sqlite` for one more page, a table of one tile was archived and read back exactly. The next erasure destroyed
it.

**Cause.** SeaweedFS records an object and then its folder, and answers 200 if only the second fails. The object is then in no listing, and
`volume.fsck` takes its bytes for nameless. `Store.put` looked at the folder only when it found the object there already.

**Fix.** `Store.put` lists the folder after its first write there, unless the store is the bundled Ceph. If the folder is missing it writes a marker there, and
fails the attempt unless that brings the folder back. For writes through signed URLs, and those of earlier versions, the node makes lost folders again
before it erases ([L4](L4-one-bit-in-the-names.md)).

**Cost.** Each writer lists each folder once, on the single store and on an operator's S3. It was not timed. A listing after every write was tried first:
obstore asks for 1,000 keys each time, and 3,000 small writes took over three minutes on a busy machine.

**Test.** `tests/store/test_damage.py::test_a_write_is_not_confirmed_without_its_folder`.
The files `test_damage.py` and `test_strangers.py` passed 10 runs of 10, two at a time on a busy machine, but not on two pinned cores.
The first case was played again with the final fix: four tables were archived, and all outlasted the erasure.
