# Stream V1 images joined the wrong series, or none

**How it showed.** Series 1 was armed and disarmed. The detector then counted from 1 again, and that header was lost. Its images went under the old header, with the old geometry, and the receiver said `complete` and exited 0.
Also, a series was split in two if a receiver started and stopped while the detector paused, or stopped between the last image and the `end`.

**Cause.** A series' note is how the next receiver learns its made-up ID. The note lived until the verdict was final, which says nothing of whether the series is over.

**Fix.** The note of such a series lives until its `end` is stored or another series comes, and goes with the next verdict. An image after an `end` begins a new series.

**Test.** `test_images_never_join_a_series_that_has_ended` and `test_a_series_outlasts_a_receiver_that_got_none_of_it`, in `python/tests/test_stream_v1.py`.

## Still open

- **Two series with one number.** Send a header of series 1 and no `end`, and then the images of another series 1 with no header. They join the first.
  The messages are the same as those of one series that paused, so no receiver can tell. Images that both series have become conflicts.
  The same follows if the first series did end, and its receiver was killed before the verdict, and the images reach the next one before its own.
- **An `end` that comes again, to the next receiver.** Run `--series 1` through a whole series, start it again, and send that `end` once more.
  It is stored as a series with no images, so this receiver leaves after 5 s and exits 3. It looks the same as a series that lost all else.
