"""The product of a.npy and b.npy, which hold packed rows, by the documented HTTP API alone.

The argument is the number of markers. Prints the job's ID.
"""

import json
import os
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from urllib.request import Request, urlopen

import numpy as np
from blake3 import blake3
from numcodecs import blosc

URLS_A_CALL = 1024
threads = ThreadPoolExecutor(16)


def call(path: str, body: object = None) -> Any:
    headers = {"Authorization": f"Bearer {os.environ['KINMUL_TOKEN']}", "Content-Type": "application/json"}
    data = None if body is None else json.dumps(body).encode()
    return json.load(urlopen(Request(f"{os.environ['KINMUL_URL']}/v1/{path}", data, headers)))


def urls(path: str, count: int) -> list[str]:
    batches = (range(count)[first : first + URLS_A_CALL] for first in range(0, count, URLS_A_CALL))
    return [each[0] for batch in batches for each in call(f"{path}/urls", {"chunks": list(batch)})["urls"]]


def put(url: str, rows: np.ndarray) -> str:
    urlopen(Request(url, data := rows.tobytes(), method="PUT")).close()
    return blake3(data).hexdigest()


def upload(name: str) -> str:
    rows = np.load(name, "r")
    step = min(4096, 1 << ((2 << 20) // rows.shape[1]).bit_length() - 1)
    chunks = [rows[top : top + step] for top in range(0, len(rows), step)]
    begun = call("uploads", {"key": uuid.uuid4().hex, "samples": len(rows), "markers": int(sys.argv[1])})
    path = f"uploads/{begun['id']}"
    digests = list(threads.map(put, urls(path, len(chunks)), chunks))
    return call(f"{path}/complete", {"digests": digests})["id"]


def download(path: str) -> np.ndarray:
    manifest = call(f"{path}/manifest")
    (height, width), (down, across) = manifest["chunk_shape"], manifest["grid"]
    table = np.empty(manifest["shape"], "<i4")
    stored = table.T if manifest["transposed"] else table

    def fetch(number: int, url: str) -> None:
        data = urlopen(url).read()
        if blake3(data).hexdigest() != manifest["chunks"][str(number)]:
            raise ValueError(f"tile {number} is damaged")
        place = stored[number // across * height :, number % across * width :][:height, :width]
        tile = np.frombuffer(blosc.decompress(data), "<i4").reshape(height, width)
        place[:] = tile[: place.shape[0], : place.shape[1]]

    list(threads.map(fetch, range(down * across), urls(path, down * across)))
    return table


job = call("jobs", {"a": upload("a.npy"), "b": upload("b.npy")})
while job["state"] in ("queued", "running"):
    job = call(f"jobs/{job['id']}?wait=30")
np.save("ours.npy", download(f"jobs/{job['id']}"))
print(job["id"])
