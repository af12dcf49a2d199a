"""The doctor's checks of this machine."""

import shutil
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

from kinmul.config import Node
from kinmul.ops import doctor
from kinmul.ops.configure import fresh, with_settings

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
