# A reconfigured text file lost its end

**Found** by an independent test of the client libraries. After `reconfigure(write_through=False)`, its last lines were not stored.

**Cause.** The wrapper is never flushed.

**Fix.** It always writes through. The binary file beneath it buffers. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_a_text_file_that_is_told_to_buffer_keeps_its_end`, in python/tests/test_fsspec_wrappers.py.
