# N3005: `fetch` stays for minutes after Ctrl-C

Status: fixed. Found by a testing model.

**How it showed.** The service froze in the middle of a download. The command exited 240 s after Ctrl-C, and left alone it stayed after printing its own error.

**Cause.** A read left its 16 threads behind, and Python waits for them before it exits. Each queued for the download's share, and then waited a whole timeout.

**Fix.** A read closes its `Download` as it ends, for whatever reason, and each of its requests then ends within a quarter of a second. An upload's chunks end in the same way.

**Test.** `test_a_read_that_is_interrupted_ends_its_requests_though_the_gateway_is_frozen` in `tests/client/test_downloads.py`.
