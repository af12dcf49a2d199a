#!/bin/sh
# sh relatives.sh study.vcf.gz out: from a VCF of mixed ancestry to its relatives, and to the sparse matrices
# that fastGWA and SAIGE read. It needs plink2, KINMUL_URL and KINMUL_TOKEN.
set -eu
vcf=$1 out=$2

# 1. Common, well-called markers that are nearly independent. Pruning needs a name for each.
plink2 --vcf "$vcf" --autosome --max-alleles 2 --snps-only --set-all-var-ids '@:#:$r:$a' --rm-dup exclude-all \
    --maf 0.01 --geno 0.05 --make-bed --out "$out"
plink2 --bfile "$out" --indep-pairwise 200kb 0.3 --out "$out"

# 2. Contaminated samples are too heterozygous, and would seem related to everybody. Look at the list.
kinmul qc "$out.bed" --extract "$out.prune.in" -o "$out"
set -- "$out.bed" --extract "$out.prune.in" --remove "$out.het.outliers" --mind 0.05 --missing pairwise

# 3. KING, an unrelated training set, principal components, and PC-Relate.
kinmul kinship "$@" --method pc-relate --min 0.0442 -o "$out.kin0" --unrelated "$out.unrelated"

# 4. These reuse that model of ancestry.
#    For gcta64 --fastGWA-mlm --grm-sparse $out:
kinmul grm "$@" --method pc-relate --sparse 0.05 -o "$out"
#    For SAIGE's --sparseGRMFile $out.grm.mtx --sparseGRMSampleIDFile $out.grm.mtx.sampleIDs.txt:
kinmul grm "$@" --method pc-relate --sparse 0.05 -o "$out" --format saige
