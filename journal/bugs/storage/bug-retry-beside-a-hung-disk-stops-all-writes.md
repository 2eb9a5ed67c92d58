# A retry beside a hung disk made its server refuse all writes

Found by an independent attempt to break [the fix for hung disks](bug-hung-disk-holds-up-writes.md).

**How it showed.** One of a server's two disks hung, and the other took the writes. Stored chunks were then put again, twice. Those retries failed, and so did every later write, until the disk was given up after 60 s.

**Cause.** The note of a chunk that was written again ended only once every other disk had freed its copy. The next write of that chunk waited behind the note, and one write that waits for long makes the server `busy`.

**Fix.** No write waits behind a stalled disk while another works.

- A note leaves a stalled disk's duplicate to a later walk. If that disk has the `Free` already, the note ends without it. The disk then gets no other job on that chunk until it answers, so its `Free` never follows a later claim.
- A write over a copy that is still claimed goes to another disk too, and a lookup asks the stalled disk last.
- A write that waits behind any other job on its chunk is refused as `busy`.

**Test.** `the_note_of_a_retry_waits_for_no_stalled_disk` and `scripts/repro/storage/retry-beside-a-hung-disk-stops-all-writes`.
