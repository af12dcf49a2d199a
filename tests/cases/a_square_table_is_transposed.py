"""A proxy in place of a coordinator's memory turns a manifest's `transposed` on. A and B are of one size.

Expected (P11, P18): the client notices, as it does if their sizes differ.
What happens: it returns the transpose of the table under the right IDs, with no error.
"""

import sys
import threading
import traceback
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import numpy as np
from rig import Cluster

import kinmul


def turning(target):
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            url, headers = target + self.path, dict(self.headers)
            body = (
                answer := httpx.request(self.command, url, headers=headers, content=sent, timeout=60)
            ).content
            if "/manifest" in self.path:
                body = body.replace(b'"transposed":false', b'"transposed":true', 1)
            self.send_response(answer.status_code)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_POST = do_GET

        def log_message(self, *_):
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def main():
    with Cluster("--workers", 2) as cluster:
        client, random = cluster.admin, np.random.default_rng(1)
        through = kinmul.connect(turning(cluster.url.split(",")[0]), cluster.info["token"])

        def wrong_entries(rows, columns):
            a, b = (random.integers(0, 3, (n, 200)) for n in (rows, columns))
            (job := client.submit(client.upload(a), client.upload(b))).wait(120, archived=True)
            assert np.array_equal(job.result()[:], a @ b.T)
            try:
                return (through.job(job.id).result()[:] != a @ b.T).sum()
            except kinmul.Corrupt:
                return 0

        assert not wrong_entries(30, 20)
        if wrong := wrong_entries(30, 30):
            print(f"BUG: {wrong} of 900 entries are wrong, with no error")
    return int(bool(wrong))


try:
    code = main()
except Exception:
    traceback.print_exc()
    code = 2
sys.exit(code)
