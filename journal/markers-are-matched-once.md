# Markers are matched once

## The problem

[Declaring absent sites](absent-sites-are-declared.md) settled what a file means. But in 0.3.0, filling them in was a step of its own. It saw the lists after `--extract` and `--exclude`,
had its own idea of a site, built a wider cohort, and that cohort was aligned a second time, with the chromosomes' names chosen anew. Testers found a dozen wrong answers in the gaps between
those steps (N2800 to N2816). Nearly all have one form: something was done to the sites at which a person has a variant, and something else to the rest. So her genotypes chose the markers,
their order or their names.

## The rule

A file of variant sites with `ref` gives exactly what the complete file of the same genotypes gives. `matching.match_markers` gets there by construction:

1. It chooses one key for each chromosome, from both lists as they were given.
2. It applies the lists that have waited. The names of the cohort that is not filled decide (`lines.py`).
3. It completes each sparse list by the other's markers for which the whole file has no line (`filling.py`).
4. It aligns the complete lists once, by the same rules as any two files.
5. It drops the matched markers of a kind that could not have been filled, such as symbols, or a part of X that one side has lost.

It returns a column, a swapped column or 0/0 for each side and marker. No cohort is built before that.

## The options

| question | option | verdict |
| --- | --- | --- |
| how to fill | pair each filled marker with its origin, and do not align it | No. A filled A/T site would stay while a carried one is dropped. Each rule of aligning would need a twin for filling, which is how the bugs came about |
| | complete the lists, then align | Chosen |
| when to apply lists | while reading, and read again for the places that the other cohort wants | That was 0.3.0. It cannot see an unlisted line that spans a listed site, and no append or projection did it |
| | keep a sparse file whole until it is matched | Chosen. It costs memory and scratch space for the lines that `--extract` would have dropped |
| whose names a list goes by | either side's | No. If the list has her names, it keeps only her variants |
| | the side that is not filled | Chosen. Two sparse files go by their own names, and are refused if those disagree |
| the order if A is sparse | always by position | No. The user's array of frequencies follows a file, and files order their chromosomes in several ways |
| | B's, or by position if B is sparse too | Chosen. An array is refused if either file's order has changed |
| PAR1, PAR2 and XY | X in filters too | No. `--chr X` and the default of `kinship` would differ from plink2's |
| | X in matching and in groups | Chosen |
| `./1` under `merged` | keep it missing | It needs a fifth code or a second pass, and a change to the C decoders |
| | read the dot as the reference | Chosen. That is what the word says, and it is right for `--atom-overlaps` |

## The test

`tests/genotypes/test_variant_sites.py` draws people, traits of their files and one of eight roads, and compares the variant sites with the complete file and with the true calls. 1,600 random cases passed
once, and CI runs 160 and each trait on each road. On 359f8457, it fails for each of these:

| trait or road | bug |
| --- | --- |
| indels coded as I and D | N2800 |
| a panel that writes 23 | N2801 |
| genomes with PAR1 and PAR2 | N2802 |
| a short list | N2803 |
| exclusions and no IDs, in an append | N2804 |
| unnamed alleles | N2805 |
| half calls | N2806 |
| the genomes as the first cohort | N2808 |
| a merge of genomes that is aligned again | N2812 |
| a stored genome that is projected | N2813 |

Without any trait, a panel beside genomes, an append and a projection pass there.

## What we got wrong on the way

- One key for X and its ends made a new hole. A genome that was stored with `--autosomes` keeps PAR1, so it "had" X, and all of another file's X would have been filled. The chromosomes that a file covers
  are therefore kept by region, and a filter that cuts the ends from X is recorded.
- The property then failed for an append with `--autosomes`. The complete file's PAR1 matched the cohort's X, and the sparse one's could not, since nothing says where PAR1 ends. A chromosome that was left out now stays out.
- With lists of 16 markers, the guard against a false `ref` refused a true one by chance: 2 variants where 7 were expected. It now also needs a shortfall that Chernoff's bound puts under one in a million.
- We kept A's order if no site was filled, to spare old results. A large joint file has a carrier at every common site, so its genotypes still chose the order (N2822). The word alone now decides.
- Not counting the ambiguous drops of a merge, as the tester proposed, would have been wrong. A>AT beside AT>A was ambiguous too, and a later fill would have made its carriers 0/0. Two sparse files now keep both.

## What it costs

Seconds of processor time to read and match an array of 616,000 markers with another cohort, in turn on a busy machine, two runs each:

| the other cohort | 359f8457 | now |
| --- | --- | --- |
| an array of 871,000 markers | 7.2, 6.0 | 7.1, 7.3 |
| one genome, second | 14.5, 11.7 | 12.6, 10.6 |
| one genome, first | 16.0, 12.6 | 12.7, 13.2 |
| one genome, with `--extract` of a tenth | 9.2, 7.6 | 10.5, 10.9 |

Cohorts with the same markers and no `--align` do not come through this code. For a result of 0.3.0 whose first cohort was filled, `verify` repeats the old order (N2824).

## What is left

- An indel that two files put at different positions of a repeat is left out. We first thought that only the genome could show it ([N2880](bugs/N2880-an-indel-in-a-repeat-is-filled.md)).
- A marker is left out where her own line is unusable or spelt otherwise. That depends on her genotype, but her call there is unknown. Over 1% of respelt variants are refused.
- A chromosome on which she has no variant at all is not filled.
