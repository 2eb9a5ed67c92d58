# `archive` died of SIGSEGV as it ended

Found by running the end-to-end tests on starved cores. One `archive` died in `pthread_detach`, after its work was done. Nothing was lost.

**Cause.** glibc 2.36's `pthread_detach` reads the thread's descriptor after it has let the thread go. If the caller is preempted there, and that thread and some twenty more end, the descriptor is unmapped.
Tokio's `shutdown_background` wakes every thread and then detaches each, and an archive's runtime has hundreds.

**Fix.** `sys::drop_aside` drops a runtime on another thread, which joins the threads. The archive commands, a client's reader of archives and the detector's receiver use it.
The receiver's spool detached up to 128 threads for each sync, and now joins them. A series' writer has at most four threads, and still detaches them.

**Test.** `scripts/repro/archive/archive-crashes-as-it-ends` holds the caller up at that point. It crashed in six runs of six, and now in none. No test covers the reader or the receiver.
