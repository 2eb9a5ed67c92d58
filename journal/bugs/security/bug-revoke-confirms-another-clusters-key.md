# `keys revoke` confirmed another cluster's key

**Found** by an independent test of keys and quotas. Given a production key's path and the test cluster's file, it said "is revoked". The key went on writing.

**Cause.** Nothing compared the key's authority with the cluster's.

**Fix.** A key that the present authority did not issue is refused with exit code 2, be it named by its path or found in the keys folder. `keys list` calls its state `unknown`.

**Test.** `another_clusters_key_is_not_called_revoked`.
