# A failed `to_zarr` still left zeros through a wrapper

**Found** by a review of the Python package, and by an independent test of the connectors. It raised, and left a dataset that read as zeros, if its store was within a `WrapperStore` or a `DirFileSystem`, was the root with a `group`, or was named like `simplecache://PATH::chunkcast`. So did `dump_to_store`.

**Cause.** [The guard](bug-failed-to-zarr-leaves-zeros.md) compared the outermost store's path with the ID. Also, Zarr writes several files at once, and those that came after the first refusal had ended `to_zarr` were let through.

**Fix.** The guard unwraps stores and file systems. A file system that has refused a store goes on refusing new metadata there until Zarr's tasks of that moment have ended. At first it did so for good, which an independent test found to stop later uploads (`scripts/repro/python/refused-to-zarr-bars-its-folder-for-good`).

**Test.** `test_to_zarr_outside_a_block_is_refused_before_it_stores`, the two tests after it, and `scripts/repro/python/to-zarr-through-a-wrapped-store-leaves-zeros`.

**Closed by [the writing path](../../decisions/python-writing-path.md).** The driver no longer looks for xarray. It refuses all new metadata of Zarr's outside a transaction.
