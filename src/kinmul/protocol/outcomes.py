"""The answer to a wait for a job, with which a small result can be read without asking again."""

from kinmul.protocol import bundles, models


class Outcome(models.JobInfo):
    """A job's report. The other fields come only with `result=true`, once the job is done."""

    manifest: models.Manifest | None = None  # compact and without its tiles, if its cohorts are small
    listing: bundles.Listing | None = None  # of its only tile, if it is the caller's own and was one task
    readable: bool = False  # although it is being repaired, since a read waits for those segments by itself

    def report(self) -> models.JobInfo:
        return models.JobInfo.model_construct(**{name: vars(self)[name] for name in _OF_THE_REPORT})


_OF_THE_REPORT = list(models.JobInfo.model_fields)
