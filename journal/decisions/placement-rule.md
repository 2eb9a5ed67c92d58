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

## The rules in detail, as of 0.3.0

| Command | From | Does |
|---|---|---|
| `Register` | a server | Opens its next session if it names the newest; a repeat opens none. Voids its pending claims and lifts a fence. A disk that lacks the server's incarnation, or anything that it has claimed, starts a new incarnation. An unknown server joins the map. |
| `RegisterAt` | a server | `Register`, and remembers where each store lies among its machine's mounts. It is refused if a store [lacks the mount that its folder last had](../bugs/recovery/bug-04-late-mount.md). In a shut successor, a disk that was mounted late makes a new report due. |
| `Claims` | a server | See below. A claim counts only in the open session, with a number above all before it. |
| `Fence` | the leader | Ends a silent server's session and voids its pending claims. Touches no record. |
| `Silent` | the leader | Records for how long a server has been silent, so that the next leader goes on counting. |
| `Expire` | the leader | Releases the pending claims that entered the log up to an index. |
| `Move` | the leader | Lets one server's next claim for a chunk replace one sound holder, in one generation. It expires like a pending claim. |
| `Spread` | the leader | Records that no chunk is in one rack. That stands until one is, or a server changes its rack, so a new leader can say `healthy` before it has read a large table. |
| `Drain` | an admin | Takes a server out of the groups, or puts it back. |
| `Catalogue` | a server, or the leader | Counts how much of [the catalogue](../../docs/internals/catalogue.md) a server has, lists its disks, or strikes off missing ones. |
| `Quota` | any voter whose server has the admin's order | Bounds a run's bytes. A third claim that would exceed that releases all three as `Barred`. |
| `Withdraw`, `Readmit` | any voter, for a writer | Before a writer is told `over-quota`, bars every later claim for those bytes. A writer that offers them again and finds room has that undone. |

A holder is **lost** (its copy damaged, or its incarnation over), **fenced**, **draining** or **settled**. The last two
are *sound*, and a chunk with three sound holders is *whole*.

| Claim | The ID is | Outcome |
|---|---|---|
| holds | not committed | `Pending`. The third server with the same bytes makes generation 1: `Holder` to those three, `Conflict` to rivals. |
| any | committed with other bytes | `Conflict` |
| holds | committed, and names this server | `Holder`. Clears its damage; a new incarnation raises the generation. |
| holds | committed, with a holder in worse standing | Replaces the worst and raises the generation: `Holder`. |
| holds | whole, and a `Move` names this server | Replaces the holder that the move names, and raises the generation: `Holder`. |
| holds | committed otherwise | `Surplus` |
| damaged | committed | Flags the copy. `Pending`, and `Surplus` once the chunk is whole without it. |
| damaged | not committed | Withdraws the server's pending claim: `Expired`. |
| absent | any | As for damaged, but a server that is not a holder is always released. It confirms that a replaced copy is freed. |

`Conflict`, `Surplus` and `Expired` release the one claim that they name. After a *session expiry* (a fence, a new incarnation,
a drain called off, a restart after it reported damage, or more than 4,096 copies replaced by retries and not yet freed) a server claims all that it has again, which frees what
was rebuilt elsewhere. When a copy is replaced, its server is told at once, claims it again and frees it.
That word can be lost, so the log remembers the copies that retries and moves replaced and reminds the server until it claims that each is absent, a server repeats its claims on damaged copies, and a draining server's routine scrub claims every copy.
