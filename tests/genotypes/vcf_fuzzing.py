"""Random VCF and BCF files, sound or damaged, and what htslib reads in the sound ones."""

import gzip
import random
import struct
import zlib

import cyvcf2

from kinmul.data.labels import Marker
from tests.genotypes.test_damaged_files import cut, flip, overwrite, remove
from tests.genotypes.writers import vcf_text

PLAIN = ["0/0", "0/1", "1/0", "1/1", "0|0", "0|1", "1|0", "1|1", "./.", ".|.", "./1", "0|."]
KINDS = [  # ALT, FORMAT and the entries to draw from
    *[("A", "GT", PLAIN)] * 8,
    (".", "GT", ["0/0", "./."]),
    ("A,C", "GT", [*PLAIN, "2/1"]),
    ("A", "GT", [*PLAIN, "0", "1", "."]),
    ("A", "GT", ["0/1", "1", "0/1/1"]),  # which can be as long as plain calls are
    ("A", "GT:DS", ["0/0:0", "0/1:1", "1/1:2", "./.:."]),
    ("A", "GT:DS", ["0/0:0.1", "0/1:1"]),
    ("A", "DS", ["0.0", "1.0", "2.0", "."]),
    ("A", "DS", ["0", "1.001", "2e0"]),
    ("A", "GT:AD:DP", ["0/0:30,0:30", "0|1:12,14:26", "1/1:0,9", "./.", "1:0,5:5"]),
    (
        "A",
        "GT:GQ:DS:HDS",
        ["0|0:9:0:0,0", "0|1:7:1.000:0,1.0", "1|1:.:2:1,1", "./."] * 9 + ["0|1:7:1:0.4,0.6"],
    ),
]
FORMATS = "".join(
    f'##FORMAT=<ID={key},Number=.,Type={kind},Description="">\n'
    for key, kind in {"AD": "Integer", "DP": "Integer", "GQ": "Integer", "HDS": "Float"}.items()
)
SIGNS = [b"\t", b"\n", b"\r", b"\0", b"#", b"/", b"|", b".", b":", b"0", b"1", b"2", b" ", b"\xff", b"\x81"]


def bgzf(data, sizes, level=6):
    """`sizes` gives each block's, and may give 0."""
    blocks, at = [], 0
    while at < len(data):
        blocks.append(data[at : (at := at + sizes())])
    out = b""
    for block in [*blocks, b""]:
        body = zlib.compress(block, level if block else 6, wbits=-15)
        out += b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0" + struct.pack("<H", len(body) + 25) + body
        out += struct.pack("<II", zlib.crc32(block), len(block))
    return out


def records(rng, folder, binary):
    """A sound file of every kind of record, not compressed."""
    samples = [f"s{row}" for row in range(rng.choice([1, 2, 5, 37, 70]))]
    lines = []
    for number in range(rng.randrange(1, 80)):
        alt, fields, entries = rng.choice(KINDS)
        lines.append(
            (Marker(f"rs{number}", "1", number + 1, alt, "G"), fields, rng.choices(entries, k=len(samples)))
        )
    (text := folder / "text.vcf").write_text(vcf_text(samples, lines).replace("#CHROM", f"{FORMATS}#CHROM"))
    if not binary:
        return text.read_bytes()
    writer = cyvcf2.Writer(str(folder / "binary.bcf"), reader := cyvcf2.VCF(str(text)), mode="wb")
    for record in reader:
        writer.write_record(record)
    writer.close()
    return gzip.decompress((folder / "binary.bcf").read_bytes())


def misspell(data, rng):
    at = rng.randrange(len(data))
    return data[:at] + rng.choice(SIGNS) + data[at + (rng.random() < 0.7) :]


def append(data, rng):
    return data + rng.choice([b"\0" * 9, b"\n", b"junk", data[-28:], data])


def random_file(seed, folder, damaged):
    rng = random.Random(seed)
    binary = seed % 3 == 0
    harm = rng.choice([misspell] * 5 + [cut, flip, overwrite, remove, append])
    harm = harm if damaged else None  # so that a seed gives the same records either way
    data, before = records(rng, folder, binary), rng.random() < 0.8
    data = harm(data, rng) if harm and before else data
    packing = rng.choice(["bgzf", "bgzf", "none", "bgzf" if binary else "gzip"])
    if packing == "bgzf":
        data = bgzf(data, lambda: rng.choice([0, 1, 50, 200, 200, 900]))
    elif packing == "gzip":
        data = gzip.compress(data[: (half := len(data) // 2)], mtime=0) + gzip.compress(data[half:], mtime=0)
    (path := folder / "a.vcf").write_bytes(harm(data, rng) if harm and not before else data)
    return path


def by_htslib(path, hard_calls):
    return [
        (
            Marker(each.ID, each.CHROM, each.POS, ",".join(each.ALT) or ".", each.REF),
            calls_of(each, hard_calls),
        )
        for each in cyvcf2.VCF(str(path))
    ]


def calls_of(record, hard_calls):
    if len(record.ALT) > 1:
        return "multi_allelic"
    for key in {"DS", "HDS"}.intersection(record.FORMAT):
        if not (hard_calls and "GT" in record.FORMAT) and any(
            x % 1 > 0 for x in record.format(key).ravel().tolist()
        ):
            return "fractional"
    if "GT" not in record.FORMAT:
        return [int(each) if each >= 0 else 3 for each in record.format("DS").ravel().tolist()]
    alleles = [each[:-1] for each in record.genotypes]
    if max(map(len, alleles)) > 2:
        return "polyploid"
    return [3 if -1 in each else each[0] + each[-1] for each in alleles]
