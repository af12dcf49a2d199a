"""Without TLS, whoever takes the port of a stopped coordinator hears the token of a user who calls it.

Expected: a token goes only to the service. Seen: it is in the first request.
"""

import contextlib
import socket
import subprocess
import sys
import traceback

from rig import KINMUL, Cluster


def main():
    with Cluster("--workers", 2, "--set", "worker.cores=1") as cluster:
        token, port = cluster.admin.add_user("ada"), cluster.role("coordinator")[0].ports[0]
    env, heard = {"KINMUL_URL": cluster.url, "KINMUL_TOKEN": token}, b""
    with socket.create_server(("127.0.0.1", port)) as server:
        server.settimeout(60)
        user = subprocess.Popen([*KINMUL, "jobs"], env=env)
        try:
            with server.accept()[0] as connection, contextlib.suppress(TimeoutError):
                connection.settimeout(5)
                while b"\r\n\r\n" not in heard and (more := connection.recv(4096)):
                    heard += more
        finally:
            user.kill()
    print(f"the impostor heard the user's token: {token.encode() in heard}")
    return int(token.encode() in heard)


try:
    status = main()
except Exception:
    traceback.print_exc()
    status = 2
sys.exit(status)
