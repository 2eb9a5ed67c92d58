# A failed `to_zarr` left a dataset of zeros

Found by an independent test of the clients and connectors.

**How it showed.** `to_zarr` of a dataset of Dask arrays, outside a transaction, raised. It left a dataset that read as zeros, and that no transaction could mend.

**Cause.** xarray stores metadata, and then fails to rewrite it before a chunk is written. Zarr takes an absent chunk for fill values.

**Fix.** Outside a transaction, the driver refuses new Zarr metadata within the store of a running `to_zarr`, which it finds on the threads' stacks. Nothing is stored. Zarr's own calls, and regions of a stored dataset, work as before.

**Cost.** A `to_zarr` that happened to rewrite nothing now needs a transaction too.

**Test.** `test_to_zarr_outside_a_block_is_refused_before_it_stores`, and `scripts/repro/python/failed-to-zarr-leaves-zeros`.

**Closed by [the writing path](../../decisions/python-writing-path.md).** The driver no longer looks for xarray. It refuses all new metadata of Zarr's outside a transaction.
