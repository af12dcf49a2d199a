"""One of a store node's intakes, as a process: `python -m kinmul.launch.store_intake SETUP TALLY INDEX`."""

import sys
from pathlib import Path

import msgspec
import uvloop

from kinmul.config import Config, Node
from kinmul.launch import logs
from kinmul.store.node.calls import Wiring
from kinmul.store.node.intake import serve
from kinmul.store.node.tally import Tally


def main(setup: str, tally_descriptor: str, index: str) -> None:
    config, node, wiring = msgspec.json.decode(Path(setup).read_bytes(), type=tuple[Config, Node, Wiring])
    logs.configure(node.name, "store")
    uvloop.run(serve(config, node, wiring, Tally.open(int(tally_descriptor)), int(index)))


if __name__ == "__main__":
    main(*sys.argv[1:])
