# S3: Anybody without a token can fill the store machine's disk

Status: fixed. Found by a reviewing model.

**How it showed.** An unsigned `POST` of a form to the bucket was copied to a file in `TMPDIR`, which stayed for as long as the connection did.

**Cause.** SeaweedFS takes it for a browser's upload, and spools the whole form before it looks for the signature.

**Fix.** The gateway gets a temporary folder that cannot exist, so it discards such a form. kinmul posts none. The gateway's connections, and the
memory that each takes, are still not bounded.

**Cost.** None is known.

**Test.** `tests/store/test_damage.py::test_an_unsigned_form_is_not_written_to_disk`.
The files `test_damage.py` and `test_strangers.py` passed 10 runs of 10, two at a time on a busy machine, but not on two pinned cores.
