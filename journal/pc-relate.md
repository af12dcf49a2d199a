# PC-Relate: a design, not yet built

`experiments/pc_relate/reference.py` is the float64 reference. With μ a sample's own allele frequency, R = g − 2μ and S = √(μ(1 − μ)), both zero where a call is missing or μ is within 0.01 of 0 or 1,
the kinship is R·Rᵀ / (4·S·Sᵀ), entry by entry.

**The regression is one step.** μ = V·β / 2, where V has a constant and the components. β needs only Gᵀ·V and the missing calls' product with V over the training samples, which is
[a step over samples](jobs-of-several-steps.md) with an answer by marker. β and V can reach the pair job as a cohort of numbers, as loadings do.

**The two ways to race.** The figures are for 1,500 of `biobank.py`'s people at all 60,000 markers, with two components.

| | what is known | what it needs |
| --- | --- | --- |
| two products of rounded factors | With a byte for each, the worst of 1.1 million entries erred by 1.2 · 10⁻⁴. A bound that holds for any input is far wider: about 0.008·(Σ\|Rᵢ\| + Σ\|Rⱼ\|) over the denominator, or 0.015 | Workers make R and S from genotypes, β and V, so the check must make them a second time. The kernel needs dense bytes on both sides, which is its slowest form |
| a screen, and a recount of what passes | 5.3% of the entries did not count, so the plain table with a low-rank correction is not the numerator. The denominator was 0.837 to 0.991 of the product of the rows' lengths | An upper bound on the numerator and a *lower* one on the denominator. Cauchy-Schwarz gives only an upper one. Sᵢ·Sⱼ ≥ ‖Sᵢ‖·‖Sⱼ‖·cos(θᵢ + θⱼ), with θ the angle to the mean row, would do, and costs one number a sample |

The screen could use the fast one-bit kernel, but its numerator is the open problem. Entries that do not count are 1% missing calls and 4% rare alleles. Bounding their part by Cauchy-Schwarz
leaves a slack that has not been measured, and it must be well under 0.0442 to screen anything out. Measure that first.
