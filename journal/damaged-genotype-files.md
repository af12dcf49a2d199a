# Damaged genotype files

A reader that crashes takes a notebook with it, and one that shrugs gives a wrong table that every later check confirms.

**Native parsers run in a child process** (`genotypes/formats/isolated.py`), which sends packed slabs down a pipe. Its death,
five minutes of silence, or an error that htslib only prints, each become a refusal. That costs under 0.2 s a file. We expected
htslib and pgenlib to be the ones to crash on damage. Neither did. All four crashes in the table came from
VCF Zarr, which we had isolated only for uniformity. cyvcf2 did crash once, on a sound file: with `lazy=True`, version 0.35.1
segfaults when a record's genotypes are asked for. It showed as a refusal, and the option is no longer used.

VCF and BCF are now [read in parts](vcf-on-all-cores.md) first. The reader described here still decides on every refusal.

**We add checks of our own**, each with a test: the exact size of .bed and .npy; calls in a bed row's spare bits, which is all that
shows of a .fam that has lost one to three lines (and with them the place of every later ID); BGZF's closing block; the
columns and the line end of each VCF line; alleles that a record does not list; absent Zarr chunks, which read as zeros.
bio2zarr itself leaves out chunks of zeros, as we saw in `variant_contig`, so that one array is exempt.

1,000 seeds a format, on 23 x 121, each of which cuts, flips a bit of, overwrites or removes bytes from one of the cohort's files:

| | refused | reader crashed, so refused | unchanged | a label changed | calls changed |
| --- | --- | --- | --- | --- | --- |
| vcf.gz | 993 | 0 | 7 | 0 | 0 |
| vcf.bgz | 989 | 0 | 11 | 0 | 0 |
| bcf | 992 | 0 | 8 | 0 | 0 |
| vcf | 915 | 0 | 53 | 19 | 13 |
| vcz | 907 | 4 | 44 | 20 | 25 |
| pgen | 744 | 0 | 66 | 81 | 109 |
| bed | 740 | 0 | 64 | 62 | 134 |
| npy | 796 | 0 | 9 | – | 195 |

Nothing hung, and nothing but `Refused` was raised. The last two columns are damage to formats without a checksum. No truncation
changed a call, unless it fell exactly between two markers of an uncompressed file. Because BGZF's checksums shield htslib's BCF parser,
we also ran 600 seeds on an uncompressed BCF, and 600 on a pgen that plink2 wrote from real data: no crash or hang there either.

The suite runs 24 seeds a format; `KINMUL_FUZZ_ROUNDS` asks for more.
