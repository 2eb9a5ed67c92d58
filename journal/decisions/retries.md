# A retry must hear from its holders

## The problem

A put of a chunk whose three holders had been destroyed exited 0, and the chunk could never be read. The log believes in a server until
it has been silent for `repair_after`, which is ten minutes by default, and it believes in a copy until somebody reads it. For all that time
it told the retry's keepers that their fresh copies were surplus. The writer still had the bytes, and dropped them on that word.

## The options

None of the rejected ones was built; the reasons are arguments, not measurements.

| Option | Why not, or why |
|---|---|
| Fail a retry that has a silent holder | It is safe, but one dead server would then fail retries for ten minutes, although a majority and three healthy servers are there. |
| Have the writer ask the log to fence silent holders | One writer with a bad link could fence healthy servers, and each fence rebuilds a whole disk. |
| Let every retry's claims replace the old holders | Every repeated put would move three copies and raise the generation, even in a healthy cluster. |
| Treat first attempts and retries alike | **Adopted later, since [this argument was wrong](../bugs/placement/bug-01-dead-holders.md).** It is the simplest rule. But a first attempt's three claims are fresh, and under overload a late answer would cause another transfer, which is more load. |
| **Verify, then replace only the holders that did not confirm** | Chosen. A healthy retry costs up to three disk reads, and changes nothing in the log. |

## How it works

The log says whether a claim found the chunk committed, and servers pass that on as the verdict `Found`. One such verdict makes the write a
retry. The holders that are not among its keepers are asked to read and verify their copies; an answer from the index would miss rot.
Those that do not confirm are named as suspects in a new transfer, and each fresh claim takes one suspect's place.

- **No good copy is freed early.** A suspect leaves the record only in the same step in which a verified and fsynced copy enters it, and its bytes
  leave its disk only when it claims them again and the log finds the chunk whole without them. The exhaustive model includes suspects that are alive.
- **It ends.** Confirmations are kept for the whole write, and every keeper confirms by its verdict. So each round leaves fewer unconfirmed holders, even
  on a link too slow for any question to be answered in time.
- **It adds no polling.** `Verify` takes the place of `Ask` on one schedule, which now backs off: about 30 questions in 2 s where there were 133.

A suspect was silent, so it will probably miss any message that says its copy was replaced. We considered a list of replaced copies for each
server in the log's state, with acknowledgements. We used a lapse instead, which exists already and survives restarts: the server claims all its copies again, at
the rate of healing. That is a whole pass over a disk for one copy, but it is paced, and it happens once however many copies were replaced during the silence.

**That was a wrong guess, and the list is what we have now.** We had thought of a suspect as a server that is away. On 40 machines past their capacity, the
suspects were servers that were up and slow, and after an outage thousands of writes are retries. Six servers had their sessions ended 68 times, one of them
17 times. Each time voided the server's pending claims and started a pass over its whole disk, which made it slower still. The log now keeps up to
4,096 replaced copies for each server, and a voter names 64 of them in answer to each ping until the server has claimed them. The session stays open.

**Half of the wrong guess remained.** The log forgot a replaced copy at the server's claim, which comes before the freeing. To cover a crash between the two, it
still counted a lapse, which took effect at the server's next start. But the usual reason for a replacement is that the server has just died, so
most servers that crashed under load then verified their whole disks: five of seven in one run of `larkspur-dense.toml`. One of them had 12 GB, and was not done after
120 s. A shift's 5.8 TB would take 16 hours, or four times as long beside ingest.

| Option | Verdict |
|---|---|
| Verify faster after a lapse | It hides the cost in a short test, and takes it from ingest on a real disk. |
| Count the lapse only when the server claims the copy | The pass is only put off until the restart after the next. |
| The server marks its disk before it claims | A new format, and a full disk may refuse the mark. |
| **The log reminds the server until it claims that the copy is absent** | Chosen. It costs one more claim for each replaced copy, and one more round of pings. |

The lapse had also covered a disk that is rolled back to before the freeing. Now a freeing raises the disk's mark, and the marks of all disks go with a claim of absence,
so the log knows such a disk as old.

## What the draws needed

The simulator never destroyed three holders, and its retries came straight after the first acknowledgement. Draws now delay retries
(`writers.resend_after_ms`), and some destroy or rot the disks of three servers that do not vote. The first run failed 18 of 1,500 seeds for another reason: a server
keeps a damaged copy of a chunk that has no good one, rightly, and the simulator took that for a server that never settles.

The checker also had to learn two new ways in which a holder rightly loses its copy: a retry replaced it during a fault, or it is draining, and
now frees each copy as soon as it has moved. With the flaw planted, 7 of the first 600 seeds lose a chunk, and 61 break some promise.

## The rules in detail, as of 0.3.0

The commit alone is not enough: its claims may be old, and the record may name dead servers or rotten copies. So every write, be it a first
attempt (`Placed`) or a retry (`Found`, `Short`), ends with a *roll call*. That begins when the placement is known, and each of its three holders must say
during it that it has the verified chunk and has durably noted the commit. A keeper's verdict says so, and the transfer's own polls fetch that.
Any other holder is asked, every 15 ms at first and less often as the wait grows: with `Verify`, which reads the copy from disk, or with `Ask`, which reads
only the index, if it has verified its copy for this write already, and has neither restarted nor found damage since. A holder that confirmed over 500 ms ago (or two round trips) is asked again, with its time counted from that question,
and so are all three if the writer has stood still for a second.

| Answer | The writer |
|---|---|
| `Verified`, or `Noted` to an `Ask` | counts this holder |
| `Expecting` | keeps waiting, for 2 s, and twice as long each time that this write has failed to replace the holder. To that it adds eight times the middle one of the holders' latest answer times, 5.1 s at most. One that alone is late gets only as long as the writer's last holders have lately needed, 400 ms at least, and 64 times that answer time |
| `Undecided` (cut off from the log, or a failed disk), `Nothing`, or none to 8 questions; to one, if the transfers have found it or its rack silent | gives this holder up |

Any server's key could forge those datagrams. So meanwhile the writer asks its voter with `Lookup`, up to 128 IDs at a time, and acknowledges only a placement that the voter has too.
If the voter's table lacks it, `Locate` settles the matter. It does so too after a verdict of `Conflict` or `Retired`.

A holder that is given up becomes a *suspect*. The writer tells its voter with `Suspect`, and again every 2 s, since the log forgets after 10 s and
replaces no other healthy holder. Once the log has that, the writer sends the chunk again, with
the suspects named in its offers. Keepers name them in their claims, and the log lets each fresh copy take one suspect's
place in a new generation. A suspect that turns out to be alive claims its copies again, and the log then releases the replaced one.
A new roll call follows. With no third server the write fails, and the caller keeps its bytes.
