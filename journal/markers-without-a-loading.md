# Markers without a loading

## The problem

A sample's projection is a mean over its calls. A marker that the training samples lack has a loading of 0, and it still counted in that
mean. So the samples of a larger array were placed too near to zero, by `pca --train`
([N1925](bugs/N1925-a-projection-shrinks-if-the-training-set-lacks-markers.md)) and by `project`
([N1926](bugs/N1926-project-counts-markers-without-a-loading.md)).

The first fix refused a job if over 5% of a sample's calls were at markers that no training sample has. A simulation showed that one
training sample was enough to get past it ([N1980](bugs/N1980-a-few-training-samples-halve-a-projection.md)). There were three populations,
two components, 6,000 markers and 400 training samples, most of which had only half of the markers. The table says how far out the fully
typed samples were projected, where 1 is right.

| training samples with all markers | 0 | 1 | 3 | 10 | 20 | 40 | 100 | 200 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| with the refusal | refused | 0.50 | 0.59 | 0.74 | 0.85 | 0.91 | 0.95 | 0.97 |
| now | 1.005 | 1.005 | 1.005 | 1.005 | 1.005 | 1.005 | 0.95 | 0.97 |

## The options

Only the last was built. The others were judged on paper.

| option | why not, or why |
| --- | --- |
| Refuse | The input is ordinary, and has a right answer. |
| Divide by the squares of the loadings that a sample covers, as least squares does | It needs no mark in the file. But a loading from five samples is mostly noise, whose square counts too: the estimate for that case was 0.74. It would also change every projection with a missing call. |
| Store a weight for each marker | It is the most exact, but adds a column to `.loadings` and to the tiles, and the weight differs by component. |
| Undo the ridge | It magnifies the noise of the worst markers, and does nothing for a marker that one sample has. |
| **Give such a marker no loading, and do not count it** | Chosen. The file keeps its columns, and the marker's frequency is `nan`. |

**One mechanism.** `marker_subset.at_markers` runs any steps as if the cohort had only some markers. The whole PCA runs at the markers that
some training sample has, so its bits are those of the cohort without the others. The fitted loadings and every projection run at the
markers that have a loading. A cohort with missing calls pays two more steps.

**Which markers get a fitted loading.** The ridge leaves about n / (n + 4) of a slope. A marker is kept if that is at least 95% of what is
left at the marker of the median training call, which is the tolerance that the manual gives a projection. The limit decides nothing about
the data: on either side of it a projection is right on average, and a marker that is left out only costs some precision. Because it is
relative, at least half of the training calls always count, however small the cohort.

**A wrong guess.** The loadings were fitted only if summed ones misplaced the training samples as a whole, and that seemed enough. It was
not. Take 1,000 training samples, of which 1, 5 or 20 have a small array with 60% of its markers to itself. They weigh too little to fail
that test, and the other samples of their array were projected to 0.37, 0.44 and 0.67. A summed loading is in proportion to its marker's
training calls, so one exact step gives each sample's factor. The loadings are now fitted if any sample's is over 5% from 1.

**What remains.** The ridge is heavier on a component that few samples carry, so just above the limit a projection can be somewhat more
than 5% short: 0.945 with ten components and 100 of 400 samples. And only the samples of the PCA's own cohort decide whether the loadings
are fitted. Plain sums still shrank a sample of `project` that has mostly those markers which many training samples lack
([N2060](bugs/N2060-summed-loadings-shrink-a-later-sample.md)). This was measured with two populations, one component, 300 training samples and
20,000 markers. Some training samples lacked a part of the markers, and 100 later samples had only that part. The table says how far out those
were projected, where 1 is right. A star means that the loadings were fitted.

| part of the markers | lacked by 5% | 10% | 25% | 50% | 90% |
| --- | --- | --- | --- | --- | --- |
| 1% | 0.95 | 0.89 | 0.74 | 0.51 | 0.09 |
| 4% | 0.95 | 0.89 | 0.74 | 0.51 | 0.08 |
| 10% | 0.95 | 0.89 | 0.74 | 1.00\* | NaN\* |
| 20% or 40% | 0.95 | 0.90 | 0.99\* | 0.99\* | NaN\* |

So the factor is the markers' call rate, as the theory says. These fixes were judged on paper:

| option | verdict |
| --- | --- |
| Fit the loadings if the worst marker could shrink a sample by 5% | It is sound, but one bad marker would change the result of an ordinary cohort. |
| Fit them if the worst 1,000 markers could, since a sample with fewer calls is named anyway | It is sound too, but 1,000 are the worst 0.2% of a usual array, so most real cohorts would be fitted. |
| Fit them if the worst tenth could | The tenth is a tuned threshold, and the first two rows above would remain. |
| Bound the factor in `project` by the cohort's number of missing calls, which the provenance has | With 1% missing, it would refuse any sample with under a fifth of the markers. |
| Store each marker's training calls with its loading, and let `project` divide by each sample's exact factor if that is over 5% from 1 | It is exact, and changes no ordinary result. It needs a new column in the tiles, in `.loadings` and in the web page's download. |

## Evening the sums

None of those was built, because the division can be done once, before the loadings are stored. Where a marker's training calls are over 5% from
their mean, its sum is multiplied by the mean and divided by its own count. Every marker is then within 5% of the right scale, and so is any mean
over markers. The files keep their columns, and the components and eigenvalues keep their bits. A marker with too few calls for a fit gets no
loading here either, since scaling would multiply its noise. The cost is that one bad marker changes its own loading, and so the last digits of
every projection. Such a job takes three or four more steps.

With 200 training samples and 10,000 markers, later samples that had only the lacked part now lie so far out. The first row has only 100 calls
for each sample, so it is noisy.

| part of the markers | lacked by 5% | 10% | 25% | 50% | 70% | 90% |
| --- | --- | --- | --- | --- | --- | --- |
| 1% | 0.95 | 1.00 | 1.01 | 1.07 | 1.09 | NaN |
| 4% | 0.95 | 1.00 | 0.98 | 1.01 | 1.00 | NaN |
| 10% | 0.95 | 0.98 | 0.96 | 0.98 | 0.97 | NaN |

So few markers are a noisy sample by themselves. With 1,100 of 30,000, of which half of 120 training samples lacked all, eight seeds gave 0.88 to 1.10
of the place that all markers give, and 0.99 on average. They gave 0.93 to 1.09 when nobody lacked them. So the tests compare with the same markers.

This assumes that the samples which lack a marker are like the others. If one ancestry lacks it, the marker says nothing about that ancestry,
and no scale can mend that.

Earlier loadings do not say which markers were lacked. So `project` assumes the worst, that a sample's markers have all of the cohort's missing
calls, and refuses if the sample would then shrink by over 5%. With 1% missing, that is a sample with under a sixth of the markers. It also
refuses some earlier loadings that were fitted and right, since the provenance does not tell them apart.

## Loadings of earlier versions

They have zeros both for a marker with one allele, which must count, and for one that the training samples lacked, which must not. The
file cannot tell which. But each lacking marker takes a missing call from all training samples, or from all but one, and the provenance has
the number of missing calls. That bounds the lacking markers. `project` refuses only if the bound, and a sample's calls at markers with
zeros, both exceed 5% of its calls. So an ordinary cohort's loadings still work, even with many markers that do not vary. Loadings
without their `.eigenvec.json` are taken as they are.
