# Kinship as plink2 gives it

Researchers will hold our table against plink2's, so where the definition leaves a choice we take plink2's.

**Products.** Without missing calls two suffice, G·Gᵀ and H·Hᵀ (H marks heterozygous calls), both unsigned, with each
sample's own counts. With missing calls it takes five. The fifth, X·Xᵀ with X = G − 1, must be signed: the unsigned way to count
opposite homozygotes takes two products.

**The threshold.** Two machines must reduce a chunk to the same bytes, and no pair at the minimum may be lost. The reducer sums in
integers, and then makes one division and one subtraction in float64, which IEEE 754 fixes on every CPU. Writing the file uses
the same function, so no second formula can disagree at the edge. In bands of 32,768 entries that takes 4 to 7 ns an entry on a busy machine,
against at least 120,000 multiply-adds to make it, so no cheaper first filter was tried.

**No heterozygous calls.** The coefficient is then −∞, or 0/0. We ran plink2 2.00a3.5 on such samples: it prints `-inf` and `nan`, and its
filter drops the first and keeps the second. So do we. An undefined pair is not known to be below the minimum.

**The sixth digit.** On EUR_subset all counts agreed at once, but the digits did not:

| printed by | pairs of 71,631 that differ |
| --- | --- |
| `%.6g` of the double | 15 |
| the exact fraction, ties to even | 1 |
| the double, ties to even within 5e-9 of the last digit | 0 |

All were exact ties, such as 23/12,800 = 0.001796875. The second try was the principled one, and wrong: plink2 rounds its
double, and 0.5 − x had moved −93/12,800 just out of its band.

**Sex chromosomes.** plink2 leaves X, Y and MT out of kinship, so `kinmul kinship` and `grm` do too, and count them in the
provenance. A stored cohort cannot be changed, so there the command warns.

**Alignment drops every A/T and C/G marker**, 7,824 of EUR_subset's 54,051, even where both files spell it alike. Guessing the strand
from allele frequencies would save most, but fails near 0.5 and between populations, in silence. Rather than a list of cases, `_relate`
tries the four ways to read B's alleles and accepts a marker only if exactly one fits. That also settles PLINK's unknown allele, 0.

**Not done.** With a minimum and no missing calls, G·Gᵀ alone decides who passes. H·Hᵀ is needed only for the few who do,
and could be counted directly, which would halve the products.
