"""Hides from kinmul what Windows or macOS lacks. Loaded by a .pth file, it reaches child processes too."""

import mmap
import os
import select
import signal
import sys

MODULES = "fcntl resource pwd grp termios tty pty syslog"
NAMES = {
    os: """sched_getaffinity sched_setaffinity fork register_at_fork pread pwrite preadv pwritev readv writev
        posix_fallocate posix_fadvise fdatasync memfd_create sendfile getuid geteuid getgid killpg setsid
        sysconf statvfs mkfifo pipe2 nice getloadavg O_DIRECT O_TMPFILE O_NONBLOCK""",
    signal: "SIGKILL SIGSTOP SIGCONT SIGHUP SIGPIPE SIGALRM SIGUSR1 alarm setitimer pthread_sigmask",
    select: "poll epoll POLLIN",
    mmap: "MAP_SHARED MAP_PRIVATE PROT_READ PROT_WRITE MADV_SEQUENTIAL MADV_DONTNEED",
}


class Without:
    """A module as kinmul sees it. Other packages go by sys.platform, and so must see the real one."""

    def __init__(self, module):
        self._module = module

    def __getattr__(self, name):
        if name in NAMES[self._module].split():
            raise AttributeError(f"{self._module.__name__}.{name} is not on every system")
        return getattr(self._module, name)


def hiding_import(name, scope=None, *rest, real=__import__, **keywords):
    ours = (scope or {}).get("__package__") or ""
    if ours.partition(".")[0] != "kinmul":
        return real(name, scope, *rest, **keywords)
    if name in MODULES.split():
        raise ModuleNotFoundError(f"{name} is not on every system")
    module = real(name, scope, *rest, **keywords)
    return Without(module) if module in NAMES else module


sys.modules["builtins"].__import__ = hiding_import
