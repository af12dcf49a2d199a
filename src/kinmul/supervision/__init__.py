"""What every supervisor of a node needs: child processes, ports, credentials and logs."""
