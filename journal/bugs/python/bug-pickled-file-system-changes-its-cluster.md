# A pickled file system changed its cluster

Found by an independent test of the clients and connectors.

**How it showed.** A Zarr array read as zeros in a worker whose `CHUNKCAST_CLUSTER` named another cluster.

**Cause.** Only the storage options were pickled, and they may leave the cluster to the environment. Dask's tokens had the same gap.

**Fix.** The client is pickled, and the token follows from its cluster and key.

**Test.** `test_a_pickled_file_system_keeps_its_cluster`
