"""N384: OpenSSL's exit handler would free its tables under a Ceph node's threads."""

from tests.cluster import wait_until
from tests.store.rig import Stores

CRASH_AT_EXIT = """
import ctypes, os
del os.environ["PYTHONPATH"]
libc = ctypes.CDLL(None)
libc.__cxa_atexit(libc.abort, None, None)
print("the handler is set", flush=True)
"""


def test_a_node_that_is_stopped_runs_no_exit_handler_of_a_c_library(tmp_path, monkeypatch):
    stores = Stores.of(tmp_path, 3)
    (tmp_path / "sitecustomize.py").write_text(CRASH_AT_EXIT)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    stores.spawn("store-0")
    try:
        wait_until(lambda: "waits for" in stores.output("store-0"), "it to look for the others")
        assert "the handler is set" in stores.output("store-0")
    finally:
        stores.stop("store-0")  # which demands the status 0
