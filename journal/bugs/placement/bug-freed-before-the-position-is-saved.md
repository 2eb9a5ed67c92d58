# A server carried out a retirement before it saved the log's position

**How it showed.** In [a review](../../runs/power-cuts-with-bad-disks.md), and then in the two tests below. It was not staged on a whole cluster.

**Cause.** A server that notes no chunk heard the position at its next ping, and saved it up to a second later. It archived a retirement and freed its copies at once.
If a power cut in that second left three voters' disks empty or old, no roll call could notice that the log had lost the retirement.
The log would list freed chunks, and give the next retirement a number that those servers pass over.

**Fix.** A voter sends its servers the position whenever the log gains a retirement, before the page. A server saves it before it archives or frees anything.
That costs one fsync for each page. If the disk refuses, the server goes on, since a full disk may need that retirement to gain room.
A full disk pays for it from its journal's spare pages. `scripts/repro/consensus/retirements-stop-full-voters` still retires 1,200 runs on full disks, in 193 s with the fix and without, side by side on busy cores.

Below 12 servers a retirement is still acknowledged as soon as it is committed. Three bad disks can undo it if no other disk has heard of it, and then its copies are all there.

**Tests.** `servers_get_the_position_of_a_retirement_without_waiting_for_a_ping` and `a_retirement_leaves_no_trace_on_a_disk_before_its_position_does` failed before.
