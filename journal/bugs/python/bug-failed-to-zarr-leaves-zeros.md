# A failed `to_zarr` leaves a dataset of zeros (open)

Found by an independent test of the clients and connectors.

**How it showed.** `to_zarr` of a dataset of Dask arrays, outside a transaction, raises. It leaves a dataset that opens and reads as zeros, and that no transaction can mend.

**Cause.** xarray stores each array's metadata, and then fails to rewrite the root's before Dask has written a chunk. Zarr takes an absent chunk for fill values.

**Fix.** Open. When the metadata comes, the driver cannot tell this from `zarr.create_array`, whose chunks follow. Refusing a group's metadata outside a transaction would break programs that write Zarr groups directly. Neither was built.

**Test.** `scripts/repro/failed-to-zarr-leaves-zeros` is expected to fail.
