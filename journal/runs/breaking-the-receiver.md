# Breaking the receiver

An engineer who wrote none of [the receiver's cores](../decisions/receiver-cores.md) read them, and attacked them with real processes and libzmq 4.3.5, on three cores of a busy machine.

## Found and mended

| Find | Before | Fix | Test |
|---|---|---|---|
| A sender closes its socket while the receiver is 0.5 s behind. An unasked pong draws a reset | 105 of 120 images lost. 3e015efd lost none | See below | `sender-that-closes-loses-its-last-images` |
| A shared detector counts from 1 again and keeps its connections | 164 messages of four series went into two older ones, which could then not be exported | See below | `shared-detector-counts-from-1-again` |
| A clean restart of a receiver splits an armed series | Two incomplete parts | [A witness](../decisions/receiver-witness.md) | `restarted-receiver-splits-a-v1-series` |
| `ingest join` takes `PART/folder/000003` for image 3 | `complete`, with a junk image | A file keeps its path | `test_a_join_takes_no_file_in_a_folder_for_an_image` |

**Pongs.** A sender that has shown a heartbeat gets them as before. Any other gets them only if its first heartbeat may be stuck: nothing was read for 1 s, and the socket was last empty in the connection's first minute.
Sending none before a heartbeat was rejected, since a receiver that starts beside a full spool would then lose the detector's whole queue. Reading ahead to find the sender's close only moves the window.
The price is a sender whose first heartbeat comes after more than a minute, or behind a trickle that never pauses for 1 s. It may hang up, as it did on 3e015efd.

**Counting again.** Each connection counts the series that it has had under each number, and a later one is seated after the seat of the one before.
*Wrong guess:* that a receiver always sees a series end, by its `end`, a header or a higher number. One of three saw none of those for series 2, and 42 messages still went astray.
So images that go backwards now end a series too: by any step if another number came between, and otherwise by 32. A false alarm only stores a series in parts.
A receiver that sees no sign at all still joins the two, which the known issues list.

## What held

| Attack | Outcome |
|---|---|
| Three shared receivers, 30 series without a pause, of 300 or 6,000 images of 2 kB, with heartbeats | 30 whole series under 30 names |
| Two shared receivers, 500 images of 1 MB at full rate | One whole series |
| A stop after the header, in mid-series, before the `end`, and beside a frozen cluster | Four whole series |
| A stop behind `socat`, with and without a restart of the detector | Two parts, and one complete series |
| Spools that the release build of 3e015efd wrote across a restart: V1, shared V1 and V2 | All 48 messages stored. The resumed series keep their mark |
| `join` with a part twice, a part missing, a later repeat with all parts, or an `--into` that is sealed, too long, in use, above a part or within one | A true verdict or a refusal |
| 22 outside scripts: power cuts, full spools, late mounts, a dead detector behind a forwarder, `tier` | All say `ok:` |

## Open

- A receiver that starts while a Stream V2 series is armed does not hold that series until its next message, or for more than 5 s if it inherits a note. If the pause outlasts `archive_after_s`, `tier` seals
  the series, and its other images go to `late-TIME/`. Nothing holds a series while no receiver runs, either. This was found by reading.
- Behind a forwarder, a dead detector is noticed only with ZMTP 3.1. An older one answers nothing on a connection that stands, and a new connection says nothing of the old.

## Processor time

Each run sent 20,000 images of 2 kB to three servers, with development builds. The figures are the receiver's seconds, and vary with the machine's load.

| Load | 3e015efd | The cores, at first | Now |
|---|---|---|---|
| At once, `--spool-gb 0` | 0.67 to 0.96 | 1.03 | 0.97 to 1.07 |
| 2,500 a second, with nothing spooled | 2.7 | not measured | 2.9 to 3.0 |
| At once | 1.2 to 2.2, with 4 to 19 MB spooled | 3.4 to 3.8, with 20 to 24 MB | 2.2 to 3.1, with 26 to 33 MB |

Each write or removal of a file went through a task and a blocking thread, which cost 44,000 to 58,000 wake-ups. Now a thread goes on with the next file, which costs 5,000 to 9,000.
Large futures are boxed, and a message is named and accepted under one lock. Those two changes together took the reading thread from 0.19 s to 0.18 s, and the hashing threads from 0.32 s to 0.29 s.

Most of what is left is spooling. In a burst 4,096 messages wait about 0.4 s each, so nearly all of the 41 MB are due in the spool. 3e015efd wrote a quarter of them, and left the rest exposed beyond its 100 ms.
The reading and the hashing threads still take about 0.1 s more each.

## The tests that the rewrite changed

| Change | Judgement |
|---|---|
| Tests that expected `resumed` expected parts and a join | As strict. Four now expect one complete series after a clean stop, which is stricter than both |
| `test_every_message_is_accounted_for` let every V1 series lack its `end` | Weaker. Now only one that a kill has hit may |
| Three tests of an unseen restart became one | Stricter: two were expected to fail, and the new one checks both names, their contents and the verdicts, with either spool |
| `test_images_from_the_spool_bring_their_mark_with_them` became a test against a model | Weaker, since no real spool was read. Restored, with files in the old form |
| The starved test gives the receiver its unit's priority | It has the same load and limit, and may no longer fail. A receiver without that priority has no test, and had only one that was allowed to fail |
| The stuck disk holds up only the renaming of messages | As strict: the test still waits for a stuck draft. `BadDisk` covers a spool that does not open |
| `it_is_bounded_and_room_comes_back` was deleted | Lost, since the simulation does not check that bound. Restored in cores/custody.rs |
| The simulation's last series has 9 images | Too weak: only shared V1 receivers need that. Now it has 50 elsewhere, which overflows their memory |
| The simulation excuses 2 s of a stop without pings | A true limit, which the guide states. With pings it still excuses 0.4 s |
| Three scripts of `tier` and a quota became one | Not weaker in what it asserts: the series stays open until two other runs have been evicted |
