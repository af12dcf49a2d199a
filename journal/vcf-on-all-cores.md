# VCF and BCF on all cores, and patterns without quotes

## The problem

Reading a vcf.gz of 10,000 x 60,000, which is 2.4 GB of text, took 57 s on one core, and its BCF 37 s. The same cohort as .bed took 0.8 s.
We had expected htslib's parser to be the cost. It was a third. Half was cyvcf2 turning parsed calls into an array, and numpy's passes over its strided columns, which is why BCF was nearly as slow.
More threads for htslib could not have helped, since those only decompress.

## What was chosen

**Several processes, each with every nth part of the file.** A part is about 1 MiB of BGZF blocks, found by their headers. Threads would not do, since cyvcf2 holds the interpreter's lock while it makes arrays.
Nothing marks where a BCF record begins, so a reader guesses. The guess is safe because the client uses a part only if it begins exactly where the one before has ended.

**numpy decodes the calls of records that have only GT and two alleles for every sample.** They have a fixed width. htslib still gets each such record, cut down to its first sample, so that it judges all
the other columns as before. Any other record goes to htslib whole, in the same processes. A parser in C would also be quick for records with more fields. It was not written: this needs no compiler, and was enough.

**ISA-L decompresses.** On this file's blocks zlib gave 0.8 GB/s, zlib-ng 1.8, ISA-L 2.4 and libdeflate 2.8. libdeflate cannot stream, which plain gzip needs.

**The new reader refuses nothing.** On any doubt, crash or complaint, the old reader takes the file from its start, and carries on after the markers that were already handed over. So every refusal and its
message is the old one, and the new reader need only never accept what the old would refuse or read otherwise. A damaged file takes as long to refuse as it did.

`tests/genotypes/vcf_fuzzing.py` tests just that, with parts of 300 bytes and half of the files damaged. Its first 2,400 files found one fault: a header without its last newline was accepted.
After the fix, of 24,000 files 13,782 were read alike, 9,642 were refused by both, 576 were left to the old reader, and none was wrongly accepted or read otherwise. We also saw htslib crash on a blank
line, which [the earlier fuzzing](damaged-genotype-files.md) had not. That is a refusal.

## Measured

Reading takes 9 s of CPU for the vcf.gz, and 6 s for the BCF. From the file to the related pairs, in turn with plink2 on the same cores, with the same answers (all runs (`benchmarks/results/one-machine/vcf-against-plink2.txt` at 9484253)):

| 10,000 x 60,000 | rounds | kinmul | plink2 |
| --- | --- | --- | --- |
| vcf.gz, 32 cores | 3 | 8.5 s (7.9 to 9.4) | 17.5 s (16.0 to 25.1) |
| vcf.gz, 8 cores | 2 | 10.3 s | 28.7 s |
| BCF with 1% missing, 32 cores | 2 | 9.4 s | 10.9 s |

The host was busy during the first row, which probably cost plink2 more. Four times the cores gain kinmul little: about 4 s pass before the job is accepted, on 8 cores as on 32.

Records with more fields are still slow. With `GT:DS` a marker of 10,000 samples takes 1.1 ms of CPU, which would be over a minute for this cohort, though now shared among the cores.

## Patterns without quotes

`kinship chr1.bed chr2.bed` and `kinship york.bed leeds.bed` look alike to a program. Names alone cannot tell them apart (`site1.bed`, `site2.bed`), and neither can samples alone, since people compare two
genotypings of the same samples. Files are taken for one cohort only if they are named alike, have the same samples, and begin on different chromosomes. As A and B such files would be refused, except with `--align`,
where two files therefore stay A and B. `york_*.bed` may also match `york_all.bed`, and would then pass for two cohorts of the same samples, so that is refused.
