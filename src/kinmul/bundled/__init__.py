"""Running the stores and the database that come with kinmul, for sites that have none."""
