# N3291: What another program changes in a download's draft gets the final name

Status: open. Found by a reviewing model.

**How it shows.** Four bytes of a `.npy` draft are overwritten while its download is still open. The table gets its name, with a wrong entry and without an error. `kinmul verify` would find it.

**Cause.** Each tile is checked against its hash as it arrives. A draft is read again only when an interrupted download is resumed.

**What a fix needs.** A second reading of the whole file before it is named, as [the design](../the-draft.md) says. That has not been tried. It would still leave the moment after that reading, and the finished file is no safer from other programs.

**Test.** The expected failure in `tests/open_bugs/test_changed_drafts.py`.
