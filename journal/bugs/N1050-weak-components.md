# N1050: Weak components might exceed 10⁻⁴, and some jobs fail where plink2 answers

Status: settled. Found by a reviewing model.

**How it showed.** One of 711 cohorts once erred by 1.02 · 10⁻⁴. The guard that followed rests on an estimate.

**The error was not found again.** 1,200 awkward cohorts, two thirds of them nearly identical lines, ran both ways against float64. The worst answer erred by 5.1 · 10⁻⁵. None failed on the way that such cohorts take. 25 failed when forced through the kept matrix, which serves only over 5,000 samples.

**The failures follow from the promise.** Components are stored as float32, and a job must fail if a residual exceeds 10⁻⁴. Where the first eigenvalue is tens of thousands of times the last, rounding the exact component gives about that residual: 3 · 10⁻⁴ in the test, and 0.7 to 1.1 · 10⁻⁴ in four other cohorts that failed. The message asks for fewer components.

**Test.** `tests/steps/test_weak_components.py`.
