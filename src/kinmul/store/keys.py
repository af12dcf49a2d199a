"""Where things lie in the store. Each cohort, table and upload has a prefix that is deleted as a whole."""

PARENTS = ("staging/", "cohorts/", "tables/")


def staging_of(cohort_id: str) -> str:
    return f"staging/{cohort_id}/"


def staged(cohort_id: str, index: int) -> str:
    """The only keys that a researcher can write."""
    return f"{staging_of(cohort_id)}{index}"


def cohort_chunk(cohort_id: str, digest: str) -> str:
    """A chunk of a cohort, or its index."""
    return f"cohorts/{cohort_id}/{digest}"


def table_chunk(job_id: str, digest: str) -> str:
    return f"tables/{job_id}/{digest}"


def is_staged(key: str) -> bool:
    return key.startswith("staging/")
