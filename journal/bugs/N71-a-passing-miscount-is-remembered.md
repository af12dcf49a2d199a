# N71: On two machines a passing miscount blocks an upload, and a sick machine slows each chunk

Status: fixed. Found by a testing model.

**How it showed.** By reading the fix of [H9](H9-one-sick-machine-fails-sound-jobs-and-uploads.md). After one miscount on a pool of two machines, every later try of that upload met the same disagreement. And if the only other machine could not count, each chunk waited 10 s for it.

**Cause.** Workers remembered their counts, and the same ones were asked each time.

**Fix.** A second count is never remembered, and two machines that differ both count afresh before the upload is refused. After a second count has failed to come, the next ones get half a second, until one comes.

**Cost.** For that time a second machine that is merely slow is not heard.

**Test.** The last two tests of `tests/coordinator/test_second_opinions.py`.
