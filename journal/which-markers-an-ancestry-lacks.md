# Which markers an ancestry lacks

## The problem

A projection is a mean over a sample's calls. A marker at which one ancestry has no training call carries nothing of it, and pulls its fully typed people towards the others. [The first rule](arrays-that-differ.md#loadings)
took the loading from such markers. But a few samples of low coverage each make a component, and then took away every loading (N2867). So the rule got a floor of ten samples, which brought the fault back for small groups (N2882).
It had four chosen numbers, and each mended one simulation.

## The options

| option | verdict |
| --- | --- |
| Project by least squares, so that each sample is divided by what its own markers carry of each component | Not built. It is exact for any markers, and drops none. But a projection would no longer be the mean that the manual defines. Whoever applies `.loadings` with another program would place a small array twice too far out, and earlier loadings would need a mark in the file |
| Let a marker lack its loading for one component only | Not built. It has the same price in the file, and still needs a test of who lacks what |
| Test whether samples lack the same markers by more than chance | No. Real failed calls are always a little alike, so it always fires, and N2867 returns |
| Compare the training samples' projections with their components | No. Worked out for two ancestries on arrays of two thirds of the markers each, the errors cancel exactly, while a fully typed sample gets two thirds of the way |
| **Work out the misplacement itself, for each ancestry** | Chosen. Its only limit is the 5% that the manual promises |

## The rule

A member's own markers carry more of her ancestry than all markers do, by the covariance of her calls with the other members', over the square of their mean. That is 1 for any group that has half of the markers,
whether it has two members or a thousand, and whatever share of their calls has failed. It is 0 for samples that each lack their own. Where it exceeds 5%, the existing bound on the ridge's shrinking is applied to that ancestry's own count.

- **Ancestries are corners, and not components.** Components of equal strength mix their groups, and a test of each would see only a part of any. The corners of their span do not depend on the mixing.
- **A call is weighed by its rarity.** Otherwise an array that has nothing to do with ancestry would count, and the regression already deals with that.
- **A few markers hardly move the mean,** but a later cohort may have only those. They go if Hoeffding's bound says that chance leaves less than one marker so short.
- **The frequency is the regression's intercept.** An ancestry that has a marker in part gives the right slope and the wrong frequency. The first rule dropped such a marker.

**What we got wrong.** The first version was right with two components, and gave 0.51 with the default of ten. The eight also differ among themselves by more than strangers do, so each became a corner of her own, and no two lacked anything together.
A component now counts only if it would stand out with a diagonal of ones. That also spares single samples of low coverage whose failed calls are alike.

## What it gave

The share of the way that fully typed people are projected from 100 others to their own ancestry, at 12,000 markers of which it has half. Each is one simulation, with two components unless stated.

| training samples, failed calls | Fst | before | now | with all calls | markers kept |
| --- | --- | --- | --- | --- | --- |
| 2, none | 0.4 | 0.45 | 0.87 | 0.87 | 0.50 |
| 8, none | 0.4 | 0.54 | 0.97 | 0.97 | 0.50 |
| the same, ten components | 0.4 | 0.54 | 0.97 | 0.97 | 0.50 |
| 8, 40% | 0.4 | 0.51 | 0.94 | 0.97 | 0.32 |
| 20, 50% | 0.4 | 0.55 | 0.97 | 0.99 | 0.29 |
| 8, none | 0.1 | 0.46 | 0.81 | 0.81 | 0.50 |
| 20, 50% | 0.1 | 0.48 | 0.85 | 0.91 | 0.31 |
| 40, 40% | 0.1 | 0.30 | 0.91 | 0.94 | 0.44 |
| 8 pseudo-haploid, 50%, ten components | 0.2 | 0.35 | 0.73 | 0.80 | 0.22 |
| 1,000 beside 1,000, with 30% of the markers, 2% | 0.01 | 0.98 | 0.96 | 0.99 | 0.30 |

What is left is the shrinking of any projection, since few training calls fit their own noise. It follows the calls at a marker: eight samples with 70% of their calls failed get 0.49 at an Fst of 0.2, with or without the rule.

`verify` has its own arithmetic for all of this, and agreed on 200 of 200 random cohorts.

## What it costs

Two relatives on a small array now count as an ancestry if they make a strong component. Projections then use only that array's markers, which loses precision and moves nobody.
A job with missing calls takes two steps for each corner, as it did for each component, and one or two more.

Whether a component is strong is still decided by 1.25 times the edge of the noise, and the guard against small overlaps keeps its factor of two. Neither was changed.
