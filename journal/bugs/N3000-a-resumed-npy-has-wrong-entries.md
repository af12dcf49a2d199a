# N3000: A resumed .npy has wrong entries

Status: fixed. Found by a testing model.

**How it showed.** A download to `table.npy` was interrupted, and so was a smaller table's download to the same path. `kinmul fetch` of the first then said "exact and checked", and 4.6 of its 64 million entries were wrong.

**Cause.** The writer discarded a draft of the wrong size, but the seals of that draft stayed. A band that the new file did not have yet was hashed in an empty buffer, so a block of zeros passed its old seal.
The band was later written from a reused buffer, which had another band's entries in that block. It takes a tile of only zeros.

**Fix.** The writer owns the seals, and a draft that is begun afresh has none. A buffer always begins as what the file holds, so a block's hash is that of the file's bytes, and a band that is written in part has zeros elsewhere.
The second change alone makes a draft of 0.3.0 safe, whatever seals lie beside it. Zeroing takes 0.06 CPU-seconds a gigabyte.

**Tests.** `test_seals_do_not_vouch_for_a_draft_that_another_table_has_replaced` and `test_a_band_that_is_written_in_part_has_no_entries_of_another`, in `tests/client/test_drafts.py`.
