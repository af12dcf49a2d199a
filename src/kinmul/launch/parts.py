"""The Python children of supervisors: `python -m kinmul.launch.parts PART`. Each imports its own needs."""

import gc
import os
import sys

from kinmul.launch import logs, setup


def api() -> None:
    import uvloop

    from kinmul.api.server import serve
    from kinmul.mesh.links import Links

    config, node = setup.configuration()
    logs.configure(node.name, "coordinator")
    uvloop.run(serve(config, node, Links(config)))


def relay() -> None:
    import uvloop

    from kinmul.mesh.relay import run

    uvloop.run(run(setup.seat()))


def place() -> None:
    gc.disable()  # it lives only to import Ray
    from kinmul.mesh import actor

    actor.place(setup.seat(), "kinmul.launch.guest:open_worker")
    os._exit(0)  # Ray's own goodbye waits for the head


def identify() -> None:
    from kinmul.mesh.driver import incarnation_of

    _, node = setup.configuration()
    setup.INCARNATION.write_text(incarnation_of(f"{setup.ip_of(node)}:{node.port}"))
    os._exit(0)


if __name__ == "__main__":
    {part.__name__: part for part in (api, relay, place, identify)}[sys.argv[1]]()
