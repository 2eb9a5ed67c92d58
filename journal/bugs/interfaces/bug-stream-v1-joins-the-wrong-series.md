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

No message can tell the two apart. So a receiver that adds an image to an earlier one's series also stores `SERIES/resumed`, through the spool like a message, and such a series is not called complete.
Never carrying a series on was rejected, since it would split a series at every restart of a receiver.

**Cost.** A whole series that spans a restart of its receiver is called incomplete, with `resumed`, and the receiver exits 3.

**Limits.** The images still share a name, and the export does not refuse them. The mark can be lost in a killed receiver's last 100 ms. With `--shared`, only a new `--run` keeps such series apart.

**Test.** `test_images_join_no_series_from_before_a_restart_that_no_receiver_saw`
