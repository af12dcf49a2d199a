"""Writing results as files, and showing them to Zarr and xarray."""
