# N1922: VanRaden's matrix inflates the entries of a smaller chip, without a note

Status: fixed. Found by a testing model.

**How it showed.** On a small chip of common markers the diagonal was 1.37 for 1.00, and dam and calf got 0.67 for 0.49.

**Cause.** A pair's terms are averaged over its own markers, and divided by the mean variance of all. That is the documented formula.

**The first change was no fix.** The numbers stayed. A warning names the samples whose markers' mean variance [chance cannot explain](../undefined-and-rescaled-entries.md), with the factor and what to do. It judges each sample's markers, and not the overlap of two chips.

**Fix.** [The formula has changed](N2855-vanraden-inflates-pairs-across-two-chips.md), and that file names the tests. The warning and its tests are gone.
