"""What all results have in common: their description, and reading their tiles."""

import base64
import contextlib
import math
import warnings
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from copy import copy
from functools import cached_property
from itertools import chain
from typing import TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from kinmul.client import facts
from kinmul.client.records import Provenance
from kinmul.client.tiles import manifests, records
from kinmul.client.tiles.download import Download
from kinmul.client.tiles.held import HeldTiles, NotHeld
from kinmul.client.tiles.tiling import Tiling
from kinmul.client.transport.ids import open_blocks
from kinmul.client.transport.service import ServiceConnection
from kinmul.client.transport.transfer import Progress
from kinmul.data.cohorts.absent_steps import was_filled_by_guess
from kinmul.data.id_blocks import BlockedIds, IdList, take
from kinmul.data.labels import SourceLabels, Step, refuse_control_characters
from kinmul.data.threads import in_order, threads_for
from kinmul.errors import KinmulError
from kinmul.protocol import models
from kinmul.protocol.ids import Side
from kinmul.protocol.segments import EMPTY_TILE

R = TypeVar("R")

BUNDLE_S = 4  # that a healthy service may take over a bundle of tiles
MOST_THREADS = 16
THREADED_TILE_BYTES = 256 << 10  # a smaller tile is used in less time than it takes to wake a thread
MOST_KEPT_IDS = 5_000_000  # of one cohort, that are fetched for an open result before its job is deleted
SMALL_BYTES = 16 << 20  # a sparse answer of up to so many stored bytes is fetched only once


class Described:
    """What a result's manifest says of it."""

    def __init__(self, manifest: models.Manifest, blocks: Mapping[str, BlockedIds] = {}) -> None:
        """`blocks` has, by their digest, the sample IDs that the manifest says are in blocks."""
        self._manifest, self._blocks = manifest, dict(blocks)
        self.outline: models.Outline = manifest

    @cached_property
    def labelled(self) -> models.Manifest:
        """The manifest with all its sample IDs and its provenance, but perhaps without its tiles."""
        manifest, (rows, columns) = self._noted, self.ids
        ids = {
            "row_samples": rows.samples,
            "row_families": rows.families,
            "column_samples": columns.samples,
            "column_families": columns.families,
        }
        lists = {field: list(ids[field] or ()) for field in manifest.in_blocks}
        return manifest.model_copy(update={**lists, "in_blocks": []}) if lists else manifest

    @cached_property
    def ids(self) -> tuple[SourceLabels, SourceLabels]:
        """The `.samples` and `.families` of rows and of columns. A large cohort's are fetched as needed."""
        manifest = self._noted
        return (
            self._in_blocks("row", manifest.row_digest)
            or SourceLabels(manifest.row_samples, manifest.row_families),
            self._in_blocks("column", manifest.column_digest)
            or SourceLabels(manifest.column_samples, manifest.column_families),
        )

    @cached_property
    def _noted(self) -> models.Manifest:
        """The manifest with its provenance, and with the sample IDs that are not in blocks."""
        return self._manifest

    def _in_blocks(self, side: Side, digest: str | None) -> SourceLabels | None:
        if not (digest and f"{side}_samples" in self._noted.in_blocks):
            return None
        blocks = self._open_blocks(side, digest)
        families = IdList(blocks, families=True) if f"{side}_families" in self._noted.in_blocks else None
        return SourceLabels(IdList(blocks), families)

    def _open_blocks(self, side: Side, digest: str) -> BlockedIds:
        return self._blocks[digest]

    @property
    def shape(self) -> tuple[int, int]:
        """The numbers of samples in the first cohort and in the second."""
        return Tiling(self.outline).shape

    @cached_property
    def row_samples(self) -> list[str] | None:
        """The first cohort's sample IDs, if its files had any."""
        return copy(self.labelled.row_samples)  # so that sorting it changes no label of a saved file

    @cached_property
    def column_samples(self) -> list[str] | None:
        """The second cohort's sample IDs, if its files had any."""
        return copy(self.labelled.column_samples)

    @property
    def provenance(self) -> Provenance:
        """A dict of how the result was made. Its `methods` is a paragraph for a paper."""
        return cast(Provenance, self._noted.provenance)

    def identities(
        self, rows: Sequence[int] | None = None, columns: Sequence[int] | None = None
    ) -> tuple[dict[str, list[str]], dict[str, list[str]]]:
        """FID1 and IID1 of each row, and FID2 and IID2 of each column, without FIDs if neither side has any.

        Samples without IDs go by their row numbers, from 0. PLINK writes 0 for no family.

        Args:
            rows: The numbers of the rows to name. By default all.
            columns: Those of the columns.
        """

        def side(number: int, wanted: Sequence[int] | None) -> dict[str, list[str]]:
            own, wanted = self.ids[number - 1], range(self.shape[number - 1]) if wanted is None else wanted
            found = {f"IID{number}": take(own.samples, wanted) if own.samples else list(map(str, wanted))}
            if any(each.families for each in self.ids):
                found = {
                    f"FID{number}": take(own.families, wanted) if own.families else ["0"] * len(wanted),
                    **found,
                }
            refuse_control_characters(*found.values())  # which earlier versions stored
            return found

        return side(1, rows), side(2, columns)

    def id_columns(
        self, rows: Sequence[int] | None = None, columns: Sequence[int] | None = None
    ) -> tuple[str, list[str], list[str]]:
        """The same as tab-separated text: the headings, and the fields of each row and of each column.

        Args:
            rows: The numbers of the rows to name. By default all.
            columns: Those of the columns.
        """
        sides = self.identities(rows, columns)
        first, second = (list(map("\t".join, zip(*side.values(), strict=True))) for side in sides)
        return "\t".join(chain(*sides)), first, second


class StoredResult(Described):
    """What tables, lists of pairs and relationship matrices have in common."""

    _held: HeldTiles | None = None  # in a coordinator, which has no service to ask
    _was_submitted_here = False

    def __init__(self, service: ServiceConnection, manifest: models.Manifest) -> None:
        """`manifest` is that of `fetch_outline`."""
        super().__init__(manifest)
        self._service, self._small_answer = service, list[bytes]()
        if manifest.ids_omitted or manifest.in_blocks:
            _LACKING_IDS.add(self)

    @cached_property
    def _noted(self) -> models.Manifest:
        lacks_ids = self._manifest.ids_omitted
        return manifests.fetch_labelled(self._service, self.outline.job) if lacks_ids else self._manifest

    def _open_blocks(self, side: Side, digest: str) -> BlockedIds:
        """The first block shows whether the manifest is right that there are families, or none."""
        if self._held and digest not in self._blocks:
            raise NotHeld
        job, samples = self.outline.job, self.shape[side == "column"]
        blocks = self._blocks.setdefault(
            digest, open_blocks(self._service, f"/jobs/{job}", samples, digest, side)
        )
        if blocks.have_families() != (f"{side}_families" in self._noted.in_blocks):
            raise manifests.faulty(job, "has other sample IDs than were uploaded")
        return blocks

    @cached_property
    def manifest(self) -> models.Manifest:
        """The whole manifest, with the digest of each tile that is not empty. No read needs it."""
        return manifests.fetch_whole(self._service, self.outline.job)

    def describe(self) -> str:
        """Says what this result is, as the command and the web page do."""
        return f"{facts.extent(self.shape)} samples over {self._markers_compared:,} markers."

    def warnings(self) -> list[str]:
        """Lists what you should know before you use this result, as the command and the web page do.

        It may download the result.
        """
        return [*self._warnings_of_inputs(), *self._warnings_of_entries()]

    def _warnings_of_inputs(self) -> list[str]:
        """The warnings that follow from the manifest."""
        inputs = self.provenance.get("inputs", [])
        is_guessed = any(was_filled_by_guess([Step(**step) for step in each["steps"]]) for each in inputs)
        return self._warnings_of_pairing() + [facts.FILLED_BY_GUESS] * is_guessed

    def _warnings_of_pairing(self) -> list[str]:
        labelled = self._noted.labelled_side
        return [facts.paired_by_position(labelled)] if labelled else []

    def _warnings_of_entries(self) -> list[str]:
        """The warnings for which tiles must be read.

        A coordinator calls both methods for the web page, with the tiles in its memory and no `_service`.
        """
        return []

    def _new_warnings(self) -> list[str]:
        """The warnings, without those that this process gave when it submitted the job."""
        given = self._warnings_of_pairing() if self._was_submitted_here else []
        return [text for text in self.warnings() if text not in given]

    def _warn(self) -> None:
        """Gives the warnings to the caller of `save`."""
        for text in self._new_warnings():
            warnings.warn(text, stacklevel=3)

    def _notes(self) -> dict[str, object]:
        """The fields of its .json file that the web page cannot make by itself."""
        return {}

    @property
    def _markers_compared(self) -> int:
        return self.provenance.get("markers_compared", self.outline.markers)

    def _download(self) -> Download | HeldTiles:
        return self._held or Download(self._service, self.outline)

    def each_tile(
        self, numbers: Sequence[int], use: Callable[[int, bytes], R], progress: Progress | None = None
    ) -> Iterator[R]:
        """Reads tiles as they are stored, and yields what `use` returns for each, in order.

        Args:
            numbers: The tiles to read.
            use: Is called on several threads with a tile's number and its checked bytes.
            progress: Is called with the number of tiles read, and their total.
        """
        results = in_order(lambda tile: use(*tile), self._stored(numbers), self._threads)
        for done, result in enumerate(results, 1):
            if progress:
                progress(done, len(numbers))
            yield result

    def tile(self, number: int) -> bytes:
        """One tile's stored bytes, checked against their hash."""
        [(_, data)] = self._stored([number])
        return data

    def _each_part(
        self, *dtypes: np.dtype[np.void], progress: Progress | None = None
    ) -> Iterator[list[NDArray[np.void]]]:
        """Reads all of a sparse answer, in no particular order, and yields some of its records at a time.

        Args:
            dtypes: Of each list of records that a tile has. An array is yielded for each.
            progress: Is called with the number of tiles read, and their total.
        """
        segments: Iterable[bytes] = chain.from_iterable(self._download().segments(progress))
        if self._is_small:
            segments = self._small_answer or self._keeping_all(segments)
        expanded = records.parts(segments)
        return in_order(
            lambda tiles: records.lists(tiles, *dtypes),
            expanded,
            0 if self._is_small else threads_for(8 * records.PART_BYTES),
        )

    @property
    def _is_small(self) -> bool:
        """Whether all of its stored bytes may be held in memory."""
        return self.outline.size_bytes <= SMALL_BYTES

    @property
    def _threads(self) -> int:
        """That expand tiles. Each holds one, and more threads than these only queue for the interpreter."""
        tile_bytes = 4 * math.prod(self.outline.chunk_shape)
        return min(MOST_THREADS, threads_for(tile_bytes)) if tile_bytes >= THREADED_TILE_BYTES else 0

    def _keeping_all(self, segments: Iterable[bytes]) -> Iterator[bytes]:
        kept = []
        for segment in segments:
            kept.append(segment)
            yield segment
        self._small_answer = kept

    def _stored(self, numbers: Sequence[int]) -> Iterator[tuple[int, bytes]]:
        asked = iter(numbers)
        for number, data in self._download().tiles(numbers):
            yield from ((empty, EMPTY_TILE) for empty in iter(asked.__next__, number))
            yield number, data
        yield from ((empty, EMPTY_TILE) for empty in asked)

    def _bundled(self, route: str, asked: models.BundleRequest) -> dict[int, bytes]:
        """Those of the tiles for which the service has an answer of its own."""
        path, answers = f"/jobs/{self.outline.job}/{route}", dict[int, str | None]()
        while waiting := [number for number in asked.chunks if number not in answers]:
            again = asked.model_copy(update={"chunks": waiting})
            answers |= self._service.call(models.Bundle, "POST", path, again, work_s=BUNDLE_S).chunks
        return {number: base64.b64decode(text) for number, text in answers.items() if text}


_LACKING_IDS = weakref.WeakSet[StoredResult]()


def keep_ids(job_id: str) -> None:
    """Fetches the sample IDs of this job's open results, which outlast its deletion."""
    for result in [each for each in list(_LACKING_IDS) if each.outline.job == job_id]:
        with contextlib.suppress(KinmulError):
            for ids in result.ids:
                if isinstance(ids.samples, IdList) and len(ids.samples) <= MOST_KEPT_IDS:
                    ids.samples.blocks.need(ids.samples.blocks.numbers)
