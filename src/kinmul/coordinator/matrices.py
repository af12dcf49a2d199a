"""From a submission to its relationship matrix: the markers' lists, their counts, and the rounding."""

import base64
import logging
from typing import Any, NamedTuple

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from kinmul.analyses import marker_lists, terms
from kinmul.analyses.centring import Centring
from kinmul.analyses.grm import GrmReducer
from kinmul.analyses.marker_lists import MOST_NUMBERS, NO_LISTS, Described, Listed, Lists
from kinmul.coordinator.service import Service
from kinmul.data.chunks import compress, digest
from kinmul.errors import Refused, Unavailable
from kinmul.planning.plan import Request
from kinmul.protocol import count_sums, models, numbers

MOST_RELATED = 1 << 24  # samples. No plan has so many, but they are counted and listed before it is made

log = logging.getLogger(__name__)


class Counts(NamedTuple):
    """How often each genotype occurs at each marker of a cohort."""

    digest: str
    compressed: bytes


def lists_of(asked: models.MarkerLists | None, markers: int) -> Lists:
    """Refuses any list that lacks a valid value for each marker."""
    if asked is None:
        return NO_LISTS
    found: dict[str, Any] = {}
    for name, are_valid in (
        ("frequencies", marker_lists.are_frequencies),
        ("weights", marker_lists.are_weights),
    ):
        if (text := getattr(asked, name)) is None:
            continue
        try:
            found[name] = values = np.frombuffer(base64.b64decode(text, validate=True), "<f8")
        except ValueError:
            raise Refused("bad-input", f"the {name} are not float64 in base64") from None
        if not len(values) == markers <= MOST_NUMBERS:
            raise Refused(
                "bad-input",
                f"there are {len(values):,} {name} for {markers:,} markers; give one for each, of up to "
                f"{MOST_NUMBERS:,} markers",
            )
        for at in np.flatnonzero(~are_valid(values))[:1]:
            raise Refused("bad-input", f"{values[at]}, at marker {at + 1:,}, cannot be one of the {name}")
    marker_lists.require_names(asked.names)
    if asked.groups is not None or asked.names or asked.leave_out or asked.by_chromosome:
        groups = numbers.from_text(asked.groups or numbers.to_text([]), min(markers, numbers.MOST_MARKERS))
        if len(groups) != markers or not 0 <= groups.min() <= groups.max() < len(asked.names):
            raise Refused(
                "bad-input", f"groups must give each of the {markers:,} markers its place among names"
            )
        found["groups"] = groups.astype(np.uint8)
    return Lists(**found)


def with_options(reducer: GrmReducer, asked: models.Submission, lists: Lists) -> GrmReducer:
    """The reducer names every option and every list's hash, so no stored result of others is taken for it."""
    reducer = replace(reducer, at_mean=asked.missing == "mean" or UNSET)
    hashes = {name: each for name, each in zip(Lists._fields, lists.digests(), strict=True) if each}
    if not (hashes and (given := asked.marker_lists)):
        return reducer
    if given.names and reducer.minimum is not None:
        raise Refused("bad-input", "the matrices of groups are whole; leave out --sparse")
    if given.names and reducer.between:
        raise Refused("bad-input", "the matrices of groups are those of one cohort; leave out B")
    files: dict[str, tuple[str, str]] = {name: (each.name, each.digest) for name, each in given.files.items()}
    listed: dict[str, Any] = {name: Listed(each, *files.get(name, ())) for name, each in hashes.items()}
    described = Described(
        **listed, names=tuple(given.names), leave_out=given.leave_out, by_chromosome=given.by_chromosome
    )
    return replace(reducer, lists=described)


async def with_terms(
    service: Service, user: str, request: Request, lists: Lists
) -> tuple[Request, list[Counts]]:
    """Has the workers count the genotypes. Also returns each cohort's counts, to be stored."""
    reducer = request.reducer
    assert isinstance(reducer, GrmReducer)
    cohorts, checksums = [request.a, request.b][: 1 + bool(reducer.between)], list[int]()
    for cohort in cohorts:
        if cohort.samples > MOST_RELATED:
            raise Refused(
                "bad-input",
                f"cohort {cohort.id} has {cohort.samples:,} samples, and a relationship matrix may have "
                f"{MOST_RELATED:,}; keep fewer",
            )
    service.runner.require_workers_in_service()  # its plan needs their counts, so it cannot wait in the queue
    sides = [await service.runner.deriver.count(user, cohort, checksums=checksums) for cohort in cohorts]
    counts, has_missing = sum(sides[1:], sides[0]), any(cohort.missing for cohort in cohorts)

    def round_terms() -> tuple[Request, list[Counts]]:
        # The workers test this too. Here it lets the client submit again, where there the job would fail.
        own = [
            count_sums.checksum(c.digest, each, np.arange(c.samples))
            for c, each in zip(cohorts, sides, strict=True)
        ]
        if (checksum := count_sums.total(checksums)) != count_sums.total(own):
            log.error("the counts of cohort %s were spoilt in this machine; test its memory", request.a.id)
            raise Unavailable(f"a coordinator has added up the counts of cohort {request.a.id} wrongly")
        packed = list(map(terms.pack_counts, sides))
        names = list(map(digest, packed))
        stored = [Counts(name, bytes(compress(data))) for name, data in zip(names, packed, strict=True)]
        counted = replace(request, counts_checksum=checksum, counts_of_b=names[1] if names[1:] else None)
        if reducer.centres(has_missing=has_missing):
            Centring.of(counts)  # which refuses a cohort that cannot be centred
            return replace(counted, centred_by=names[0]), stored
        return replace(counted, rounding=reducer.rounding(counts, names[0], lists)), stored

    return await service.aside(round_terms)
