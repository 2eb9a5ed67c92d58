# A put was acknowledged with copies that were known to be lost

**Found by** an audit of the promises. It was called mended once, and a script on real processes then failed again.

**How it showed.** One holder was slow. The other two confirmed, their copies rotted, and `scrub` found that. Five seconds later the put was acknowledged with all three. It happened only while the same client put other chunks.

## Three causes

1. A verdict on any other chunk renewed a holder's confirmation.
2. A holder that was asked again went by its note alone.
3. A server keeps a transfer's verdicts, and repeats them to every poll. The writer had sent the chunk again to replace the slow holder, and took the other two's `Found` for `Short` while that suspect was in the placement. So it went on polling them.
   When the suspect spoke at last, their next repeats read as `Found`. That was a change, and so counted as fresh word, though the verdicts were seconds older than the damage.

The first fix mended 1 and 2. With 3, the repeats had to come within the 15 ms before the roll call asks the holders, and only the polls for other writes were so frequent.

**Why the test missed it.** It sent one `Ask` to one server, and so tested the path that had been mended, not the promise. A holder vouches in three ways, and the verdict was never looked at. No test had a writer and a holder together, the script was not in CI, and
the simulator could not see the fault: it scrubbed only after the load, and its checker excused any holder that `bit_rot` had struck.

**Wrong guesses.** The script passed seven times of seven on a loaded machine, so the first guesses were that it had missed mended copies beyond the megabyte that it searches, and that it had run with an old Python package. The mended copy lay at byte 8,245, and the wire's version rules out the second.
With another put every 7 ms in place of 100 ms, it failed three times of four, and the rotten segments had not grown.

## Fix

The holder says nothing in a copy's favour from the moment that any job finds it damaged (`server/src/core/copies/damage.rs`).

- A verdict that a transfer still holds becomes a failure. So do all of them when a disk is dropped.
- A read that failed while the copy was being claimed or noted used to be ignored, and the verdict followed. Now the copy is read again first.
- While a failed read was being confirmed, `Ask` was answered from the note. With 4,096 copies in progress the failure was even forgotten. Now both make the holder read the copy.

**Not chosen.** The writer could have counted only a server's first verdict. That closes this path, but not a first verdict that arrives late because earlier statuses were lost. It could have asked all three again before every acknowledgement, at a round trip for each write.

**Cost and limits.** A transfer keeps 32 more bytes for each chunk, and each find of damage searches the open transfers. A holder's word still counts for half a second, and [no system can close that window](../placement/bug-acknowledgement-names-a-replaced-holder.md).
A write that waits longer for one holder asks the others again.

## What the holder had known, and its server had not

[A review](../../runs/breaking-the-core-fixes.md) found four more ways in which `Ask` was answered from the note.

| The damage was found | Now |
|---|---|
| before the holder restarted | A note answers only for the last 28,000 or more copies that this process has vouched for (`copies/vouched.rs`). Any other is read first. That also replaces the flag for forgotten damage. |
| by a write that could not replace the copy, or by a compaction | The store tells it at its next `Measure`, within 250 ms. |
| on one disk, while the search went on to a disk that hung | The first disk's word counts at once. |

A write could instead have failed as `Damaged` and been given again. That would spare the 250 ms, but leaves out compaction, and reads each damaged copy twice.

## Tests

`scripts/repro/transport/put-acknowledged-with-copies-known-lost`, and three tests in crates/server/src/core/tests/witness.rs, one for each way of vouching. The review's are in the same file, in crates/cli/tests/hostile/vouching.rs and in the store's `damaged_files.rs`.
The simulator notes what each server's disks have told it, and the rule *no-known-bad-copy* judges every acknowledgement by that. Drawn seeds may scrub at the moment of the rot. lab/sim/tests/known_damage.rs plants causes 2 and 3.
