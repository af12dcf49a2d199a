# N2880: An indel at another position of its repeat is filled with 0/0

Status: open. Found while the matching of markers was rewritten.

**How it shows.** A panel and a genome both delete one AT of GATATATC, and write that four bases apart. Under `--absent ref`, the carrier gets 0/0 at the panel's marker.

**Cause.** The two lines do not overlap, so the panel's site seems absent from her file. Only the reference genome could show that they are one variant, and kinmul does not have it.

**What was done.** [The new matching](../markers-are-matched-once.md#what-is-left) leaves a site unfilled where one of her lines could be its variant, which does not reach this case. `bcftools norm -f GENOME` on both files avoids it.

**Test.** `test_an_indel_at_another_position_of_its_repeat_is_not_filled` in `tests/open_bugs/test_silent_errors.py`.
