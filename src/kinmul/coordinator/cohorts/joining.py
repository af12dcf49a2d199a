"""The labels of a grown cohort: those of its base, and then those of the batch."""

import zlib
from collections.abc import Iterator
from itertools import chain, repeat

import msgspec

from kinmul.coordinator import ids
from kinmul.coordinator.cohorts import labels
from kinmul.data import history, id_blocks
from kinmul.data.cohorts.duplicates import refuse_duplicate_ids
from kinmul.data.id_blocks import BlockedIds, IdList, Unsealed
from kinmul.data.labels import APPEND, MOST_NOTES, NO_FAMILY, SourceLabels, Step, pedigree_of
from kinmul.errors import Refused, Unavailable
from kinmul.ledger.records.cohorts import PackedLabels
from kinmul.planning.plan import CohortFacts
from kinmul.protocol import label_digests, label_limits, models


def join(
    base: CohortFacts,
    of_base: PackedLabels,
    base_ids: BlockedIds | None,
    added: int,
    of_batch: PackedLabels,
    allow_duplicate_ids: bool,
) -> tuple[PackedLabels, list[bytes]]:
    """The labels, with the digests that an upload of all the samples would have, and any blocks of IDs."""
    digests = {side.label_digests.get("markers") for side in (of_base, of_batch)}
    if None not in digests and len(digests) > 1 and (why := labels.differences(of_base, of_batch)):
        raise Refused("bad-input", f"the cohort and its batch: {why}")
    _refuse_other_ploidy(of_base, of_batch)
    old, new = _read(of_base, base_ids), _read(of_batch)
    if (old.samples is None) != (new.samples is None):
        named, bare = ("cohort", "batch") if old.samples else ("batch", "cohort")
        raise Refused(
            "bad-input", f"the {named} has sample IDs and the {bare} has none; give both IDs, or neither"
        )
    blocks = list(base_ids.unsealed()) if base_ids else []
    if not allow_duplicate_ids:
        _refuse_repeated(old, blocks, new)
    has_families = bool(old.families or new.families)

    def all_ids(start: int = 0) -> tuple[Iterator[str], Iterator[str] | None]:
        """From this row on. PLINK writes 0 for no family."""
        iids, fids = (each[start:] if each and start else each for each in (old.samples, old.families))
        families = chain(fids or repeat("0", base.samples - start), new.families or repeat("0", added))
        return chain(iids or (), new.samples or ()), families if has_families else None

    is_apart = bool(base_ids or (old.samples and base.samples + added > id_blocks.MOST_IN_ONE_PIECE))
    samples, families = (None, None) if is_apart else (list(each or ()) or None for each in all_ids())
    step = Step(
        step=APPEND,
        value=next((step.value for step in new.steps if step.step == "read"), None),
        samples=base.samples + added,
        markers=base.markers,
        counts={what: count for what, count in (new.alignment or {}).items() if isinstance(count, int)},
    )
    earlier, own = ([Step(**dict(each)) for each in side.steps] for side in (old, new))
    steps = history.with_batch(earlier, own, step, added)
    fields = {
        "samples": samples,
        "families": families,
        "pedigree": pedigree_of([old.pedigree or "U" * base.samples, new.pedigree or "U" * added]),
        "sources": (old.sources + new.sources)[: max(MOST_NOTES, len(old.sources))],
        "steps": [models.Step(**each._asdict()) for each in steps],
    }
    if len(msgspec.json.encode([fields["sources"], step, own])) > labels.NOTES_BYTES // 8:
        raise labels.notes_too_large()
    joined = old.model_copy(update=fields)
    text = joined.model_dump_json(exclude={"markers"}).encode()
    label_limits.refuse_above(label_limits.LABELS_BYTES, len(text), "as JSON")
    packed = zlib.compress(text, label_limits.LEVEL)
    label_limits.refuse_above(
        label_limits.PACKED_BYTES, len(packed) + len(of_base.marker_labels), "compressed"
    )
    whole = PackedLabels(
        of_base.label_digests | label_digests.of_samples(joined), packed, of_base.marker_labels
    )
    if not is_apart:
        return whole, []
    digest = label_digests.of_ids(*all_ids(base.samples if base_ids else 0), base_ids)
    kept = blocks[: base.samples // id_blocks.ROWS] if bool(old.families) == has_families else []
    sealed = id_blocks.pack(*all_ids(len(kept) * id_blocks.ROWS), digest, kept)
    return labels.with_ids_in_blocks(whole, digest, has_families), sealed


def _refuse_other_ploidy(of_base: PackedLabels, of_batch: PackedLabels) -> None:
    """A batch that declares no species is of the cohort's."""
    cohort, batch = labels.declared_species(of_base), labels.declared_species(of_batch)
    if batch and batch.haploid != bool(cohort and cohort.haploid):
        haploid, other = ("batch", "cohort") if batch.haploid else ("cohort", "batch")
        raise Refused(
            "bad-input",
            f"the {haploid} is declared haploid and the {other} is not; give both files the same ##chrSet "
            "line, as `plink2 --chr-set` writes it, and upload the cohort again if its file has changed",
        )


def _read(packed: PackedLabels, blocks: BlockedIds | None = None) -> models.Labels:
    if blocks:  # each of which is checked as it is read
        lists = {
            kind: IdList(blocks, families=kind == "families") for kind in ids.in_blocks(packed.sample_labels)
        }
        rest = msgspec.json.decode(zlib.decompress(packed.sample_labels)) | dict.fromkeys(lists)
        return models.Labels.model_validate(rest).model_copy(update=lists)
    found = models.Labels.model_validate_json(zlib.decompress(packed.sample_labels))
    if label_digests.of_samples(found)["samples"] != packed.label_digests["samples"]:
        raise Unavailable("sample IDs have changed while a coordinator read them; append again")
    return found


def _refuse_repeated(old: models.Labels, blocks: list[Unsealed], new: models.Labels) -> None:
    """The old samples' own duplicates were allowed before. Where a sample has no family, IIDs alone count."""
    if not (old.samples and new.samples):
        return
    iids = set(new.samples)
    suspects = id_blocks.rows_like(blocks, iids) if blocks else range(len(old.samples))
    rows = [row for row in suspects if old.samples[row] in iids]
    alike = SourceLabels(old.samples, old.families).of_samples(rows)
    name, samples = "with this batch, the cohort", [*(alike.samples or ()), *new.samples]
    families = [*map(alike.fid, range(len(rows))), *(new.families or [NO_FAMILY] * len(new.samples))]
    bare = {iid for fid, iid in zip(families, samples, strict=True) if fid == NO_FAMILY}
    bare.intersection_update(alike.samples or ())
    families = [
        "" if iid in bare or fid == NO_FAMILY else fid for fid, iid in zip(families, samples, strict=True)
    ]
    refuse_duplicate_ids(name, SourceLabels(samples, families))
