# Zarr kept old pixels under a name with brackets

**Found** by an independent test of the client libraries. In `counts[ph]`, `array[:2] = 0` was confirmed and had no effect.

**Cause.** Zarr deletes a chunk of fill values, and `rm` took its path for a pattern. A mapper's reads did so too.

**Fix.** `rm` takes no patterns, and elsewhere a name that exists is none. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_a_name_is_no_pattern`, in python/tests/test_whole_arrays.py.
