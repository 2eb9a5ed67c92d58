# `fs.put` stored an array without an unreadable folder

**Found** by an independent test of the clients. It ended well, and one frame read as zeros.

**Cause.** fsspec's walk omits every `OSError`.

**Fix.** Before anything is stored, the sources are walked again and compared with what fsspec found. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_put_leaves_out_no_folder_that_it_cannot_list`, in python/tests/test_whole_arrays.py.
