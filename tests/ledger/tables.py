async def digests(ledger, job_id):
    """Of each tile of a job that ann may read."""
    pages = await ledger.tables.digests((await ledger.tables.get("ann", job_id)).table_id)
    return {tile: digest.hex() for page in pages for tile, digest in page.tolist()}
