"""Both ends of a connection between two workers of one pool."""

from kinmul.net import http, tls
from kinmul.ops import configure

_CONFIG = configure.fresh([])
CALLING, SERVING = tls.pool_context(_CONFIG), tls.pool_context(_CONFIG, server=True)


def client():
    return http.HttpClient("key", CALLING)


def server(routes):
    return http.HttpServer("key", SERVING, routes)
