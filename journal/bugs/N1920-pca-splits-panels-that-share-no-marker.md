# N1920: A PCA splits one population whose panels share no marker

Status: fixed. Found by a testing model.

**How it showed.** One population was typed in halves, on two panels without a common marker. PC2 split the halves by 40 deviations. There was no note, and `verify` passed the result.

**Cause.** A pair without a shared marker has no entry, and the PCA took it for 0.

**Fix.** The job fails if two training samples share no marker, and `verify` fails such a result of an earlier version. No earlier PCA with missing calls is reused. [The journal](../undefined-and-rescaled-entries.md) has the method.

**Cost.** Two nearly empty samples now make the job fail, where one still may train. The message says to use `--mind`.

**Test.** `tests/steps/test_shared_markers.py`, and `tests/cli/test_undefined_entries.py`.
