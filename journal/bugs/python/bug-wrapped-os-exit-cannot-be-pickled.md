# The wrapped `os._exit` could not be pickled

Found by an independent test of the fixes for Python.

**How it showed.** Once a process had made a writer, it could not give `os._exit` to a pool of processes.

**Cause.** The wrapper named `posix` as its module, where pickle found the plain function.

**Fix.** It names `os`.

**Test.** `test_os_exit_can_be_pickled_beside_a_writer`
