"""One user's staged chunks that workers cannot read hold up every other user's uploads.

Expected (docs/promises.md): "one user starves no other". A chunk that its uploader made unreadable is refused as bad.

What happens: a signed PUT may carry an unsigned Content-Disposition header of 900 kB, which the bundled store keeps and
sends back. That is too much for the workers' HTTP client, whose error counts as a fault of the store and is retried for
45 s. Each such chunk holds one of the coordinator's 20 places for confirming, and one user may hold all 20. Repeating
the completions, which costs nothing, keeps it so.

The control does the same without the header.
"""

import sys
import threading
import time
import traceback

import httpx
import numpy as np
from blake3 import blake3
from rig import Cluster

UPLOADS, WATCH_S, ALLOWED_S = 40, 50, 15


def staged(api, key, headers):
    """The ID and the digest of an upload of one small chunk, which is sent with these headers."""
    chunk = np.random.default_rng().choice(np.array([0, 1, 2], np.uint8), 100).tobytes()
    upload = (
        api.post("/uploads", json={"key": key, "samples": 1, "markers": 400}).raise_for_status().json()["id"]
    )
    url = api.post(f"/uploads/{upload}/urls", json={"chunks": [0]}).raise_for_status().json()["urls"][0][0]
    httpx.put(url, content=chunk, headers=headers, trust_env=False, timeout=60)  # a refusal here is a fix too
    return upload, blake3(chunk).hexdigest()


def slowest_upload_s(api, bob, name, headers, seconds):
    """Of the bystander's 50 x 50 uploads, while the other user completes theirs again and again."""
    uploads, deadline = [staged(api, f"{name}-{n}", headers) for n in range(UPLOADS)], time.time() + seconds

    def complete(upload, digest):
        try:
            while time.time() < deadline:
                if api.post(f"/uploads/{upload}/complete", json={"digests": [digest]}).status_code != 503:
                    return
                time.sleep(0.1)
        except httpx.HTTPError:
            return

    for upload in uploads:
        threading.Thread(target=complete, args=upload, daemon=True).start()
    time.sleep(1)
    slowest = 0.0
    while time.time() < deadline and slowest <= ALLOWED_S:
        began = time.time()
        bob.upload(np.random.default_rng().integers(0, 3, (50, 50)))
        slowest = max(slowest, time.time() - began)
        time.sleep(0.5)
    return slowest


def main():
    with Cluster("--workers", 3) as cluster:
        token, bob = cluster.admin.add_user("mal"), cluster.user("bob")
        headers = {"Authorization": f"Bearer {token}"}
        api = httpx.Client(base_url=f"{cluster.url}/v1", headers=headers, timeout=120, trust_env=False)
        control = slowest_upload_s(api, bob, "plain", {}, 6)
        print(f"control: the bystander's slowest upload took {control:.1f} s")
        if control > ALLOWED_S:
            return 2
        slowest = slowest_upload_s(api, bob, "long", {"Content-Disposition": "a" * 900_000}, WATCH_S)
    print(f"beside {UPLOADS} chunks with a long header, the bystander's slowest upload took {slowest:.1f} s")
    return int(slowest > ALLOWED_S)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc(file=sys.stdout)
        sys.exit(2)
