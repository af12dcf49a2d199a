"""Makes one stored cohort of two. See journal/merging-two-cohorts.md.

Each is first filtered, aligned and stored by itself, as for a job on both. Workers then copy the samples of
the two into the new cohort, so a stored cohort's genotypes never leave the service.
"""

from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import replace

from kinmul.client.cohorts.cohort import Cohort, paired_by_position
from kinmul.client.cohorts.deriving import StoredSource, derive, stack
from kinmul.client.cohorts.inputs import Input, read_inputs, resolve
from kinmul.client.cohorts.upload import upload
from kinmul.client.transport.service import ServiceConnection, validated
from kinmul.client.transport.transfer import Progress
from kinmul.data.chunks import chunk_count
from kinmul.data.cohorts.merging import losses, merged
from kinmul.data.cohorts.name_lists import mostly_not_found, read_lists
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source
from kinmul.errors import KinmulError, Refused
from kinmul.protocol import models


def merge(
    service: ServiceConnection,
    a: Input,
    b: Input,
    reading: Reading,
    *,
    name: str,
    progress: Progress | None,
    note: Callable[[str], None],
) -> models.CohortInfo:
    """Returns the new cohort. `note` is told what each cohort has lost."""
    if not validated(models.Completion, digests=[], name=name).name:
        raise Refused("bad-input", "a merged cohort needs a name")
    user = service.call(models.UserInfo, "GET", "/me").name
    a, b = resolve(service, a), resolve(service, b)
    borrowed = [isinstance(side, Cohort) and _original(side.info, user) for side in (a, b)]
    if len(set(filter(None, borrowed))) > 1:
        raise Refused("bad-input", models.TWO_BORROWED)
    reading = replace(read_lists(reading), missing="pairwise")
    sides = read_inputs(a, b, reading.for_upload())
    if len(sides) == 1:
        raise Refused("bad-input", f"both cohorts are {sides[0].name}; a merge needs two")
    whole = merged(sides[0], sides[1], reading)
    for text in mostly_not_found(sides, reading):
        note(text)
    sizes = [chunk_count(each.samples, each.markers) for each in (*sides, whole)]

    def of_stage(stage: int) -> Progress | None:
        return progress and (lambda done, _: progress(sum(sizes[:stage]) + done, sum(sizes)))

    with ExitStack() as uploads:
        parts = [_stored(service, side, of_stage(at), uploads) for at, side in enumerate(sides)]
        if unchecked := paired_by_position(*parts):
            note(unchecked)
        # The new cohort lasts only as long as the share of a colleague's data that is in its parent.
        info = stack(service, whole, parts, parts[bool(borrowed[1])], name=name, progress=of_stage(2))
    for text in filter(None, map(losses, sides)):
        note(text)
    return info


def _original(cohort: models.CohortInfo, user: str) -> str | None:
    """Returns the ID of the colleague's cohort whose genotypes these are, if they are not the user's."""
    return cohort.borrowed_from if cohort.user == user else cohort.id


def _stored(
    service: ServiceConnection, side: Source, progress: Progress | None, uploads: ExitStack
) -> models.CohortInfo:
    """Stores one side. A view stays, since other commands may have been given it too, but an upload goes."""
    if isinstance(side, StoredSource):
        return (
            derive(service, side, name=None, shared=False, progress=progress) if side.changed else side.parent
        )
    info = upload(service, side, name=None, shared=False, progress=progress)

    @uploads.callback
    def delete() -> None:
        with suppress(KinmulError):
            Cohort(service, info).delete()

    return info
