"""Signed URLs of a store, for tests that send it their own requests. Researchers get only a gateway's."""

from datetime import timedelta

import obstore

from kinmul.store.connection import connect
from kinmul.store.signatures import Signer


async def download_urls(store, keys, seconds):
    """For each key, one at every endpoint."""
    life = timedelta(seconds=seconds)
    buckets = [connect(store.config, endpoint) for endpoint in store._endpoints]
    urls = [await obstore.sign_async(bucket, "GET", list(keys), life) for bucket in buckets]
    return [list(each) for each in zip(*urls, strict=True)]


def upload_urls(store, sizes, seconds):
    """Each takes exactly the number of bytes that is given with its key."""
    signers = [Signer(store.config, endpoint, seconds) for endpoint in store._endpoints]
    return [[signer.url("PUT", key, size) for signer in signers] for key, size in sizes]
