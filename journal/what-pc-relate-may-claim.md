# What PC-Relate may claim

**The problem.** Three versions of [the search for components](what-pc-relate-takes-for-ancestry.md) moved its errors about. The last calls two strangers from abroad siblings,
lists a faint minority as cousins, and loses an inbred family. The first two were named in a review, while the file that a study reads kept their degrees.

## The degree

| option | why not, or what it gave |
| --- | --- |
| keep a component if KING finds its carriers unrelated | a fourth search. A component of two samples explains half of their own genotypes, so their real relatives come out too low |
| drop the pairs on which KING disagrees | it loses real relatives of mixed ancestry, for whom the method exists |
| give them KING's kinship | the column would mix two estimates, and KING is the wrong one for inbred or admixed pairs |
| **keep the pair and its kinship, with the degree `unknown`** | chosen. Nothing is lost, and nothing is claimed that the other method denies |

The rule is the review's factor of √2. One case was added: at 0.36 by PC-Relate and 0.28 by KING the two agree within that factor, yet the pair is no duplicate.
An impossible kinship needs no rule, since KING's is at most 0.5, and so anything over 0.71 disagrees.

These are 120 simulated cohorts of `tests/pc_relate/simulated.py`, with the seeds 100 to 139 of each kind, which no test uses. Relatives are of the first or second degree.

| kind | strangers who are listed | of those, now `unknown` | relatives with the right degree | of those, now `unknown` |
| --- | --- | --- | --- | --- |
| plain | 233 | 226 | 586 | 27 |
| arrays | 25 | 25 | 318 | 13 |
| linked | 69 | 68 | 435 | 5 |
| all | 327 | 319 | 1,339 | 45 |

So the rule costs 3.4% of the right degrees, and 1.7% where twenty training samples share the ancestry (19 of 1,132). Eight false pairs keep a degree, since KING agrees with them.
Third degrees were not counted, and will lose more, as their scatter is larger beside their kinship.

## The matrix

Its records have no counts for KING. The first stage's job has them, but only above its own cutoff, and `fetch` may come after that job was deleted. The workers already count each
recounted pair, so a tile now ends in its doubted entries. That changes the bits, and takes a flag in the plan and protocol 21. An earlier matrix opens, and says that it was not reviewed.

## The inbred family

A group whose inbreeding equals its kinship has the genotypes of a population that drifted. A test of its carriers' inbreeding was considered, and tells nothing: a real ancestry has the same.
So the result names the group. The regression predicts a sample from each training sample with a weight, which in a group of k is 1/k for its members and 0 for the others. A sample
whose own weight is 1/50 or more leads a group of those with half of that weight. The group is named if most of its members have such a weight too, which keeps out the tip of a cline.

The limit of 50 decides only what is named. A false alarm costs a sentence. A larger line is taken for an ancestry without a note, and the manual says so.
The groups follow from the stored components, so results of earlier versions get the note too.
