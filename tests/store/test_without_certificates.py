"""A worker on a machine that has no CA certificates, as in a slim image."""

import subprocess
import sys

import pytest

# In a process of its own, since the library reads the system's certificates once.
PROGRAM = """
import sys
from kinmul.net.policy import Unreachable
from kinmul.ops import configure
from kinmul.store import signed

config = configure.with_settings(configure.fresh([]), [f"external.store_endpoint={sys.argv[1]}"])
try:
    signed._SignedBucket(config, sys.argv[1], None)._transport("")
except Unreachable as error:
    print(error)
"""


@pytest.mark.parametrize("scheme", ["http", "https"])
def test_it_needs_none_for_http_and_says_what_to_install_for_https(tmp_path, monkeypatch, scheme):
    (tmp_path / "none").mkdir()
    (tmp_path / "empty.pem").touch()
    monkeypatch.setenv("SSL_CERT_DIR", str(tmp_path / "none"))
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "empty.pem"))
    said = subprocess.check_output([sys.executable, "-c", PROGRAM, f"{scheme}://127.0.0.1:1"], text=True)
    assert "ca-certificates" in said if scheme == "https" else not said
