"""The headers of a signed upload are stored with its chunk, and count against nobody's quota.

Expected: what a user stores is bounded by `policy.quota_bytes`. Seen: each staged chunk of 4 kB can bring 900 kB
of Content-Disposition, which the single store keeps among its names until the upload ends.
"""

import secrets
import sys
import traceback

import httpx
from rig import Cluster

QUOTA, CHUNKS = 1_000_000, 40


def main():
    with Cluster("--workers", 2, "--set", f"policy.quota_bytes={QUOTA}") as cluster:
        [store] = cluster.role("store")
        headers = {"Authorization": f"Bearer {cluster.admin.add_user('mal')}"}
        api = httpx.Client(base_url=f"{cluster.url}/v1", headers=headers, timeout=60, trust_env=False)

        def held():
            return sum(path.stat().st_size for path in (store.dir / "data").glob("names.sqlite*"))

        shape = {"key": "tall", "samples": 4096 * CHUNKS, "markers": 4}
        upload, before = api.post("/uploads", json=shape).raise_for_status().json()["id"], held()
        signed = api.post(f"/uploads/{upload}/urls", json={"chunks": list(range(CHUNKS))}).raise_for_status()
        for url, *_ in signed.json()["urls"]:
            long = {"Content-Disposition": secrets.token_hex(450_000)}
            httpx.put(url, content=bytes(4096), headers=long, trust_env=False, timeout=60)
        grown = held() - before
    print(f"under a quota of {QUOTA:,} bytes, the store's names grew by {grown:,}")
    return int(grown > 20 * QUOTA)


try:
    status = main()
except Exception:
    traceback.print_exc()
    status = 2
sys.exit(status)
