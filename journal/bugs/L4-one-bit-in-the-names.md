# L4: One flipped bit in `names.sqlite` makes the erasure destroy readable objects

Status: fixed. Found by a reviewing model.

**How it showed.** After one bit had flipped in the name of the folder `tables`, all tables still read back exactly. The next erasure destroyed them.

**Cause.** An object is read by its own row, but `volume.fsck` finds objects by walking the folders' rows. SQLite has no checksums, so nothing noticed
that the walk was cut short.

**Fix.** Before it purges, the node reads every row (`ops/seaweed/names.py`). It requires a sound B-tree, rows in order, the right hash of each
directory, entries that can be decoded, a row for every folder, and bytes in a volume for every name. It makes a missing folder again. After any other
fault it purges nothing, and says why in its log and in the note that `kinmul doctor` reads. Rows that have vanished without a trace, as when an older
file is put back, are not noticed by this check; see [N40](N40-the-names-go-back.md).

**Cost.** Each erasure reads all names once more, and holds their keys in memory. While the names are in doubt, bytes that a crash left nameless stay
on the disk. kinmul now depends on how SeaweedFS encodes a row.

**Test.** In `tests/store/test_damage.py`: `test_folders_whose_rows_are_lost_are_made_again`,
`test_nothing_is_erased_by_names_that_are_in_doubt_and_doctor_says_so` and `test_no_flipped_bit_in_a_row_hides_an_objects_bytes_unnoticed`.
The files `test_damage.py` and `test_strangers.py` passed 10 runs of 10, two at a time on a busy machine, but not on two pinned cores.
