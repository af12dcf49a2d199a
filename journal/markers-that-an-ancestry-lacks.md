# Markers that an ancestry lacks

**The problem.** Where nearly all of an ancestry's training samples lack a marker, PC-Relate predicts it wrongly for those who have it ([N1345](bugs/N1345-markers-that-an-ancestry-lacks.md)).

## Leaving a marker out for some samples

| option | |
| --- | --- |
| drop it for everybody | It costs every pair its precision, while NSNP still supports a degree. Not built. |
| let those who did not train into the fit | A parent and child would explain each other away. Not built. |
| a mask in both screens and both recounts | It had been thought necessary. Not built. |
| **a further term in the model** | Chosen. It is 1 for a group's samples, and 8 at its markers, so that their expected count lies over 1.98. The screens hold for any model, so the pairs' code is unchanged. |

A group is made only if every sample keeps 1,600 common markers, or a quarter of its calls. Otherwise a relative on the other array would be lost. A failed sample need keep only half the share of a fully typed one.

## Random cohorts

Each seeded cohort had 100 to 400 people of one to four ancestries, on nested, overlapping or nearly disjoint arrays, or with up to 60% missing at random. False pairs are strangers over 0.0442 whose NSNP supports that.

| | cohorts | false pairs before | after |
| --- | --- | --- | --- |
| groups, and merging two sets of samples whose F_ST is under 0.015 at their shared markers | 150 | 497 | 815 |
| groups, and a second search at the shared markers | 300 | 853 | 634 |
| the same, with call rates over the search's markers, and no groups for calls missing at random | 500 | 1,130 | 721 |
| **the same, with a refusal where no group is possible** | 500 | 1,130 | 386 |

- **A wrong guess:** that groups and merging would do. They passed the bug's own cases. But where a fully typed minority had been too diluted to stand out, its own markers had hidden its ancestry, and leaving those out made 230 false pairs.
- The last row refused 42 cohorts, all with under 1,600 shared common markers. Nine of those had had no wrong pair. Parents and children outside the first degree fell from 32 to 4.
- Four cohorts got one more false pair, of up to 0.051 where there had been none. That is the price of fewer markers.
- Most of what remains has six given components of pure noise for about 100 training samples, or is [N1621](bugs/N1621-arrays-that-share-few-markers.md).
- In 400 more, with failed samples and rare markers, false pairs fell from 5,056 to 651, with 29 refused and six worse. Much of that was [N1620](bugs/N1620-an-array-without-rare-markers-makes-components.md).

A testing model's 317 cohorts were better or equal, but for one in which eight admixed people lost their component at 2,300 shared markers, and got up to 0.09.

## Real people

Of BOLT-LMM's 379 Europeans, 10 to 98% were cut down to 5 to 50% of the markers, in seven ways. No way gave more false pairs than before, and the two in which 16 components had stood out now had 4 and 2.
The relatives' largest error went from 0.017 to 0.019. No real cohort of several continents was tried.
