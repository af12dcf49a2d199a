# N2880: An indel at another position of its repeat is filled with 0/0

Status: fixed. Found while the matching of markers was rewritten.

**How it showed.** A panel and a genome both delete one AT of GATATATC, and write that four bases apart. Under `--absent ref`, the carrier got 0/0 at the panel's marker.

**Cause.** The two lines do not overlap, so the panel's site seemed absent from her file.

**A wrong guess** was that only the reference genome could help. It is needed to prove that two lines are one variant. But filling needs the opposite proof, and the files have it. If two indels are one variant,
the later is not left-aligned, and its own line shows that: its first base equals the last of its inserted or deleted bases.

**Fix.** Such an indel is moved left as far as the reference alleles of both files allow, where a base that neither shows allows anything. If it then equals the other file's indel, that site is not filled.
Over 1% of such variants are refused, with `bcftools norm` as the remedy. There is no window and no threshold of its own. Left-aligned files never get there, and cost nothing more.
A false alarm leaves out one marker. An array's SNP may be on the other strand, so it ends a repeat only if its complement would too.

The rule cannot reach one file that has the variant on two lines, as after `bcftools merge` of files that were not normalised. Both lines are then markers, and `merged` says what their `./.` means.

**Results.** They are reused by the hash of their calls, so none is reused wrongly. `verify` refuses an earlier result in which such a site was filled.

**Test.** `tests/genotypes/test_repeats.py`. It compares the rule with the sequences that all indels of a random genome give.
