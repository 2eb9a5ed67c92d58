# The placement rule, and what the model says of it

**Problem.** Claims are lost, repeated and reordered on their way to the log, and disks return empty or old. The rule
must never count a copy that is gone, and never release one that a record rests on.

**Choices.**

| Question | Options | Chosen, and why |
|---|---|---|
| Telling a late duplicate from a new claim | Remember released claims; or one rising number a session | The number: 8 bytes a server, where tombstones grow with the shift. A claim overtaken by a later one is lost, and its server repeats it. |
| A dead server's records | Rewrite them; or judge each holder from the map when the record is read | Judge on reading. A server holds 1.44 million of a shift's records (arithmetic), so rewriting would stall commits; and a server that returns is sound again with no write. |
| Expiry | Times in the log; or an index chosen by the leader | The index. The rule then has no clock at all. |

**Changed from the first sketch**, each found by reading it against the design's rules:

- A server's pending claim is replaced only by one for the *same bytes*. A server can hold two rival contents of one
  ID, and replacing one with the other would have left a copy that no outcome ever frees.
- A claim proves that its session is on the disk, whatever mark it carries. Else a copy of the disk from before that
  session could pass for current.
- A repeated registration is welcomed again only while its session is open. Else a late duplicate would look like a
  return from a fence.
- A damage report on an uncommitted ID withdraws the pending claim. The sketch let it go on to be a holder.
- A draining server does not replace another draining holder, and calling a drain off is a lapse, so that the copies
  that moved away are freed.

**The model** (`crates/placement/tests/model.rs`) drives the real rule: one ID, four servers, and a network that may
deliver anything ever sent, any number of times. It is exhaustive within a budget of mishaps.

| Mishaps | Budget | States | With one more |
|---|---|---|---|
| Retry, rival bytes, expiry, restart, wipe, rollback, rot, fence; on one server | 2 | 224,390 | unfinished after 5 minutes |
| Rollback, rot, fence; on two servers | 2 | 100,016 | 5,690,666 |
| Retry, expiry, rot; on one server | 4 | 53,846 | 182,754 |

It found no fault in the rule. To see that it can, we broke the rule six ways, and it failed each time: counting one
server twice (kept as a test), ignoring claim numbers, ignoring marks, ignoring sessions, and keeping pending claims
across a registration or a fence.

**A wrong guess.** With claim numbers ignored, the first version of the model gave no verdict in a minute: it searched
depth first and went on after a failure. It now searches breadth first and stops at the first.

**Not covered.** The model's server is a sketch of the real one, and drains are tested by example only.
