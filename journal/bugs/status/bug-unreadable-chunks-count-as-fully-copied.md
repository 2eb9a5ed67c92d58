# `status` called unreadable chunks fully copied (partly open)

**Found by** an independent test that ran a cluster from its manual.

**How it showed.** With all three holders of a chunk dead, it printed "no chunk is short of copies" until their fence, and no alert paged.

**Cause.** The leader counts a server's copies until it is fenced.

**Fix.** While a server that is not drained is down, the line says that the count is not known, and why.

**Cost and limits.** This mends only the words. The leader still does not count chunks whose holders are all down, so the metric is 0 and nothing pages until the fence. And beside two dead servers that were being drained, with 25,000 chunks still on them, the line said that no chunk was short.

**Test.** `copies_are_not_called_complete_beside_a_server_that_is_down`. `scripts/repro/status/unreadable-chunks-count-as-fully-copied` is expected to fail, for the alert.
