"""Command lines and settings for Ray's two native programs.

`ray start` would add a Python launcher and two agents to every node, none of which direct actor calls need
(journal/the-weight-of-a-node.md). These flags are private to Ray, which is why its version is pinned.
Nothing here imports Ray, so supervisors stay small.
"""

import base64
import contextlib
import importlib.util
import json
import secrets
import shlex
import socket
import sys
from pathlib import Path

import msgspec

from kinmul.config import MIB, PORTS, Config, Node

NAMESPACE = "kinmul"
SESSION = "session"

# A node's processes all run in its directory, and RUN is a private folder there. Naming sockets through
# /proc keeps them under the limit of 107 bytes however long the directory's own path is.
RUN = Path("run")
SOCKETS = Path("/proc/self/cwd") / RUN
RAYLET_SOCKET = SOCKETS / "raylet"
OBJECTS_SOCKET = SOCKETS / "objects"

_OBJECT_STORE_BYTES = 8 * MIB  # never used
_SETTINGS = {
    # Coordinators judge who is alive, and supervisors when to give up on a head.
    "health_check_period_ms": 120_000,
    "health_check_initial_delay_ms": 120_000,
    "health_check_failure_threshold": 6,
    # While anything calls a dead node, gRPC tries its address ever more rarely, up to two minutes apart, and
    # whoever comes back at that address waits as long. A channel that falls idle forgets its failures.
    "grpc_client_idle_timeout_ms": 2000,
    "raylet_liveness_self_check_interval_ms": 60_000,
    "gcs_rpc_server_reconnect_timeout_s": 20 * 86400,
    "worker_register_timeout_seconds": 600,
    "raylet_client_connect_timeout_milliseconds": 50,  # between attempts, one of which fails at most starts
    "raylet_client_num_connect_attempts": 1200,
    "timeout_ms_task_wait_for_death_info": 0,
    # One actor a node and no tasks: nothing to schedule, measure, spill or collect.
    "enable_worker_prestart": False,
    "prestart_worker_first_driver": False,
    "task_events_report_interval_ms": 0,
    "enable_metrics_collection": False,
    "enable_open_telemetry": False,
    "enable_timeline": False,
    "event_stats": False,
    "event_log_reporter_enabled": False,
    "automatic_object_spilling_enabled": False,
    "memory_monitor_refresh_ms": 0,
    "debug_dump_period_milliseconds": 0,
    "raylet_report_resources_period_milliseconds": 5000,
    "ray_syncer_message_refresh_interval_ms": 600_000,
    "gcs_resource_broadcast_max_batch_size": 1000,
    "gcs_resource_broadcast_max_batch_delay_ms": 60_000,
    "gcs_pull_resource_loads_period_milliseconds": 600_000,
    "raylet_check_gc_period_milliseconds": 60_000,
    "object_manager_timer_freq_ms": 5000,
    "local_fs_monitor_interval_ms": 60_000,
    "kill_idle_workers_interval_ms": 60_000,
    "report_worker_backlog_interval_ms": 60_000,
    "worker_niceness": 0,
    "num_server_call_thread": 1,
    "core_worker_num_server_call_thread": 1,
    "worker_num_grpc_internal_threads": 1,
    "object_manager_rpc_threads_num": 1,
    "gcs_server_rpc_server_thread_num": 2,
    "gcs_server_rpc_client_thread_num": 2,
}

# The head tells every raylet five things about each start, one by one, so its load would grow as the square
# of the pool. It takes 64 requests for news at a time. Delaying each allows 128 a second whatever the pool's
# size, and an answer then carries several things (journal/a-worker-comes-back.md).
_NEWS_IN_BATCHES = {
    "testing_asio_delay_us": "ControlPlanePubSubGcsService.grpc_server.GcsSubscriberPoll=500000:500000"
}

# -1 is none. Left at 0, the raylet would wait for its agents to say which they chose.
_AGENT_PORTS = (
    "metrics_agent_port",
    "metrics_export_port",
    "dashboard_agent_listen_port",
    "runtime_env_agent_port",
)


class Seat(msgspec.Struct, frozen=True):
    """One raylet's place in one head's cluster. It holds no secret."""

    node: Node
    ip: str
    head_address: str
    incarnation: str
    raylet_id: str

    @property
    def raylet_port(self) -> int:
        return self.node.port + 1

    @property
    def actor(self) -> str:
        return f"{self.node.name}/{self.raylet_id[:12]}"


def new_id() -> str:
    return secrets.token_hex(28)


def environment(config: Config) -> dict[str, str]:
    """For every process that speaks Ray. With TLS on, it writes the certificates under RUN."""
    variables = {
        # Some settings are read before the head has sent its own.
        **{f"RAY_{name}": str(int(value)) for name, value in _SETTINGS.items()},
        "RAY_AUTH_MODE": "token",
        "RAY_AUTH_TOKEN": config.secrets.ray_token,
        "RAY_USAGE_STATS_ENABLED": "0",
        "RAY_num_grpc_internal_threads": "1",
        "RAY_BACKEND_LOG_LEVEL": "warning",
        "RAY_LOG_TO_STDERR": "1",
        "RAY_ENABLE_AUTO_CONNECT": "0",
        "RAY_USE_TLS": "1" if config.tls else "0",
    }
    if tls := config.tls:
        for name, text in (
            ("CA_CERT", tls.authority),
            ("SERVER_CERT", tls.certificate),
            ("SERVER_KEY", tls.key),
        ):
            (RUN / name).write_text(text)
            variables[f"RAY_TLS_{name}"] = str(SOCKETS / name)
    return variables


def head_command(ip: str, port: int) -> list[str]:
    return _command(
        "gcs/gcs_server",
        config_list=base64.b64encode(json.dumps(_SETTINGS | _NEWS_IN_BATCHES).encode()).decode(),
        gcs_server_port=port,
        node_ip_address=ip,
        node_id=new_id(),
        session_name=SESSION,
        session_dir=RUN.absolute(),
    )


def raylet_command(seat: Seat) -> list[str]:
    """It and its Python processes take the ports after the node's own."""
    run = RUN.absolute()
    return _command(
        "raylet/raylet",
        raylet_socket_name=RAYLET_SOCKET,
        store_socket_name=OBJECTS_SOCKET,
        node_manager_port=seat.raylet_port,
        object_manager_port=seat.raylet_port + 1,
        worker_port_list=",".join(map(str, _process_ports(seat.node))),
        node_id=seat.raylet_id,
        node_name=seat.node.name,
        node_ip_address=seat.ip,
        gcs_address=seat.head_address,
        cluster_id=seat.incarnation,
        static_resource_list=f"CPU,0,object_store_memory,{_OBJECT_STORE_BYTES}",
        python_worker_command=shlex.join(_actor_command(seat)),
        # The raylet insists on two agents. These do nothing, listen nowhere, and end when its pipe closes.
        dashboard_agent_command="sh -c 'exec cat'",
        runtime_env_agent_command="sh -c 'exec cat'",
        **dict.fromkeys(_AGENT_PORTS, -1),
        object_store_memory=_OBJECT_STORE_BYTES,
        plasma_directory=run,
        fallback_directory=run,
        temp_dir=run,
        session_dir=run,
        resource_dir=run,
        session_name=SESSION,
    )


def answers(address: str) -> bool:
    """Whether the gRPC server there is running. A frozen one's kernel accepts too, but never hangs up."""
    host, port = address.rsplit(":", 1)
    try:
        with socket.create_connection((host, int(port)), timeout=3) as line:
            line.shutdown(socket.SHUT_WR)
            line.recv(1)
    except ConnectionResetError:
        return True
    except OSError:
        return False
    return True


def _process_ports(node: Node) -> list[int]:
    """For an actor and the driver that places it.

    The raylet will not hand out a port whose old connections still linger, as they do for a minute after a
    restart. After many restarts in a row the list is empty, which lets the system choose.
    """
    usable = []
    for port in range(node.port + 3, node.port + PORTS[node.role]):
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("", port))
            usable.append(port)
    return usable if len(usable) >= 2 else []


def _actor_command(seat: Seat) -> list[str]:
    return [
        sys.executable,
        *("-Pm", "kinmul.mesh.hosting"),
        f"--node-ip-address={seat.ip}",
        f"--node-manager-port={seat.raylet_port}",
        f"--object-store-name={OBJECTS_SOCKET}",
        f"--raylet-name={RAYLET_SOCKET}",
        f"--gcs-address={seat.head_address}",
        f"--cluster-id={seat.incarnation}",
        f"--session-name={SESSION}",
        f"--temp-dir={SOCKETS}",
        "--redis-address=None",
        "--metrics-agent-port=0",
        "--runtime-env-agent-port=0",
        "--webui=",
        "RAY_WORKER_DYNAMIC_OPTION_PLACEHOLDER",
    ]


def _command(program: str, **flags: object) -> list[str]:
    return [str(_ray_folder() / "core/src/ray" / program), *(f"--{k}={v}" for k, v in flags.items())]


def _ray_folder() -> Path:
    spec = importlib.util.find_spec("ray")
    if spec is None or spec.origin is None:
        raise ModuleNotFoundError("No module named 'ray'")
    return Path(spec.origin).parent
