# Absent sites are declared, never inferred

## The problem

A variant caller lists no site at which all its samples are 0/0. An array lists no site that it did not type. When two cohorts are aligned, the first kind of file
must be filled with 0/0 and the second must not. [For three versions](absent-sites.md), kinmul worked out from the calls which kind a file was, and which of two files a lone
`--absent ref` meant. Each wrong guess was mended by a better statistic. The code grew from 223 to 1,075 lines with seventeen tuned constants, and 32 of 286 new bug files mention it.

We knew that this would not converge when we paired 29 ordinary kinds of file with each other: chips, common markers, variant sites, rejected candidates, people cut out of a
joint file, and a merge, of strangers, families and inbred lines. "Wrong" is a false call, or the loss of over 2% of somebody's variants.

| 435 pairs | right | under 2% lost | refused | wrong |
| --- | --- | --- | --- | --- |
| no word, guessing | 114 | 25 | 266 | 30 |
| no word, declared | 28 | 0 | 407 | 0 |
| true words, guessing, as far as one word can say them | 309 | 44 | 35 | 47 |
| true words, declared | 435 | 0 | 0 | 0 |
| stored with true words, guessing | 164 | 31 | 202 | 38 |
| stored with true words, declared | 435 | 0 | 0 | 0 |

The "declared" rows were measured on a sketch. A user who told the truth was overruled in one pair of nine. The verdict also depended on the order of the samples
([N1800](bugs/N1800-sorted-samples-hide-a-merge.md), [N1801](bugs/N1801-a-panel-is-judged-by-its-first-samples.md)). And some pairs cannot be decided at all: typed lines of two breeds on different
chips give the same two files as two sequenced lines ([N1607](bugs/N1607-part-of-a-joint-file-beside-one-line.md)).

## When must the user declare?

| option | verdict |
| --- | --- |
| better statistics, with evenly spread samples | No. It mends two bugs and leaves their kind |
| only if KING could move by over 0.002 | No. On BOLT-LMM's people, 0.2% of the markers move it by 0.0015 and 1% by 0.007. So it spares almost no array, costs a tally, and says nothing of a relationship matrix or a PCA |
| only for a VCF | No. A `.bed` that was made from variant sites would be silently wrong again (N1014) |
| whenever the other cohort has a marker that this one does not list | Chosen. It is set arithmetic, and holds for every format and analysis |

As far as we found, no other tool infers it either. PLINK 1.9 has `--fill-missing-a2`, bcftools has `merge -0`, and somalier has `relate --unknown`.

## The contract

1. Each cohort has one word: `missing`, `ref` or `merged`. `merged` is new, and `ref` no longer touches `./.`.
2. Two words speak for A and B. A lone `missing` covers every undeclared cohort, since it invents nothing. A lone `ref` or `merged` is for the command's only file, or its only cohort.
3. The word is recorded as the step `absent`, and obeyed. Two words override it for one command. A stored cohort's word is recorded anew only if it is aligned, because a further step would make a new cohort of it.
4. With `--align`, an undeclared cohort is refused if the other has a marker that it does not list, on a chromosome that it has. Loadings are never asked.
5. One cohort is never asked about sites. For `./.`, the refusal of missing calls is the question.
6. A `ref` cohort cannot gain sites by growing.
7. Statistics only refuse.

The price is that a false `ref` is obeyed. Filtered files of variant sites (N1301, N1605, N1608) are no longer refused, so the question says "unfiltered" and names `--extract`.
And two arrays need `--absent missing`, where they needed nothing. That is why the refusal is long: it explains the three words, and lists each answer that could be typed, with the files' names.

`tests/genotypes/test_paired_kinds.py` replaces the tests of single guesses. It demands the exact set of markers and every call, for all 435 pairs, unstored and stored, and for each kind when it is
appended or projected. It passed with the first four seeds, which are all that were tried.

## Statistics that only refuse

Two are left. `ref` is refused for a file with under a third of the variants that the other cohort predicts. And a file whose `./.` seem to stand for 0/0 is refused until it is declared `merged` or `missing`.

The second used to look for a family only among neighbouring samples. We considered these ways to make it independent of the order:

| option | verdict |
| --- | --- |
| hash each sample's gaps | No. One failed call changes the hash |
| MinHash of the gaps | Not built. Strangers share most of their gaps too, at the rare variants, so the signal is small |
| all pairs of samples | Not built. A stored cohort cannot be read, only counted and tallied |
| sort by the number and places of the gaps, take the first sample, and tally who shares her gaps | Chosen. It needs only counts and tallies, so cohorts that were stored earlier get the same test |

This table has how many of three simulated merges were refused, in the merge's own order / shuffled, at 6,000 sites:

| joint files | failed calls | neighbours | sorted by gaps |
| --- | --- | --- | --- |
| 6 trios | 0 to 10% | 3 / 1 | 3 / 3 |
| 40 trios | 0 to 10% | 3 / 3 | 3 / 3 |
| 2 of 10 strangers, or 3 of 30 | 0 to 5% | 3 / 0 | 3 / 3 |
| the same | 10% | 0 / 0 | 0 / 0 |
| 2 of 100 strangers | 0 to 10% | 0 / 0 | 0 / 0 |

Our first tolerance, 15% of a sample's calls, lost the six trios with 10% of failed calls, which the old test had found. A group is now tried at 15% and at 35%. The last two rows are limits of both
versions, so the manual says not to rely on this test.

The test of a frame's counted allele looked at the first 2,048 samples. Evenly spread samples would still depend on the order, so it counts all. That costs a pass over the other cohort, and the
client allows the service time for it. That proved too slow, and [a first look](#an-independent-trial) now spares it.

## What earlier versions stored

No migration is needed, because results are reused by the hash of their genotypes, and other calls have another hash. The steps are read with care:

| recorded | taken as |
| --- | --- |
| no `absent` step | undeclared, and asked at first need. It is refused if it looks like a merge |
| `absent` with the user's word | that word. `ref` with filled calls is `merged` |
| the same, but only for the samples that a statistic chose | undeclared |
| sites filled in the cohort that a statistic chose of two | refused until `ref` confirms it. New versions record filled sites under another step, `absent-sites` |
| a batch that got missing calls unasked | a note on each command that filters or aligns, until `--absent missing` confirms it. Most such batches are arrays, and right, so a refusal would break them all |

`verify` takes each file's word from the provenance, by what was filled, unless the user's words contradict that. This serves old and new results alike, and also a cohort whose batches had different words,
which one option could not express. Where nobody had declared a word, it says so. An old result in which only some samples' `./.` were filled no longer verifies if the others had failed calls.

## An independent trial

A testing model that had not written the change ran about 110 commands on `kinmul up`. bcftools, plink2 and PLINK 1.9 wrote the files from the true genotypes of 100 people: two arrays, single genomes,
joint files, and a shuffled merge of four trios, with indels, with `1` beside `chr1`, and by chromosome. It tried kinship, multiply, grm, qc, append, project and verify, on files, stored cohorts and filtered ones.
Every kinship that was compared with the truth was right to five decimals if the words were true. The faults were [N2030](bugs/N2030-merged-is-ignored-for-one-person.md), [N2031](bugs/N2031-verify-refuses-the-commands-own-words.md),
[N2032](bugs/N2032-a-stored-chromosome-is-not-filled.md), [N2033](bugs/N2033-a-frames-lookup-counts-the-whole-panel.md) and [N2034](bugs/N2034-refusals-of-missing-calls-hide-merged.md).

**Swapped words are obeyed.** An array and one genome with their words in the wrong order were accepted, and a kinship was off by 0.76. The array listed two thirds of the genome's sites, so the test of a third did not fire.
That is the contract's price, and the manual now warns of it.

**`merged` now fills one person's file too.** The first contract exempted it. But a truthful user of a caller's file says `ref`, so the exemption could only overrule somebody who had cut one person out of a merge.

**A merge can put one variant on two lines.** Eight pairings of files with multi-allelic sites had one wrong call. `bcftools merge` had written `A>G,AT` for one person and `A>AT` for another.
`--drop-unusable` dropped the first line, and `merged` made the first person's `./.` on the second 0/0. If both lines are kept, they are refused or dropped as duplicates. The first remedy was advice: the manual says to split before merging, which gave every call right for two files of 100 people.
A refusal by position would hit most large merges. But the reader sees the dropped line's alleles, so it now leaves out exactly those markers whose variant that line has too ([N2061](bugs/N2061-a-variant-on-two-lines.md)).

**The cost of counting all samples.** These are the seconds for four people against 100,000 stored samples at 20,000 markers, with four workers on a busy machine. Each is the range of six runs, alternating by threes.

| client, coordinator | `.bed`, aligned | frame | frame, aligned |
| --- | --- | --- | --- |
| 5be2bace, counting all | 1.1 to 3.5 | 4.7 to 7.3 | 1.3 to 2.2 |
| both counting all | 0.9 to 1.3 | 7.0 to 10.5 | 3.9 to 6.4 |
| 5be2bace, with a first look | 1.0 to 2.9 | 1.2 to 2.1 | 1.2 to 1.5 |
| both with a first look | 0.7 to 1.2 | 1.4 to 1.7 | 1.2 to 1.7 |

The coordinator of 5be2bace was not timed. It counted 2,048 samples, as the first look does.

| option | verdict |
| --- | --- |
| keep each cohort's counts in the coordinator | Not built. The first lookup after each restart or append would still count everything |
| choose 2,048 samples by the hash of their IDs | Not built. They lie in as many chunks, so most of a panel would be read |
| look at 16 runs of 128 samples, and count all unless those clearly agree with the frame | Chosen |

So a refusal never depends on the order of the samples. A pass could, but only if the runs agreed with the frame overall and in both tails while the whole panel mirrored it.

**The tests that the change removed,** read by the same model:

| tests | verdict |
| --- | --- |
| those that a hidden kind of file is "refused or filled", or that a typed one passes unasked | Replaced by a stricter one. `test_paired_kinds.py` demands the question, the exact markers and every call |
| those that `ref` is refused for a filtered file, or changes nothing in a typed one | Their mechanism is gone: a false `ref` is obeyed. The remedy, `--extract`, has a test |
| respelt variants, PLINK 1's frames, merged families | Moved. The families are now shuffled too |
| `ref` for a merge that was stored as `missing` | Replaced by the same refusal for `merged`, and by the test of overriding words |
| that the refusal of a merge names a sample | Gone with the choice of samples. The refusal and the filled calls are still tested |
| that `merged` leaves one person's gaps alone | Reversed by N2030. Its assertion now holds for `ref` |

**Left as it is.** A plain job over HTTP or `client.submit` multiplies the stored calls as they are, and does not ask whether an earlier version filled them by a guess. Such a result is
reused only for the same calls. Shared cohorts were not tried.
