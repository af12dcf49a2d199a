"""Runs kinmul's command with a table's bundles fetched by pyqwest, which decrypts without Python's lock.

It is only a trial: it has no timeouts and no proxy, and does not retry what breaks off. KINMUL_CA must name a
file. journal/the-dense-table-on-a-pool.md has its figures.

    python experiments/transport/bundles_by_pyqwest.py fetch JOB --out table.npy
"""

import os
from pathlib import Path

import pyqwest

from kinmul.cli.main import main
from kinmul.client.transport import transfer
from kinmul.net.bulk import PLAIN_HTTP

if __name__ == "__main__":
    os.environ["TOKIO_WORKER_THREADS"] = "4"
    authority = Path(os.environ["KINMUL_CA"]).read_bytes()
    native = pyqwest.SyncClient(pyqwest.SyncHTTPTransport(tls_ca_cert=authority, **PLAIN_HTTP))

    def exchange(_http, url, attempt, _timeout_s, race):
        with native.stream("GET", url.partition("#")[0]) as reply:
            return reply.status, b"".join(race.run(reply.content, attempt))

    transfer._exchange = exchange
    main()
