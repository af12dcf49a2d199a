"""What a raylet runs to host an actor. Ray's own launcher would import Ray only to start Python again."""

import runpy
import sys

if __name__ == "__main__":
    sys.argv.remove("--language=PYTHON")
    runpy.run_module("ray._private.workers.default_worker", run_name="__main__")
