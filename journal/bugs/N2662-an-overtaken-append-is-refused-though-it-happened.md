# N2662: An overtaken append can be refused although its batch was appended

Status: fixed. Found by a testing model.

**How it showed.** Two appends with one key ran at once, and one of them ended. The power was cut a second later. The other raised `Refused`, with "upload … is complete, and takes no more chunks".
A refusal means that nothing was changed, but the batch had been appended.

**Cause.** After a refusal, `Uploader.finish` asks whether a twin has completed the upload. If nobody answered that question, it passed the refusal on.

**Fix.** The caller gets `Unavailable`, and can repeat the append.

**Test.** `test_a_refusal_is_passed_on_only_if_the_upload_is_known_not_to_be_complete` in `tests/client/test_sending.py`.
