# A compressed URL could not be written again

**Found** by an independent test of the client libraries. A second later, the same text got `FileExistsError`.

**Cause.** The gzip header of `fsspec.open` has the time.

**Fix.** The driver clears it. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_a_compressed_url_can_be_written_again_later`, in python/tests/test_fsspec_wrappers.py.
