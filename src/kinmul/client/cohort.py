"""A cohort that the service holds."""

from kinmul import wire
from kinmul.client import facts
from kinmul.client.service import Service, ask
from kinmul.errors import Unavailable

TRIES = 20


class Cohort:
    def __init__(self, service: Service, info: wire.CohortInfo) -> None:
        self._service = service
        self.info = info

    def __repr__(self) -> str:
        called = f" {self.name!r}" if self.name else ""
        return f"<kinmul.Cohort {self.id}{called}: {self.shape[0]:,} samples x {self.shape[1]:,} markers>"

    def _repr_html_(self) -> str:
        return facts.html(facts.of_cohort(self.info))

    @property
    def id(self) -> str:
        return self.info.id

    @property
    def name(self) -> str | None:
        return self.info.name

    @property
    def shape(self) -> tuple[int, int]:
        """Samples by markers."""
        return self.info.samples, self.info.markers

    def labels(self) -> wire.Labels:
        """Sample IDs and markers, as far as its files had them."""
        return self._service.call(wire.Labels, "GET", f"/cohorts/{self.id}/labels", work_s=1)

    def share(self, shared: bool = True) -> None:
        """Lets every user of the service use it, or with False only you."""
        self._change(shared=bool(shared))

    def rename(self, name: str) -> None:
        self._change(name=name)

    def delete(self) -> None:
        self._service.delete(f"/cohorts/{self.id}")

    def _change(self, **fields: object) -> None:
        path = f"/cohorts/{self.id}"
        self.info = self._service.call(wire.CohortInfo, "GET", path)
        for _ in range(TRIES):
            change = ask(wire.CohortChange, revision=self.info.revision, **fields)
            self.info = self._service.call(wire.CohortInfo, "PATCH", path, change)
            if self.info.model_dump(include=set(fields)) == fields:
                return
        raise Unavailable(f"cohort {self.id} was changed by someone else during each of {TRIES} tries")
