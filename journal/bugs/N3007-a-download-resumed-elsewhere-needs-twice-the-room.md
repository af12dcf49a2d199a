# N3007: A download that is resumed on another machine needs twice the room

Status: fixed. Found by a testing model.

**How it showed.** A download was interrupted at nine tenths, and resumed under another host name in a folder with room for 1.5 times the table. It failed for lack of room, and the draft was gone. An early power cut did the same on one machine, since the host's name in the lock had not been synced.

**Cause.** Another machine's draft was copied whole, since its lock may not reach here and its command may still write.

**Fix.** Its bytes still go into new files, but from the end and 16 MiB at a time, and the old file is cut before each piece is written. So an empty lock costs time and no room.

**Test.** `test_a_draft_from_another_machine_takes_no_more_room_on_its_way` in `tests/client/test_drafts.py`.
