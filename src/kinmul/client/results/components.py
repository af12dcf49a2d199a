"""The results of PCA and of a projection."""

import os
import warnings
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, cast

import msgspec
import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.review import describe_few_calls
from kinmul.analyses.steps.interface import Answer
from kinmul.analyses.steps.pca import COMPONENTS, PASSES, Pca
from kinmul.analyses.steps.standardised import unfolded
from kinmul.analyses.storage import expand
from kinmul.client import facts
from kinmul.client.cohorts.deriving import open_stored
from kinmul.client.export import eigenvec
from kinmul.client.export.eigenvec import Loadings
from kinmul.client.tiles.stored import StoredResult
from kinmul.data.cohorts.source import Source
from kinmul.errors import Corrupt, Refused
from kinmul.planning.plan import CohortFacts, Plan
from kinmul.protocol import models, numbers

if TYPE_CHECKING:
    import pandas

Floats = NDArray[np.float32]


class Scores(StoredResult):
    """Each sample's place on some principal components. It is downloaded when it is first used."""

    _summary_rows = 0

    def __repr__(self) -> str:
        size = f"{self.shape[0]:,} samples x {self.shape[1]} components"
        return f"<kinmul.{type(self).__name__} of job {self.outline.job}: {size}>"

    def _repr_html_(self) -> str:
        size = f"{self.shape[0]:,} samples on {self.shape[1]} components"
        return facts.html({self.outline.reducer: size, "job": self.outline.job})

    @property
    def shape(self) -> tuple[int, int]:
        """The numbers of samples and of components."""
        return self.outline.shape[0], cast(dict[str, int], self.provenance["plan"]["reducer"])["components"]

    @property
    def scores(self) -> Floats:
        """Samples by components, in the cohort's order. A sample without a call that counts has NaN."""
        return self._answer.by_sample[:, 1 : 1 + self.shape[1]]

    def describe(self) -> str:
        """Says how many samples and components there are."""
        return f"{self.shape[0]:,} samples on {self.shape[1]} components."

    def to_pandas(self) -> "pandas.DataFrame":
        """The columns of an .eigenvec file. It needs pandas."""
        import pandas

        columns = {f"PC{number + 1}": column for number, column in enumerate(self.scores.T)}
        return pandas.DataFrame(self._ids() | columns)

    def save(self, prefix: str | os.PathLike[str]) -> list[Path]:
        """Writes PREFIX.eigenvec, and its provenance to PREFIX.eigenvec.json. Returns the paths."""
        paths = eigenvec.files(Path(prefix), with_loadings=False)
        eigenvec.save(paths, self._ids(), self.scores, {"provenance": self.provenance})
        self._warn()
        return paths

    def _few_calls(self, rates: Floats) -> list[str]:
        calls = np.rint(rates.astype(float) * self.outline.markers).astype(np.int64)
        caution = describe_few_calls(self.ids[0], calls, self.outline.markers)
        return [f"{caution} Only calls at markers that have a loading count."] if caution else []

    def _ids(self) -> dict[str, list[str]]:
        ids = self.identities(columns=[])[0]
        return {"FID": ids.get("FID1") or ["0"] * self.shape[0], "IID": ids["IID1"]}

    @cached_property
    def _answer(self) -> Answer:
        width = (
            1 + self.shape[1] + bool(cast(dict[str, int], self.provenance["plan"]["reducer"]).get("groups"))
        )

        def rows(_: int, data: bytes) -> Floats:
            return np.frombuffer(expand(data), "<f4").reshape(-1, width)

        tiles = list(self.each_tile(range(self.outline.grid[0]), rows))
        answer = Answer.of_tiles(tiles, self._summary_rows, self.shape[0], self.outline.chunk_shape[0])
        for table in answer.summary, answer.by_sample, answer.by_marker:
            table.flags.writeable = False  # the user gets views of them, and `save` reads them later
        return answer


class Projections(Scores):
    """Samples on the principal components of another cohort."""

    @property
    def call_rates(self) -> Floats:
        """The share of the markers at which each sample has a call. Only those with a loading count."""
        return self._answer.by_sample[:, 0]

    def _warnings_of_entries(self) -> list[str]:
        return self._few_calls(self.call_rates)


class Components(Scores):
    """A cohort's principal components. The training samples' `scores` are eigenvectors of length 1."""

    _summary_rows = Pca.summary_rows

    @property
    def eigenvalues(self) -> Floats:
        """Of the training samples' relationship matrix, from the largest down."""
        return self._answer.summary[0, 1:]

    @property
    def residuals(self) -> Floats:
        """‖K·u − λ·u‖ / λ for each component u, as a pass of its own has measured it."""
        return self._answer.summary[1, 1:]

    @property
    def passes(self) -> int:
        """How many products with the relationship matrix it took to converge."""
        return int(self._answer.summary[1, 0])

    @property
    def is_exact(self) -> bool:
        """Whether they are those of plink2's own matrix. With `approx` and missing calls they may not be."""
        plan = msgspec.convert(self.provenance["plan"], Plan)
        return not plan.a.missing or cast(Pca, plan.reducer).counts_pairs(plan.a.samples)

    @property
    def trained(self) -> NDArray[np.bool_]:
        """Whether each sample defines the components. The others were projected onto them."""
        return self._answer.by_sample[:, 0] > 0

    @property
    def frequencies(self) -> NDArray[np.float64]:
        """The frequency of each marker's counted allele among the training samples, or NaN if the marker has
        no loading.
        """
        return unfolded(self._answer.by_marker[:, 0])

    @property
    def loadings(self) -> Floats:
        """Markers by components. A projection is the mean of these times the standardised genotypes."""
        return self._answer.by_marker[:, 1:]

    def save(self, prefix: str | os.PathLike[str]) -> list[Path]:
        """Writes PREFIX.eigenvec, .eigenval, .loadings and .eigenvec.json. Returns the paths."""
        paths = eigenvec.files(Path(prefix), with_loadings=True)
        notes = {
            "training_samples": int(self.trained.sum()),
            "passes": self.passes,
            "residuals": self.residuals.tolist(),
            "provenance": self.provenance,
        }
        eigenvec.save(paths, self._ids(), self.scores, notes, (self.eigenvalues, self._labelled_loadings()))
        self._warn()
        return paths

    def _warnings_of_inputs(self) -> list[str]:
        found = super()._warnings_of_inputs()
        if not self.is_exact:
            found.append(
                "Each pair's number of markers was taken from the two call rates, so the components may "
                "differ from those of plink2's exact --pca by over 1e-4."
            )
        return found

    def _warnings_of_entries(self) -> list[str]:
        marks, has_calls = np.abs(self._answer.by_sample[:, 0]), ~np.isnan(self.scores[:, 0])
        return self._few_calls(np.where(marks > 0, marks, has_calls))

    def _require_as_asked(self, asked: models.Submission) -> None:
        """One coordinator has turned the request into the plan."""
        trains = np.full(self.shape[0], asked.train is None)
        trains[numbers.from_text(asked.train, len(trains)) if asked.train else []] = True
        planned = msgspec.convert(self.provenance["plan"]["reducer"], Pca)
        has_missing = msgspec.convert(self.provenance["plan"]["a"], CohortFacts).missing > 0
        every_pair = has_missing and not asked.approx and planned.version > 1
        wanted = Pca.of(asked.pcs or COMPONENTS, trains, asked.max_passes or PASSES, every_pair=every_pair)
        if planned != msgspec.structs.replace(wanted, version=planned.version, haploid=planned.haploid):
            raise Corrupt(
                f"job {self.outline.job} has other components or training samples than were asked for; "
                "submit it again, and tell the operator"
            )

    def _labelled_loadings(self) -> Loadings:
        name, rows = f"the loadings of job {self.outline.job}", self._answer.by_marker
        unmarked = eigenvec.most_unmarked(self.provenance)
        if cohort := self._cohort():
            return Loadings(name, rows, cohort.labels.markers, cohort.steps, unmarked)
        warnings.warn(
            f"The cohort of job {self.outline.job} was deleted or is not shared with you, so the loadings "
            "do not name their markers, and a projection can pair them only by position.",
            stacklevel=3,
        )
        return Loadings(name, rows, None, (), unmarked)

    def _cohort(self) -> Source | None:
        try:
            info = self._service.call(
                models.CohortInfo, "GET", f"/cohorts/{self.provenance['inputs'][0]['id']}"
            )
            return open_stored(self._service, info, "pairwise")
        except Refused as refusal:
            if refusal.reason != "not-found":
                raise
            return None
