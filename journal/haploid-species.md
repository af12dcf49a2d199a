# Haploid species

## The problem

A `.pvar` or VCF can declare a haploid species, and plink2 then gives other results. kinmul read the number of chromosomes and forgot the ploidy ([N1901](bugs/N1901-a-haploid-matrix-is-twice-plink2s.md)).

The same 80 strains were given to plink2 2.00a3.5 with `--chr-set 14` and `-14`, with 1% missing and 1% heterozygous calls:

| command | declared haploid |
| --- | --- |
| `--make-grm-bin` | every entry is half |
| `--pca` | the same eigenvectors, and half the eigenvalues |
| `--freq` | the same frequencies, and half the OBS_CT |
| `--missing` | the same |
| `--hwe` | no effect: 600 markers are left for 76 |
| `--het`, `--hardy`, `--make-king-table` | refused |

## Options

1. **Refuse `grm` and `pca`.** That is safe, but the file says what it means, and the user would only remove the declaration and get the doubled matrix.
2. **Halve in the client.** The stored result could then be shared with the diploid one. But the page and every HTTP reader would have to halve too, and a sparse matrix's cutoff would have two meanings.
3. **Halve in the service.** Chosen.

The cohort records a step `haploid`, which views and later versions inherit. The coordinator reads it and sets a field of the reducer. That field is part of what names a stored result, so the diploid result of the same genotypes is
never reused. It is absent from all other plans, whose digests stay as they were.

- The matrix halves each marker's terms before they are rounded, so the screen and the error bound need no change. The workers' check and `verify` each state the factor again. VanRaden's method uses the terms too, and not its faster centring.
- PCA halves only the eigenvalues. The loadings still apply to genotypes that are standardised as diploid ones, so a projection needs no ploidy.
- A worker of the last version would ignore the field, and compute the doubled matrix. So the protocol is now 20, and such a job is refused while an older worker is in the pool.

A batch that declares no species is taken to be of the cohort's. One that declares another ploidy is refused.

## Limits

Earlier versions did not store the ploidy, so their cohorts cannot be recognised. A `.bed` cannot declare it. A VCF whose calls have one allele, but which declares nothing, is read as diploid, as plink2 reads it.

## What a second testing model tried

With 120 strains on a running cluster, the matrix was within 1.2e-7 of plink2's from a `.vcf`, `.vcf.gz`, `.bcf` and a `.pgen` with a `.pvar.zst`. So it was after an append of a declared or an undeclared batch,
through a filter of a colleague's shared cohort, and after a backup and a restore. Appends of the other ploidy were refused in both directions, also with `--align`, and so was KING with a haploid cohort on either side. `project`, `multiply`
and their `verify` passed. No fault was found. `verify` against a file that lacks the declaration calls the matrix wrong, and does not say that the ploidy is the reason.
