# N213: A refused command leaves its uploads in the quota

Status: fixed. Found by a testing model.

**How it showed.** `kinmul.multiply(a, b, p=2, q=2, workers=3)` was refused, and left two nameless cohorts that counted against the user's quota. Each further try left two more. If one cohort was refused, the other stayed, whole or as an unfinished upload.

**Cause.** The command uploads before it submits, and nothing undid the first step when the second was refused.

**Fix.** When an upload, the options, a dry run, the submission or the prefix of `grm` is refused, the client deletes the cohorts that this call has uploaded, and gives up the upload under way. After any other error they stay, since a job may exist. A filtered copy of a stored cohort stays too: the same filters give every command the same copy, so it may be somebody's result, and repeating the command makes no second one.

**Cost.** A command that is corrected and run again sends its genotypes again. `kinmul upload` avoids that. A refusal waits for the other upload's current request.

**Test.** The last three tests in `tests/client/test_bad_input.py`. Repeated later, these cases passed 7 runs of 7. They have not been repeated on two busy cores.
