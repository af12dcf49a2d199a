# N1626: Default PC-Relate can take a few admixed strangers for relatives

Status: open. Found by a testing model.

**How it showed.** In simulated cohorts of 600 to 1,500, three to eight half-African people got no component, and strangers among them reached 0.09.

**Cause.** [N1624](N1624-a-diverse-minority-makes-components-of-noise.md)'s fix allows them more noise, and their ancestry then no longer stands out. That fix stays, since it had been up to 108 false pairs.

**What is left to try.** Judge a component by the variance that remains once it is taken out. No fix was tried. Until then, give the components with `--pcs`.

**Test.** `tests/open_bugs/test_few_admixed.py`, expected to fail. It passes without N1624's fix.
