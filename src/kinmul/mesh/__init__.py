"""How nodes reach each other. The only place that knows Ray."""
