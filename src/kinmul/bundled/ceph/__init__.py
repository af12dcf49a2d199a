"""A store on several machines: stock Ceph, which keeps three copies and repairs them by itself."""
