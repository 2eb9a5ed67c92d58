# Stream V1 images joined the wrong series, or none

**How it showed.** Series 1 was armed and disarmed. The detector then counted from 1 again, and that header was lost. Its images went under the old header, with the old geometry, and the receiver said `complete` and exited 0.
Also, a series was split in two if a receiver started and stopped while the detector paused, or stopped between the last image and the `end`.

**Cause.** A series' note is how the next receiver learns its made-up ID. The note lived until the verdict was final, which says nothing of whether the series is over.

**Fix.** The note of such a series lives until its `end` is stored or another series comes, and goes with the next verdict. An image after an `end` begins a new series.

**Test.** `test_images_never_join_a_series_that_has_ended` and `test_a_series_outlasts_a_receiver_that_got_none_of_it`, in `python/tests/test_stream_v1.py`.

## Two series with one number, and an `end` that comes again

A header with no `end`, and then the images of another series of that number with no header, were still joined. An independent audit pointed out that a detector which restarts breaks the connection.

Now a connection that breaks or is refused ends every made-up ID, and the note records that, as it does an `end`. Image 0 continues an earlier receiver's series only if that receiver stopped cleanly before any image.
The spool also names the series that ended last, so an `end` that comes again to the next receiver is no new series.

**Cost.** A series is stored in two incomplete parts if its connection breaks, or if its receiver is killed while it is armed. Its note is synced once more.

**Test.** `test_images_join_no_series_from_before_the_detectors_restart` and the three tests after it, in `python/tests/test_receiver_verdicts.py`.

## A restart that no receiver saw

The detector restarts while no receiver runs, and the new series has the same number, and loses its header and exactly the images that the old one has. The next receiver then sees what it would see of one series that paused.
A series that lost its image 0 also stays armed, and takes that of the next.

No message can tell the two apart: an image's times count from its series' start. So the images either join in both cases, or split a series at every restart of a receiver, which the guide promises not to do.

At first they joined, and the series got the file `resumed`. It is then not called complete, and the export refuses it without `--ignore resumed`.
The same holds with `--shared`, for a series that the receiver has inherited, or knew before its connection broke. Such a series keeps its note until it is over or complete.

A review found that the mark was a message like any other, so a kill or a bad spool could keep the images and lose the mark. Now each such image has `.resumed` after its ID until it is stored, also in the spool, and whoever stores it stores the mark first.

**Cost.** A whole series that spans a restart of a receiver is called incomplete, and the receiver exits 3. A shared series that was broken off is judged again by each receiver until another series comes, as an unshared one is.

An independent test found two flaws in the first version for `--shared`. It waited for the notes, and spooled nothing meanwhile (`scripts/repro/interfaces/shared-receiver-spools-nothing-at-its-start`). And it kept the note of a complete series (`scripts/repro/interfaces/shared-receiver-fails-for-a-series-that-was-complete`).

That left the images under one name, which `open_array` read. With `--shared`, the mixture was even called complete if the next receiver had no note of the old series.

## A name lasts as long as its connection

The mark kept a convenience at the price of a wrong answer. Now images that come over another connection are stored apart, and `chunkcast ingest join` joins them on a person's word.
So no receiver inherits a name. The stages of notes went, as did the wait for notes before a message is named, and the note that had each receiver repeat a verdict.

Receivers with `--shared` cannot use that rule alone, since most never see the header.

| Option | Against |
|---|---|
| Each connection has its own name | Every shared series would need a join |
| At each connect, list the series that exist, and keep out of them | An old series that is still in a spool is not listed, and joins later |
| Compare the times of the connections | It rests on the hosts' clocks |
| **Prove through the cluster that two connections stood at one moment** | A few round trips before a series' first write. Without the proof the series is stored in parts |

crates/ingest/src/seating.rs has the proof. A connection is announced between the detector's greeting and the receiver's READY: by then it belongs to one boot of the detector, and it has been dealt nothing.
Only the last option was built.

**Wrong guess.** For a detector that answers no ping, anything that TCP heard counted as its answer. The simulation joined two series in 6 of 3,400 seeds: its TCP hears the end of a connection
while old messages are still unread. Now TCP's word counts only while the socket is empty.

**Later.** [A witness](../../decisions/receiver-witness.md) carries a series over a clean restart of a lone receiver. And shared receivers
[notice a detector that counts from 1 again](../../runs/breaking-the-receiver.md) while it keeps its connections.

**Test.** `test_images_join_no_series_from_before_a_restart_that_no_receiver_saw`, `test_receivers_that_share_a_detector_need_no_new_run_after_its_restart`,
`scripts/repro/interfaces/slow-spool-lets-a-shared-mixture-be-complete`, `scripts/repro/interfaces/aborted-shared-series-fails-the-next-receiver`, and [the simulation](../../decisions/receiver-cores.md).
