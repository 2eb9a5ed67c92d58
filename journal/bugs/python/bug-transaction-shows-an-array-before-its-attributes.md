# A transaction showed a Zarr 2 array before its attributes

**Found** by an independent test of the connectors. Another process opened arrays with all their data and no `scale_factor`. If storing failed just then, they stayed so.

**Cause.** [The guard against half a dataset](bug-failed-to-zarr-leaves-zeros.md) added `.zattrs` to the list of metadata. That list also orders the storing, so the attributes raced with `.zarray`.

**Fix.** Attributes are stored with the chunks again.

**Test.** `test_an_array_of_zarr_2_is_not_stored_without_its_attributes`
