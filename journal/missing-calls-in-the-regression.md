# Missing calls in PC-Relate's regression

**The problem.** A missing call stood for its marker's mean, as in other programs. Where many calls are missing, that leaves ancestry in the kinships ([N761](bugs/N761-markers-that-most-samples-lack.md)).

## The fit

200 strangers train, of whom 30 are from another continent, at 8,000 markers. Some lack the first half. The true component is given. Each entry has the closest pair of strangers, and then a typed parent from abroad with a child who does not train (0.25).
All are from one seeded simulation.

| who lacks the markers | means | least squares among the called | ridge of 2 carriers | **of 4** | of 8 |
| --- | --- | --- | --- | --- | --- |
| nine in ten | 0.085; 0.336 | 0.023; 0.223 | 0.023; 0.218 | 0.023; 0.231 | 0.023; 0.254 |
| 27 of the 30 | 0.123; 0.377 | 0.023; 0.223 | 0.023; 0.218 | 0.023; 0.232 | 0.023; 0.262 |
| 29 of the 30 | 0.023; 0.405 | 0.023; 0.156 | 0.023; 0.178 | 0.023; 0.236 | 0.023; 0.296 |
| the other 170 | 0.023; 0.246 | 0.023; 0.246 | 0.023; 0.246 | 0.023; 0.246 | 0.023; 0.246 |

- Dividing the slopes by the call rate had been tried before. It made things worse where the platforms differ in ancestry: 0.091 for 0.053.
- **A wrong guess:** that least squares among the called samples is simply right. It was built first, with only enough ridge to be unique. But three typed people then predict themselves, and a child of two of them got 0.106.
- So the ridge weighs as much as four of the samples that carry a component, which is four times its mean fourth power. That is about the most at which, on paper, no two training strangers get a positive kinship from an ancestry worth 0.3.
- The ridge only predicts the missing calls. The slopes are then plain least squares, so a marker without missing calls is fitted as before.

In the third row, the components that the job found itself still gave the child 0.367. That came from [how it placed the samples](placing-samples.md).

## When it is used

| option | |
| --- | --- |
| always | Every cohort with one missing call would differ from sgkit and from its earlier results, and pay for k² columns. |
| for each marker that lacks much | A share can equal the threshold exactly, as with a component of two values. The job and `verify` would then disagree. |
| **for the whole cohort, if a component lacks over 4.47% of its squares, as a root mean square** | Chosen. Below that, means leave under 0.2% of ancestry's effect. `verify` needs no flag. |

Only the first 16 components predict, since a marker needs a triangle of sums. The sums of all markers would not fit a leader, so the steps are repeated for each span of markers.
For 2,000 x 20,000 in one process, the regression took 0.08, 0.12 and 0.14 s with means and 2, 10 and 16 components, and 0.10, 0.25 and 0.48 s with this fit.
