"""Attaching a Python process to its node's own raylet."""

import ray
from ray._private import worker
from ray._private.node import Node
from ray._private.parameter import RayParams

from kinmul.mesh import programs


def attach(seat: programs.Seat) -> None:
    """What `ray.init` does, without its search through every process on the machine for a raylet."""
    parameters = RayParams(
        node_ip_address=seat.ip,
        node_manager_port=seat.raylet_port,
        node_id=seat.raylet_id,
        raylet_socket_name=str(programs.RAYLET_SOCKET),
        plasma_store_socket_name=str(programs.OBJECTS_SOCKET),
        gcs_address=seat.head_address,
        cluster_id=seat.incarnation,
        session_name=programs.SESSION,
        temp_dir=str(programs.SOCKETS),
        webui="",
    )
    node = Node(
        parameters, shutdown_at_exit=False, spawn_reaper=False, connect_only=True, default_worker=True
    )
    worker._global_node = node  # type: ignore[assignment]
    worker.connect(node, node.session_name, mode=ray.SCRIPT_MODE, namespace=programs.NAMESPACE)


def incarnation_of(head_address: str) -> str:
    return str(ray._raylet.GcsClient(address=head_address).cluster_id.hex())  # type: ignore[attr-defined]
