"""Gives random files to both readers of VCF and BCF, and prints how each seed has ended.

    python -m tests.genotypes.vcf_fuzzing FIRST LAST

Odd seeds make damaged files. Each reading is forked, since htslib crashes on some of them.
"""

import gzip
import json
import os
import pickle
import random
import struct
import sys
import tempfile
import zlib
from collections import defaultdict
from pathlib import Path

import cyvcf2

from kinmul.data.formats import parts, vcf, vcf_parts
from kinmul.data.labels import Marker
from kinmul.data.packing import unpack
from kinmul.data.panel import PartEdge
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
    ("A", "DS", ["0.0", "1.0", "2.0"]),
]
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
    samples = [f"s{row}" for row in range(rng.choice([1, 2, 5, 37]))]
    lines = []
    for number in range(rng.randrange(1, 80)):
        alt, fields, entries = rng.choice(KINDS)
        lines.append(
            (Marker(f"rs{number}", "1", number + 1, alt, "G"), fields, rng.choices(entries, k=len(samples)))
        )
    (text := folder / "text.vcf").write_text(vcf_text(samples, lines))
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
    harm = rng.choice([misspell] * 5 + [cut, flip, overwrite, remove, append]) if damaged else None
    data, before = records(rng, folder, binary), rng.random() < 0.8
    data = harm(data, rng) if harm and before else data
    packing = rng.choice(["bgzf", "bgzf", "none", "bgzf" if binary else "gzip"])
    if packing == "bgzf":
        data = bgzf(data, lambda: rng.choice([0, 1, 50, 200, 200, 900]))
    elif packing == "gzip":
        data = gzip.compress(data[: (half := len(data) // 2)], mtime=0) + gzip.compress(data[half:], mtime=0)
    (path := folder / "a.vcf").write_bytes(harm(data, rng) if harm and not before else data)
    return path


def rows_of(slab, samples):
    calls = unpack(slab.calls, samples).tolist()
    return [(marker, slab.flaws.get(row) or calls[row]) for row, marker in enumerate(slab.markers)]


def whole(path, hard_calls, rows):
    panel = vcf.read(path, hard_calls)
    for slab in panel.slabs:
        rows += rows_of(slab, len(panel.samples))


def in_parts(path, hard_calls, rows):
    reader, edges = vcf_parts.PartReader(path, hard_calls), []
    for each in reader.read(0, 1):
        if isinstance(each, PartEdge):
            edges.append(each.offset)
            if len(edges) % 2 and len(edges) > 1 and edges[-1] != edges[-2]:
                raise parts.Irregular
        else:
            rows += rows_of(each, len(reader.samples))


def outcome(read, path, hard_calls):
    """Whether it accepts the file, and the rows that it has handed over until then."""
    result, log = path.with_name("result"), path.with_name("log")
    result.write_bytes(pickle.dumps((False, [])))
    if not (child := os.fork()):
        os.dup2(os.open(log, os.O_WRONLY | os.O_CREAT | os.O_TRUNC), 2)
        rows, accepted = [], False
        try:
            read(path, hard_calls, rows)
            accepted = True
        finally:
            result.write_bytes(pickle.dumps((accepted, rows)))
            os._exit(0)
    os.waitpid(child, 0)
    accepted, rows = pickle.loads(result.read_bytes())
    return accepted and b"[E::" not in log.read_bytes(), rows


def ending(seed, folder):
    path = random_file(seed, folder, damaged=seed % 2)
    (sound, expected), (accepted, rows) = (outcome(read, path, seed % 5 == 0) for read in (whole, in_parts))
    if not sound:
        return "wrongly accepted" if accepted else "refused"
    if rows != expected[: None if accepted else len(rows)]:
        return "read otherwise"
    return "read alike" if accepted else "left to the other"


if __name__ == "__main__":
    parts.PART_BYTES, parts.PART_BYTES_A_SAMPLE, parts.TEXT_RATIO, vcf_parts._STEP_BYTES = 300, 0, 2, 400
    endings = defaultdict(list)
    with tempfile.TemporaryDirectory() as folder:
        for seed in range(int(sys.argv[1]), int(sys.argv[2])):
            endings[ending(seed, Path(folder))].append(seed)
    print(json.dumps(endings))
