# Which components PC-Relate gets

**The problem.** With no options the command must choose its components. `kinmul pca` takes ten, and converges them all. At 200,000 x 60,000 that took 62 s on 152 workers, nearly all of it for components that are noise.
In a small cohort each such component also adds about 0.5 / samples to every kinship's scatter.

| option | |
| --- | --- |
| ten converged components, and a regression job | It is what `--pcs 10` does. The leaders sketch the cohort twice |
| those that have converged after a few passes | Not built. In a small cohort noise converges too |
| those well above the last candidate | Not built. Twenty equally distinct populations would give none |
| **those above the Marchenko-Pastur limit, after seven passes, in one job with the regression** | Chosen |

The limit (1 + √(samples / markers))² is known beforehand, so the passes can be shifted by the roots of a Chebyshev polynomial over the noise, and need no basis and no test of convergence. That is 17 steps, where ten components took 663.

Three more rules were chosen on paper.

- The search leaves out alleles under 1%, and drops a component that is half one sample. Such a component predicts that sample's own genotypes, so its relatives would vanish.
- Linkage lifts the noise over the limit in a large cohort. So a component must be able to change some kinship by 0.002.
- A component needs 15 training samples.

**What it gives.** On 21,000 simulated people of three ancestries with linkage, at 60,000 markers with 1% missing, less 10 contaminated and 40 poorly called ones, it keeps two components, among 18,510 training samples.
There is no false pair at 0.0442. It finds all 10,840 closer pairs, and 1,511 of 1,600 cousins (94.4%). On six one-core workers KING took 6.0 s, the components 4.1 and the pairs 7.9.

KING's cutoff rises with few markers, since strangers would otherwise empty the training set. KING and the last job compute the same product. Keeping it would take 4 bytes a pair, so it is computed twice.
