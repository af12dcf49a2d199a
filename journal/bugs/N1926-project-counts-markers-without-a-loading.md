# N1926: `project` places samples too near to zero if the training set lacked their markers

Status: open. Found by simulation.

**How it shows.** Components are computed on a merged cohort, whose training samples all lack some of its markers. `project` then gets samples that have those markers. They lie too near to zero, by the share of their calls that are at such markers.

**Cause.** That of [N1925](N1925-a-projection-shrinks-if-the-training-set-lacks-markers.md). In a `.loadings` file such a marker looks like one with a single allele, so `project` cannot refuse. By the formula, a marker that only very few training samples have does much the same, also in `pca --train`.

**What to do.** Drop the markers that the training samples lack, with `--geno`, before you compute the components.

**A fix** would write no frequency for such a marker, and leave it out of each sample's mean.
