"""The only place that knows Ray.

Ray starts, places and restarts the workers. One process beside Ray's head, the driver, asks it to, and tells
the coordinators which workers run. A coordinator is not itself a Ray node, because whoever holds Ray's token
can run code on every Ray node, and because a driver dies with its head. It calls the workers itself.

    coordinator (`client`) <── roster ── driver (`driver`) ── Ray ──> worker (`actor`)
         └───────────────── calls (`net/calls`) ───────────────────────────^
"""
