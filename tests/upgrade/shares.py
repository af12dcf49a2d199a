"""What each user of the stored cluster of 45c0c932 can read. Both versions run this."""

import hashlib

import numpy as np

import kinmul

USERS = "ada", "bob", "cy", "dan"
CALLS = np.random.RandomState(1).binomial(2, np.linspace(0.05, 0.5, 300), (240, 300)).astype(np.int8)


def digest(table):
    return hashlib.sha256(np.ascontiguousarray(table, np.int64).tobytes()).hexdigest()


def readable(client, ids):
    """The digest of each table that this user gets: a job's own, or a cohort's product with itself."""
    found = {}
    for name, each in ids.items():
        try:
            job = client.job(each) if each.startswith("j-") else client.submit(each, reuse=False)
            found[name] = digest(job.result(120)[:])
        except kinmul.Refused as refusal:
            assert refusal.reason == "not-found", refusal
    return found
