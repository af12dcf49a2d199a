"""The answer to a wait for a job, with which a small result can be read without asking again."""

from kinmul.protocol import models

MOST_EARLY_TILES = 1 << 16  # of a table that can be fetched while its job runs


class Committed(models.ResponseBody):
    """The checked tiles that a running job has so far. Its table may yet come to have others, or fail."""

    outline: models.Outline  # `size_bytes` is what its entries take before they are compressed
    tiles: list[int]


class Outcome(models.JobInfo):
    """A job's report. The next two fields come only with `result=true`, once the job is done."""

    manifest: models.Manifest | None = None  # compact and without its tiles, if its cohorts are small
    readable: bool = False  # although it is being repaired, since a read waits for those segments by itself
    committed: Committed | None = None  # only with `committed_from`, while the job runs

    def report(self) -> models.JobInfo:
        return models.JobInfo.model_construct(**{name: vars(self)[name] for name in _OF_THE_REPORT})


_OF_THE_REPORT = list(models.JobInfo.model_fields)
