"""Small cohorts in every format, written by the field's own libraries."""

import gzip
from dataclasses import dataclass, replace
from pathlib import Path

import bed_reader
import cyvcf2
import numpy as np
import pgenlib
import zarr

from kinmul.data.labels import Marker
from kinmul.data.packing import unpack

SUFFIXES = (".bed", ".pgen", ".vcf", ".vcf.gz", ".vcf.bgz", ".bcf", ".vcz")


@dataclass(frozen=True)
class Study:
    calls: np.ndarray  # samples by markers; 3 is missing
    samples: list[str]
    markers: list[Marker]

    def take(self, rows=slice(None), columns=slice(None)):
        samples = np.array(self.samples)[rows].tolist()
        markers = [self.markers[column] for column in np.arange(len(self.markers))[columns]]
        return Study(self.calls[rows][:, columns], samples, markers)

    def relabel(self, column, **changes):
        markers = list(self.markers)
        markers[column] = markers[column]._replace(**changes)
        return replace(self, markers=markers)


def study(samples, markers, *, missing=0.0, seed=0):
    rng = np.random.default_rng(seed)
    calls = rng.binomial(2, rng.uniform(0.1, 0.9, markers), (samples, markers)).astype(np.uint8)
    calls[rng.random(calls.shape) < missing] = 3
    alleles = ["AG", "CT", "GA", "TG", "AC"]
    labels = [Marker(f"rs{m}", str(1 + 3 * m // markers), 100 + m, *alleles[m % 5]) for m in range(markers)]
    return Study(calls, [f"s{row}" for row in range(samples)], labels)


def variant_sites(data):
    """What a variant caller would list."""
    return data.take(columns=data.calls.any(axis=0))


def as_plink_1(data, *, from_ped=True):
    """It counts the rarer allele, and from a .ped calls it 0 if nobody has it. Also the swapped names."""
    markers, swapped = [], []
    for marker, p in zip(data.markers, data.calls.mean(axis=0) / 2, strict=True):
        counted, other = (marker.other, marker.counted) if p > 0.5 else marker[3:]
        markers.append(marker._replace(counted="0" if from_ped and not p % 1 else counted, other=other))
        swapped += [marker.name] if p > 0.5 else []
    return replace(counting_other_alleles(data, swapped), markers=markers), swapped


def counting_other_alleles(data, names):
    """Its calls, but not its labels, are changed at the markers with these names."""
    swapped = np.isin([marker.name for marker in data.markers], names)
    return replace(data, calls=np.where(swapped, np.array([2, 1, 0, 3], np.uint8)[data.calls], data.calls))


def codes(source):
    return np.vstack([unpack(source.packed(*span), source.markers) for span in source.spans()])


def write(data, path: Path) -> Path:
    {".bed": _bed, ".pgen": _pgen, ".vcz": _vcz}.get(path.suffix, _vcf)(data, path)
    return path


def vcf_text(samples, records):
    """`records` are (marker, FORMAT, one entry a sample)."""
    lines = [
        "##fileformat=VCFv4.2",
        *(f"##contig=<ID={name}>" for name in dict.fromkeys(marker.chromosome for marker, _, _ in records)),
        '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">',
        '##FORMAT=<ID=DS,Number=A,Type=Float,Description="Dosage">',
        "\t".join(["#CHROM", "POS", "ID", "REF", "ALT", "QUAL", "FILTER", "INFO", "FORMAT", *samples]),
    ]
    for m, fields, calls in records:
        fixed = [m.chromosome, str(m.position), m.name, m.other, m.counted, ".", ".", ".", fields]
        lines.append("\t".join([*fixed, *calls]))
    return "\n".join(lines) + "\n"


def write_pgen_labels(data, path):
    path.with_suffix(".psam").write_text(
        "#FID\tIID\tSEX\n" + "".join(f"f{s}\t{s}\tNA\n" for s in data.samples)
    )
    rows = (f"{m.chromosome}\t{m.position}\t{m.name}\t{m.other}\t{m.counted}\n" for m in data.markers)
    path.with_suffix(".pvar").write_text("#CHROM\tPOS\tID\tREF\tALT\n" + "".join(rows))


def _bed(data, path):
    columns = zip(*data.markers, strict=True)
    labels = dict(zip(("sid", "chromosome", "bp_position", "allele_1", "allele_2"), columns, strict=True))
    labels |= {"iid": data.samples, "fid": [f"f{sample}" for sample in data.samples]}
    bed_reader.to_bed(path, np.array([0, 1, 2, -127], np.int8)[data.calls], labels)


def _pgen(data, path):
    write_pgen_labels(data, path)
    with pgenlib.PgenWriter(bytes(path), len(data.samples), variant_ct=len(data.markers)) as writer:
        writer.append_biallelic_batch(np.ascontiguousarray(data.calls.T, np.int8))


def _vcf(data, path):
    spelt = np.array(["0/0", "1|0", "1/1", "./."])[data.calls.T]
    text = vcf_text(data.samples, [(m, "GT", row) for m, row in zip(data.markers, spelt, strict=True)])
    path.write_bytes(gzip.compress(text.encode(), mtime=0) if path.suffix == ".gz" else text.encode())
    if mode := {".bgz": "wz", ".bcf": "wb"}.get(path.suffix):
        plain = path.rename(path.with_suffix(".plain"))
        reader = cyvcf2.VCF(str(plain))
        writer = cyvcf2.Writer(str(path), reader, mode=mode)
        for record in reader:
            writer.write_record(record)
        writer.close()
        plain.unlink()


def _vcz(data, path):
    contigs = list(dict.fromkeys(marker.chromosome for marker in data.markers))
    group = zarr.open_group(path, mode="w", zarr_format=2)
    alleles = np.array([[0, 0], [1, 0], [1, 1], [-1, -1]], np.int8)[data.calls.T]
    group.create_array("call_genotype", data=alleles, chunks=(50, 10, 2), config={"write_empty_chunks": True})
    for name, values in {
        "sample_id": data.samples,
        "contig_id": contigs,
        "variant_id": [marker.name for marker in data.markers],
        "variant_contig": [contigs.index(marker.chromosome) for marker in data.markers],
        "variant_position": [marker.position for marker in data.markers],
        "variant_allele": [[m.other, *m.counted.split(","), ""][:3] for m in data.markers],
    }.items():
        # Of many markers, the empty third alleles may get a chunk of their own, which must not seem lost.
        group.create_array(
            name, data=np.array(values), config={"write_empty_chunks": name == "variant_allele"}
        )
