"""What genotype files are called. The ledger needs it too, so it imports no reader."""

import os

READERS = {
    ".bed": "bed",
    ".pgen": "pgen",
    ".vcf": "vcf",
    ".vcf.gz": "vcf",
    ".vcf.bgz": "vcf",
    ".vcf.zst": "vcf",
    ".bcf": "vcf",
    ".vcz": "vcz",
    ".zarr": "vcz",
    ".npy": "npy",
}
FROM_CALLERS = tuple(ending for ending, reader in READERS.items() if reader in ("vcf", "vcz"))
COMPANIONS = {".bim": ".bed", ".fam": ".bed", ".pvar": ".pgen", ".psam": ".pgen"}
# What each other format is called, and how plink2 reads it.
OTHER_FORMATS = {
    ".bgen": ("BGEN", "--bgen FILE ref-first --sample FILE"),
    ".gen": ("Oxford", "--gen FILE ref-first --sample FILE"),
    ".haps": ("Oxford", "--haps FILE --sample FILE"),
    ".ped": ("PLINK text", "--pedmap PREFIX"),
    ".tped": ("PLINK transposed text", "--tfile PREFIX"),
}
# With those above, the endings of the files that a cohort cannot do without.
OTHER_COMPANIONS = (".map", ".tfam", ".sample", ".raw", ".traw", ".pgi", ".bgi", ".tbi", ".csi")
COMPRESSED = (".gz", ".zst", ".bz2", ".xz", ".zip")


def named_like_files(text: str) -> bool:
    """Whether whoever wrote this probably means files, judged by the text alone."""
    stem, suffix = os.path.splitext(text.lower())
    name = stem if suffix in COMPRESSED else stem + suffix
    return name.endswith((*READERS, *COMPANIONS, *OTHER_FORMATS)) or "*" in text
