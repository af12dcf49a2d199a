"""N1961: the service runs on a Python that was built against an old C library, as conda-forge's is."""

from tests import matrices
from tests.cluster import running

# What conda-forge's Python 3.11 lacks of `os`, `signal` and `select`, compared with one built on Debian 12.
HIDING = """
import os, select, signal
for name in "memfd_create pidfd_open P_PIDFD copy_file_range RWF_NOWAIT RWF_APPEND RWF_DSYNC".split():
    vars(os).pop(name, None)
vars(signal).pop("pidfd_send_signal", None)
vars(select).pop("EPOLLEXCLUSIVE", None)
open(__file__ + ".loaded", "a").close()
"""


def test_a_table_is_made_and_read_from_the_store(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(HIDING)
    calls, environment = matrices.cohort(100, 2000, 1), {"PYTHONPATH": str(tmp_path)}
    with running(workers=2, tls=True, settings={"policy.wait_for_archive": True}, env=environment) as cluster:
        client = cluster.connect()
        table = client.submit(client.upload(calls)).result(timeout=100)
        assert (table[:] == matrices.product(calls, calls)).all()
    assert (tmp_path / "sitecustomize.py.loaded").exists()
