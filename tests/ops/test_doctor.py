"""The doctor's checks that need no cluster."""

import shutil
import socket
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from types import SimpleNamespace

from msgspec.structs import replace

from kinmul import __version__
from kinmul.config import Node
from kinmul.ops import doctor
from kinmul.ops.configure import fresh, with_settings
from kinmul.protocol.tasks import PROTOCOL

TIB = 1 << 40


def test_what_a_worker_has_cached_counts_as_room_for_its_cache(tmp_path):
    wanted = shutil.disk_usage(tmp_path).free + TIB // 2
    config = with_settings(fresh([]), [f"worker.cache_bytes={wanted}"])
    assert "worker.cache_bytes" in " ".join(doctor._machine(config, tmp_path))
    (cache := tmp_path / "worker-000" / "cache").mkdir(parents=True)
    with (cache / "chunk").open("wb") as sparse:
        sparse.truncate(TIB)
    assert "worker.cache_bytes" not in " ".join(doctor._machine(config, tmp_path))


def test_every_workers_tiles_need_room_too(tmp_path):
    wanted = shutil.disk_usage(tmp_path).free + 3 * TIB // 4
    config = with_settings(fresh([]), ["worker.cache_bytes=1e6", f"worker.tile_bytes={wanted}"])
    assert "worker.tile_bytes" in " ".join(doctor._machine(config, tmp_path))
    (tiles := tmp_path / "worker-000" / "tiles").mkdir(parents=True)
    with (tiles / "tile").open("wb") as sparse:
        sparse.truncate(TIB)
    assert "worker.tile_bytes" not in " ".join(doctor._machine(config, tmp_path))
    (tmp_path / "worker-001" / "tiles").mkdir(parents=True)
    assert "worker.tile_bytes" in " ".join(doctor._machine(config, tmp_path))


def test_another_program_at_a_coordinators_port_is_named_and_has_no_clock():
    class Stranger(BaseHTTPRequestHandler):
        def do_GET(self):
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")

    with HTTPServer(("127.0.0.1", 0), Stranger) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        config = fresh([Node(name="c", role="coordinator", host="127.0.0.1", port=server.server_port)])
        [problem] = [*doctor._coordinators(config), *doctor._clocks(config)]
        server.shutdown()
    assert problem.startswith("c does not serve")


def test_a_head_on_an_operators_ray_needs_no_port_of_its_own():
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        config = fresh([Node(name="head", role="head", host="127.0.0.1", port=closed.getsockname()[1])])
        assert "head does not listen" in " ".join(doctor._ports(config))
        on_own_ray = replace(config, external=replace(config.external, ray_address="127.0.0.1:1"))
        assert not list(doctor._ports(on_own_ray))


def test_a_coordinator_whose_gateway_is_out_of_reach_is_named(monkeypatch):
    config = fresh([node := Node(name="c", role="coordinator", host="127.0.0.1", port=20_000)])
    for listening, said in ((node.port,), "the gateway of c does not listen"), ((), "c does not listen"):
        monkeypatch.setattr(doctor.ports, "listens", lambda _, port, listening=listening: port in listening)
        [problem] = doctor._ports(config)
        assert problem.startswith(said)


def test_a_pool_whose_workers_are_drained_cannot_serve(monkeypatch):
    own = {"host": "127.0.0.1", "port": 1, "version": __version__, "protocol": PROTOCOL, "quarantined": None}
    pool = [SimpleNamespace(name=name, machine=name, draining=False, **own) for name in "ab"]
    monkeypatch.setattr(doctor.members, "registered", lambda _: pool)
    monkeypatch.setattr(doctor.ports, "listens", lambda *_: True)
    assert not list(doctor._workers(fresh([])))
    pool[0].draining = True
    assert "too many are drained" in " ".join(doctor._workers(fresh([])))
