# A server's pause voided a run with `disk.discard`

**How it showed.** One run of ceiling-writer.toml in six exited with an error, and about half do with 96 writes in flight on a host that stalls. Each had one incident:
`server:0 had to read bytes that it had discarded`. Stopping one server for 60 ms a dozen times brought it about in three runs of three.

**Cause.** A holder that has not given its verdict 15 ms after the commit, and that the writer takes for silent, is sent `Verify`. If it has noted the commit when it
reads that, it reads its copy back. A discarding disk gives zeros, so the copy counts as damaged, and healing then finds the same at the other holders.
A writer that was patched to send no `Verify` passed both of its runs with those stops.
bdf74079 has it too: stopping a server for 400 ms gave that incident, no violation and exit code 1. The two older failures that kept no report fit this, but cannot be proven to be it.

With bytes kept, this costs one needless read for each such chunk, and no answer is wrong.

**Fix.** A discarding store does all the work of verifying, and calls the copy sound. `verifying_a_discarded_copy_starts_no_healing` tests it, and the other tests of discarding no longer accept a void run.

**Not built:** to spare the needless read, a writer could send the cheap `Ask` to a silent keeper of the open transfer, and `Verify` only once it has answered and its verdict is still missing.
