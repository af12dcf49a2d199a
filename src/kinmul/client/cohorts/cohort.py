"""A cohort that the service holds."""

import warnings
from collections.abc import Sequence
from contextlib import suppress
from typing import Unpack, cast

import numpy as np
from numpy.typing import NDArray

from kinmul.client import facts
from kinmul.client.cohorts import deriving
from kinmul.client.transport.service import ServiceConnection, path_of, validated
from kinmul.client.transport.transfer import Progress
from kinmul.data.cohorts.name_lists import mostly_not_found
from kinmul.data.cohorts.reading import Filters, Missing, Reading, with_options
from kinmul.data.cohorts.sources import read_source
from kinmul.data.labels import Marker
from kinmul.errors import Refused, Unavailable
from kinmul.protocol import models

TRIES = 20
VERSIONS_S = 100  # a cautious guess at how many the service deletes in a second


def paired_by_position(a: models.CohortInfo, b: models.CohortInfo) -> str | None:
    """A note, if only one of two cohorts has marker labels."""
    if a.has_marker_labels == b.has_marker_labels:
        return None
    return facts.paired_by_position("A" if a.has_marker_labels else "B")


def comparing_alleles_s(cohorts: Sequence[models.CohortInfo]) -> float:
    """How long the service may count before it accepts a job on a frame, whose counted allele it checks."""
    are_labelled = len(cohorts) == 2 and all(each.has_marker_labels for each in cohorts)
    has_frame = not all(each.names_alleles for each in cohorts)
    return sum(map(deriving.counting_s, cohorts)) if are_labelled and has_frame else 0


class Cohort:
    """A matrix of samples by markers that is stored in the service. `client.upload` makes one."""

    def __init__(self, service: ServiceConnection, info: models.CohortInfo, *, by_name: bool = False) -> None:
        self._service = service
        self._by_name = by_name
        self.info = info

    @classmethod
    def _find(cls, service: ServiceConnection, id_or_name: str) -> "Cohort":
        info = service.call(models.CohortInfo, "GET", path_of("cohorts", id_or_name))
        return cls(service, info, by_name=id_or_name != info.id)

    def __repr__(self) -> str:
        called = f" {self.name!r}" if self.name else ""
        return f"<kinmul.Cohort {self.id}{called}: {self.shape[0]:,} samples x {self.shape[1]:,} markers>"

    def _repr_html_(self) -> str:
        return facts.html(facts.of_cohort(self.info))

    @property
    def id(self) -> str:
        """The ID by which `client.cohort` and the command line find the cohort."""
        return self.info.id

    @property
    def name(self) -> str | None:
        """The name that it was given, if any."""
        return self.info.name

    @property
    def shape(self) -> tuple[int, int]:
        """The numbers of samples and of markers."""
        return self.info.samples, self.info.markers

    def labels(self) -> models.Labels:
        """Fetches the sample IDs and marker labels. Those that its source lacked are None."""
        return deriving.fetch_labels(self._service, self.info)

    def counts(self) -> NDArray[np.int64]:
        """For each marker, how many samples have 0, 1 or 2 copies, and how many have no call."""
        return deriving.count_calls(self._service, self.info)

    @with_options
    def filter(
        self,
        name: str | None = None,
        *,
        progress: Progress | None = None,
        autosomes: bool = False,
        **options: Unpack[Filters],
    ) -> "Cohort":
        """Has the service store some of these samples and markers as a new cohort of yours.

        If this cohort is another user's, yours cannot be shared, and lasts only while theirs is shared.

        Args:
            name: What to call the new cohort. Without a name, it is deleted when this one is, and the same
                filters return the same cohort again until that is given a name.
            progress: Is called with the number of input chunks made, and their total.
        """
        reading = Reading(autosomes=autosomes, **options)
        chosen = cast(deriving.StoredSource, read_source(self._open("pairwise"), reading))
        for note in mostly_not_found([chosen], reading):
            warnings.warn(note, stacklevel=3)
        info = deriving.derive(self._service, chosen, name=name, shared=False, progress=progress)
        return Cohort(self._service, info)

    def share(self, shared: bool = True) -> None:
        """Lets every user of the service use the cohort.

        Args:
            shared: False ends that. Shares with named users and groups stay.
        """
        self._change(shared=bool(shared))

    def share_with(self, recipient: str) -> None:
        """Lets a user, or a group that you are in ("ann:lab"), use the cohort in their jobs."""
        self._change_share("PUT", recipient)

    def stop_sharing_with(self, recipient: str) -> None:
        """Takes a share back. The recipient keeps the jobs that were accepted before, and their results."""
        self._change_share("DELETE", recipient)

    def rename(self, name: str) -> None:
        """Names the cohort. If another of your cohorts has this name, it loses it."""
        self._change(name=name)

    def delete(self, *, all_versions: bool | None = None) -> None:
        """Deletes the genotypes from the service. Jobs that were already accepted still finish.

        Cohorts that were filtered from it go too, except those of your own that have ever had a name.

        Args:
            all_versions: Of a cohort that has grown, deletes all versions that have no other name, and not
                just this one. That is the default if `client.cohort` has found it by its name.
        """
        everything = self._by_name if all_versions is None else all_versions
        self._service.delete(
            f"/cohorts/{self.id}",
            in_turn=True,
            work_s=self.info.version // VERSIONS_S,
            all_versions=everything or None,
            name=self.name if everything else None,
        )

    def _change_share(self, method: str, recipient: str) -> None:
        self._service.change(
            method, path_of(f"shares/{self.id}", recipient), work_s=deriving.copying_s(self.info)
        )
        with suppress(Refused):  # the change was made, even if this version has been deleted
            self.info = self._service.call(models.CohortInfo, "GET", f"/cohorts/{self.id}")

    def _open(self, missing: Missing, likely: list[Marker] | None = None) -> deriving.StoredSource:
        return deriving.open_stored(self._service, self.info, missing, likely=likely)

    def _change(self, **fields: object) -> None:
        path = f"/cohorts/{self.id}"
        self.info = self._service.call(models.CohortInfo, "GET", path)
        for _ in range(TRIES):
            change = validated(models.CohortChange, revision=self.info.revision, **fields)
            self.info = self._service.call(
                models.CohortInfo, "PATCH", path, change, work_s=deriving.copying_s(self.info)
            )
            if self.info.model_dump(include=set(fields)) == fields:
                return
        raise Unavailable(f"cohort {self.id} was changed by someone else during each of {TRIES} tries")
