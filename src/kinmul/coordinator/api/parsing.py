"""uvicorn's HTTP parser in C, with the limits that only its slower one in Python has."""

from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol

HEADER_BYTES = 64 << 10
PIPELINED = 16  # requests that may wait on a connection behind the one that is being served
_PIECE = 16 << 10


class BoundedProtocol(HttpToolsProtocol):
    """Closes a connection whose headers, trailers or waiting requests would take memory without end."""

    _held = 0  # bytes since the last that were of a body, or since the last answer

    def data_received(self, data: bytes | memoryview) -> None:
        whole = memoryview(data)
        for start in range(0, len(whole), _PIECE):
            if self.transport.is_closing():
                return
            self._held += len(piece := whole[start : start + _PIECE])
            super().data_received(piece)
            if self._held > HEADER_BYTES or len(self.pipeline) > PIPELINED:
                self.send_400_response("The request's headers are too long, or too many requests wait.")

    def on_body(self, body: bytes) -> None:
        self._held = 0
        super().on_body(body)

    def on_response_complete(self) -> None:
        self._held = 0
        super().on_response_complete()
