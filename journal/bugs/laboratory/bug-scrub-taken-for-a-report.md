# A test took a scrub for a returning server's report

CI found it: in `a_chunk_that_returns_after_its_runs_eviction_is_read`, `get` said `not-found`.

The test waited until `scrub` of the returning server succeeded. But a server scrubs with no session too, while the log still takes it for lost, and then `not-found` is the documented answer.
That cause comes from reading: the failure did not repeat by hand.

The test now waits until `status` counts that server's unexplained copies. Its assertions are the same.
