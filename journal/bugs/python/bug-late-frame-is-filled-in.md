# A late frame was filled in

**Found** by a review of the Python package. If only `1000` and up were there at the opening, `007` was taken for missing.

**Cause.** Only the lengths of the listed names were tried.

**Fix.** If no name shows its padding, every shorter one is tried too. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_a_late_frame_is_found_though_no_name_showed_its_padding`, in python/tests/test_whole_arrays.py.
