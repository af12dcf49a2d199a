"""A store on one machine: stock SeaweedFS, which comes with `pip install`."""
