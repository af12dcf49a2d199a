"""Starting and configuring nodes."""
