"""N1961: the service runs on a Python that was built against an old C library, as conda-forge's is."""

import ast
from pathlib import Path

import kinmul
from tests import matrices
from tests.cluster import running

# What conda-forge's Python lacks, compared with one built on Debian 12, and a service might use.
LACKING = """os.memfd_create os.MFD_CLOEXEC os.MFD_ALLOW_SEALING os.pidfd_open os.P_PIDFD os.copy_file_range
    os.RWF_NOWAIT os.RWF_APPEND os.RWF_DSYNC os.RWF_SYNC os.RWF_HIPRI signal.pidfd_send_signal
    select.EPOLLEXCLUSIVE socket.TCP_NOTSENT_LOWAT socket.SO_INCOMING_CPU socket.IPPROTO_MPTCP mmap.MADV_FREE
    fcntl.F_ADD_SEALS fcntl.F_GET_SEALS"""
HIDING = f"""
for module, name in (each.split(".") for each in {LACKING.split()}):
    vars(__import__(module)).pop(name, None)
open(__file__ + ".loaded", "a").close()
"""


def test_the_source_uses_none_of_those_names_without_asking_for_it():
    """N2690. A small job does not reach every line."""
    for path in Path(kinmul.__file__).parent.rglob("*.py"):
        tree = ast.parse(text := path.read_text())
        used = {ast.unparse(node) for node in ast.walk(tree) if isinstance(node, ast.Attribute)}
        for module, name in (each.split(".") for each in used.intersection(LACKING.split())):
            assert f'hasattr({module}, "{name}")' in text, f"{path} uses {module}.{name}"


def test_a_table_is_made_and_read_from_the_store(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(HIDING)
    calls, environment = matrices.cohort(100, 2000, 1), {"PYTHONPATH": str(tmp_path)}
    with running(workers=2, tls=True, settings={"policy.wait_for_archive": True}, env=environment) as cluster:
        client = cluster.connect()
        table = client.submit(client.upload(calls)).result(timeout=100)
        assert (table[:] == matrices.product(calls, calls)).all()
    assert (tmp_path / "sitecustomize.py.loaded").exists()
