"""Asking Linux which account holds the other end of a connection within this machine."""

import ipaddress
import os
import socket
import struct
import sys
from pathlib import Path

# See sock_diag(7). Reading /proc/net/tcp would miss rows while others open and close sockets.
_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST = 4, 20, 1
_ANY = 0xFFFFFFFF
_STATE_AT, _OWNER_AT = 17, 80  # in the answer; the owner is a uid and then an inode
_LISTENING = 10


def network() -> str:
    """The same for all processes that share one set of addresses and ports. Empty except on Linux."""
    try:
        boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        return f"{boot} {os.readlink('/proc/self/ns/net')}"
    except OSError:
        return ""


def is_local(other: str, own: str) -> bool:
    """Whether a connection between these two addresses stays within the machine that has `own`."""
    return other == own or ipaddress.ip_address(other).is_loopback


def account_at(connection: socket.socket) -> int | None:
    """The uid at its other end. None if that is not on this machine, or the system does not say."""
    near, far = connection.getsockname()[:2], connection.getpeername()[:2]
    if not (is_local(far[0], near[0]) and (found := _look_up(connection.family, far, near))):
        return None
    account, inode = found
    if inode:
        return account
    # It has not been accepted yet, and so belongs to whoever listens.
    if listener := _look_up(connection.family, far, (near[0], 0)):
        return listener[0]
    raise ConnectionError("the listener has gone")


def _look_up(family: int, own: tuple[str, int], other: tuple[str, int]) -> tuple[int, int] | None:
    """The uid and inode of the TCP socket with these ends, or else of one that listens at `own`."""
    if sys.platform != "linux":
        return None
    hosts, listener = [ipaddress.ip_address(host).packed for host in (own[0], other[0])], None
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
        # Anybody can bind a socket to an interface, and it is then found only under that one.
        for interface, _ in socket.if_nameindex():
            request = struct.pack("=BBxxI", family, socket.IPPROTO_TCP, _ANY)
            request += struct.pack(">HH16s16s", own[1], other[1], *hosts)
            request += struct.pack("=III", interface, _ANY, _ANY)
            header = struct.pack("=IHHII", 16 + len(request), _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, 0, 0)
            kernel.send(header + request)
            answer = kernel.recv(4096)
            if struct.unpack_from("=H", answer, 4)[0] == _SOCK_DIAG_BY_FAMILY:
                account, inode = struct.unpack_from("=II", answer, _OWNER_AT)
                if answer[_STATE_AT] != _LISTENING:
                    return account, inode
                listener = listener or (account, inode)
    return listener
