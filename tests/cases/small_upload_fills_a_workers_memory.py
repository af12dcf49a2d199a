"""An upload of 50 kB makes a worker of 256 MiB use gigabytes.

Expected (docs/operating.md): a worker keeps to `worker.memory_bytes`, beyond its idle size, whatever a researcher
sends. Refusing such a cohort is right too, since no job could use it.

What happens: a cohort may have 536,870,911 markers, so one sample is a chunk of 128 MiB, and zeros compress to 4 kB.
Equal chunks have the same home, and that worker expands all that it is asked to confirm at once, outside its budget.
This sends 12 chunks. One user may have 20 under way at each coordinator, and picks the worker by the digest.

The control has 12 chunks of the usual 2 MiB.
"""

import sys
import traceback
from pathlib import Path

import httpx
import zstandard
from blake3 import blake3
from rig import Cluster

MEMORY_MIB, SAMPLES = 256, 12


def upload_zeros(api, markers):
    """Returns the last answer's status, and the bytes that were sent to the store."""
    packed = bytes(markers // 4)
    frame = zstandard.compress(packed)
    begun = api.post("/uploads", json={"key": str(markers), "samples": SAMPLES, "markers": markers})
    if begun.is_error:
        return begun.status_code, 0
    upload, asked = begun.json()["id"], {"chunks": list(range(SAMPLES)), "sizes": [len(frame)] * SAMPLES}
    for urls in api.post(f"/uploads/{upload}/urls", json=asked).raise_for_status().json()["urls"]:
        httpx.put(urls[0], content=frame, trust_env=False, timeout=60).raise_for_status()
    completed = api.post(
        f"/uploads/{upload}/complete", json={"digests": [blake3(packed).hexdigest()] * SAMPLES}
    )
    return completed.status_code, SAMPLES * len(frame)


def peak_mib(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


def main():
    with Cluster("--workers", 3, "--set", f"worker.memory_bytes={MEMORY_MIB << 20}") as cluster:
        headers = {"Authorization": f"Bearer {cluster.admin.add_user('mal')}"}
        api = httpx.Client(base_url=f"{cluster.url}/v1", headers=headers, timeout=150, trust_env=False)
        idle = {worker["pid"]: peak_mib(worker["pid"]) for worker in api.get("/workers").json()}

        def grown_mib():
            return max(peak_mib(pid) - before for pid, before in idle.items())

        status, sent = upload_zeros(api, 8 << 20)
        print(f"control: HTTP {status}, and a worker grew by {grown_mib():,} MiB")
        if status != 200 or grown_mib() > MEMORY_MIB:
            return 2
        status, sent = upload_zeros(api, 536_870_908)
        grown = grown_mib()
    print(
        f"{sent:,} bytes were uploaded: HTTP {status}, and a worker of {MEMORY_MIB} MiB grew by {grown:,} MiB"
    )
    return int(grown > 2 * MEMORY_MIB)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc(file=sys.stdout)
        sys.exit(2)
