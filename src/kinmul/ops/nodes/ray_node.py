"""What the supervisors of heads, workers and coordinators share."""

import contextlib
import itertools
import logging
import os
import shutil
import signal
import socket
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import httpx
import msgspec
from msgspec.structs import replace

from kinmul.config import Config, Node, Tls
from kinmul.engine import messages, stock
from kinmul.engine.messages import Status
from kinmul.net import tls
from kinmul.ops import layout
from kinmul.ops.admin import admin_client
from kinmul.supervision import logs
from kinmul.supervision.children import KEEP_FREED_MEMORY, Child, Children, NodeFailed, dying_with_parent

log = logging.getLogger(__name__)

START_S = 300  # generous, since hundreds of processes may be starting on this machine
SETUP_VARIABLE = "KINMUL_NODE_SETUP"  # names the file from which a node's processes read their configuration
PRIVATE = Path("run")  # in the node's folder
_PROGRAMS = sys.executable, "-Pm", "kinmul.ops.nodes.programs"
_BLAS = dict.fromkeys(("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"), "1")


class Setup(msgspec.Struct, frozen=True):
    config: Config  # with the command line's settings
    node: Node
    directory: str
    node_start: str = ""
    driver: int = 0  # which of a head's drivers this is for
    until: float = 0  # the monotonic time at which a leaving node gives up

    @property
    def driver_name(self) -> str:
        return f"driver-{self.driver}" if self.driver else "driver"


class Drivers:
    """A node's requests to the drivers."""

    def __init__(self, config: Config) -> None:
        trust, headers = tls.pool_context(config), messages.authorization(config)
        self._http = httpx.Client(verify=trust, headers=headers, trust_env=False, timeout=3)

    def status(self, head: Node, start: str = "none") -> Status | None:
        return self._ask(self._url(head, start))

    def all_answer(self, head: Node) -> bool:
        return all(self._ask(f"{url}/nodes/none") for url in messages.driver_urls(head))

    def drain(self, head: Node, start: str, *, departed: str = "") -> None:
        """Has the node's workers archive and finish. `departed` is the `node_start` of one that has left."""
        url = self._url(head, start)
        if self._ask(url):  # a frozen head would use up all the time
            with contextlib.suppress(httpx.HTTPError):
                self._http.delete(url, params={"node_start": departed}, timeout=messages.LEAVE_S + 1)

    def take_turn(self, head: Node, node: str) -> bool:
        """Whether this node may now restart its workers to join that head."""
        return self._about_turn("PUT", head, node)

    def give_turn_back(self, head: Node, node: str) -> None:
        self._about_turn("DELETE", head, node)

    def _about_turn(self, method: str, head: Node, node: str) -> bool:
        with contextlib.suppress(httpx.HTTPError):
            return self._http.request(method, f"{messages.driver_urls(head)[0]}/turns/{node}").is_success
        return False

    def _url(self, head: Node, start: str) -> str:
        driver = messages.driver_urls(head)[messages.driver_for(start, head.drivers)]
        return f"{driver}/nodes/{start}"

    def _ask(self, url: str) -> Status | None:
        try:
            return msgspec.json.decode(self._http.get(url).raise_for_status().content, type=Status)
        except httpx.HTTPError:
            return None


@contextlib.contextmanager
def supervising() -> Iterator[Children]:
    shutil.rmtree(PRIVATE, ignore_errors=True)
    PRIVATE.mkdir(mode=0o700)
    try:
        with Children(logs.FOLDER.absolute()) as children:
            yield children
    finally:
        shutil.rmtree(PRIVATE, ignore_errors=True)  # it holds secrets


def start_program(children: Children, program: str, setup: Setup) -> Child:
    """One of `kinmul.ops.nodes.programs`."""
    argv = [*_PROGRAMS, program]
    grace_s = 10 + (leaving_s(setup.config) if program == "driver" else 0)
    name = setup.driver_name if program == "driver" else program
    return children.start(name, argv, env=_environment(name, setup), grace_s=grace_s)


def run_program(program: str, setup: Setup) -> None:
    """Logs what it has said. It needs no file, so the disk may be full."""
    env, given = os.environ | _BLAS | {SETUP_VARIABLE: "/dev/stdin"}, msgspec.json.encode(setup)
    done = subprocess.run(
        [*_PROGRAMS, program],
        input=given,
        env=env,
        stderr=subprocess.PIPE,
        start_new_session=True,
        preexec_fn=dying_with_parent(),
    )
    said = done.stderr.decode(errors="replace").strip()
    if done.returncode:
        log.error("%s exited with %d: %s", program, done.returncode, said)
    else:
        log.info("%s", said)


def leaving_s(config: Config) -> float:
    """How long a driver may take to remove its workers from an operator's Ray, where they would stay."""
    return messages.LEAVE_S if config.external.ray_address else 0


def start_ray(children: Children, argv: list[str], setup: Setup) -> Child:
    """Keeps the previous session's logs. Ray is stopped by SIGKILL: a clean stop would wait for the head."""
    former = stock.SESSION.with_suffix(".before")
    if stock.SESSION.exists():
        shutil.rmtree(former, ignore_errors=True)
        stock.SESSION.rename(former)
    return children.start("ray", argv, env=_environment("ray", setup), stop_signal=signal.SIGKILL)


def _environment(program: str, setup: Setup) -> dict[str, str]:
    (file := PRIVATE / f"{program}.json").write_bytes(msgspec.json.encode(setup))
    for_ray = (
        {} if program in ("coordinator", "gateway") else stock.environment(setup.config, setup.node, PRIVATE)
    )
    malloc = KEEP_FREED_MEMORY if program == "gateway" else {}
    return {**_BLAS, **malloc, **for_ray, SETUP_VARIABLE: str(file.absolute()), "KINMUL_TOKEN": ""}


def self_certified(config: Config, node: Node) -> Config:
    """The configuration with a certificate for the pool, issued here from the authority's key."""
    from kinmul.net.certificates import for_pool  # 10 MB that a worker's supervisor does not need

    return replace(config, pool_tls=config.tls and for_pool(config.tls, socket.gethostbyname(node.host)))


def least_privileged(config: Config, node: Node, children: Children) -> Config:
    """The pool's part of the configuration, with a certificate from the first coordinator to answer."""
    if config.secrets.admin_token:
        log.warning("Anyone with Ray's token can read this machine's files. Give it only cluster.pool.toml.")
    if config.gives_workers_the_key:
        log.warning("This node's file still gives the store's key. docs/security.md says how to withdraw it.")
    config = config.for_pool()
    if config.tls is None:
        return config
    asked = {"host": socket.gethostbyname(node.host)}
    with admin_client(config, timeout_s=5) as http:
        http.headers.update(messages.authorization(config))
        for attempt, url in enumerate(itertools.cycle(layout.urls(config))):
            try:
                answer = http.post(f"{url}/pool/certificate", params=asked)
                if answer.is_client_error:
                    raise NodeFailed(f"{url} will not issue a certificate: {answer.text}")
                return replace(
                    config, pool_tls=msgspec.json.decode(answer.raise_for_status().content, type=Tls)
                )
            except httpx.HTTPError as error:
                if attempt % 60 == 0:
                    log.info("Waiting for a certificate from a coordinator; %s says %r.", url, error)
            children.pause(0.5)
    raise NodeFailed("the configuration lists no coordinator, so nobody can issue a certificate")
