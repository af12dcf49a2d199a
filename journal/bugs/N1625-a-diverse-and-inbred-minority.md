# N1625: Default PC-Relate can find components of noise in a minority that is both very diverse and inbred

Status: open. Found by a testing model.

**How it showed.** The minority of [N1624](N1624-a-diverse-minority-makes-components-of-noise.md), with an inbreeding coefficient of 0.2 or more, still gets components of noise, which distort its kinships. Up to 0.12 it does not.

**Cause.** A sample's variance is estimated from its heterozygous calls, either as inbreeding or as diversity. Here the one hides the other.

**What is left to try.** Estimate each sample's variance from its residuals after a first search, and search again. That was not tried.

**Until then,** give the number of components with `--pcs N`, or use `--maf 0.05`.

**Test.** `tests/open_bugs/test_inbred_minority.py`.
