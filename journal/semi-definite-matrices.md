# Semi-definite matrices

**The problem.** A matrix in which every pair has all markers is semi-definite by its formula. Its terms are rounded to u = 2⁻²³, which moves its zero eigenvalues, and rrBLUP stops at −10⁻⁶.
There are two kinds. The vector of ones is always one, and moves by the samples times the mean rounding. With more samples than markers there are many, which move by about
−3·10⁻⁸ for each sample to a marker ([the measurements](bugs/N2694-rounding-can-make-a-matrix-of-few-markers-indefinite.md)).

| option | what it gives | why not |
| --- | --- | --- |
| add to the diagonal | any margin | it breaks the bound of 10⁻⁷ on each entry |
| raise each marker's three diagonal terms until its rounding error is semi-definite | a proof for the terms, at any size | a term then errs by up to 2u, so it needs 25 bits. That takes a second limb from a frequency of 6% down, and a second rule in the screen and in both checks |
| 38 bits for every whole matrix | a proof: n entries of 2⁻³⁸ move no eigenvalue by 10⁻⁶ up to n = 250,000 | two limbs for every cohort of common markers, though the usual one has no such eigenvalue |
| **lift every plan by u/16, and take 38 bits from five samples a marker** | that proof where the eigenvalues exist, and no cost elsewhere | chosen |

The first two were worked out and not built. Below five samples a marker the claim rests on the measurements, which give about −1.5·10⁻⁷ there, and on a test at that limit. It is no proof.
If many very rare markers leave no room for 38 bits in a sum of 64, the plan takes as many as fit. The files' own rounding to float32 is not counted.

**What it costs.** The lift costs nothing. Fine rounding doubles the products of a cohort without rare markers, and its tiles compress less. A screened sparse matrix keeps 23 bits, since the screen is built on them and it is not
semi-definite anyway, so its bits then differ from the whole one's. At first every sparse matrix kept 23, but a test of equal bits failed on a cohort of 150 markers, and the manual promises them. The number of bits is fixed, and does not follow n, so a growing cohort computes its old tiles again only once.

The workers' check already took the bits from the plan. A flag in the reducer keeps earlier results from being reused, and lets their tiles be repaired by the old rule.
