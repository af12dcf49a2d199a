# N345: A sample with few calls has dozens of relatives, and the worse duplicate is kept

Status: fixed. Found by a testing model.

**How it showed.** Among 379 people, one with 31 calls was named parent or child of 43. One with no call was kept by `--unrelated`, since a kinship of NaN is above no threshold. Of two duplicates, the one that lacked 40% of its calls could be the one kept. All counts and coefficients were right.

**Cause.** A degree followed from the coefficient alone, however few markers it rested on. And an answer said nothing of a sample's own calls.

**Fix.** With h = min(het) over the shared markers, the kinship of strangers scatters by about 0.55/√h. A degree is named only if h · kinship² ≥ 4. The first degree also needs h ≥ 100, and `unrelated` h ≥ 256. Of 2.25 million pairs of simulated strangers, with frequencies from 0.05 to 0.95:

| shared markers | 31 | 100 | 300 | 1,000 | 3,000 | 6,000 |
| --- | --- | --- | --- | --- | --- | --- |
| named as relatives before | 29% | 20% | 11% | 3.1% | 0.12% | 0.0014% |
| now | none | none | 0.0009% | 0.0023% | 0.0036% | 0.0014% |

A fixed least NSNP was rejected: 100 markers prove a duplicate, and 3,000 do not prove a cousin. The rule ignores linkage, so markers that lie close together support less than it assumes.

To name the samples and to choose between duplicates, a reader needs some samples' own calls.

| where they could come from | |
| --- | --- |
| the listed pairs | A pair does not say which of its samples lacks the calls, and a poor sample may be in no pair. |
| a route that counts them | It needs the cohort and live workers. A result outlives both, and is shared without its cohort. |
| every sample's, in the tiles | No tile of a lookup would be empty any more, and a sparse answer would double. |
| **only the duplicates' and those of samples that lack half their calls, in the tiles** | Chosen. Two machines agree on them, the hashes cover them, and all other tiles keep their bits. |

**Cost.** Under about 5,600 common markers, some real cousins become `unknown`. Earlier answers over missing calls are not reused, and give no unrelated set if they list a pair with too few calls. They are still read and repaired as they were, since their plans lack `lists_calls`. Dropping the worse duplicate first can cost a place against plink2, if only the better one reaches the threshold with a third sample.

**Test.** `reducers/test_few_calls.py`.
