"""The only place that knows Ray.

Ray starts, places and restarts the workers, and carries their tasks and reports as actor calls. One process
beside Ray's head, the driver, makes those calls for the coordinators. A coordinator is not itself a Ray node,
because whoever holds Ray's token can run code on every Ray node, and because a driver dies with its head.

    coordinator (`client`) ── WebSocket ──> driver (`driver`) ── actor calls ──> worker (`actor`)
"""
