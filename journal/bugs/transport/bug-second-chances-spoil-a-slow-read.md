# Second chances spoiled a slow read

Found by an independent attempt to break the fixes of following and reading.

**How it showed.** On a slow link, 13 of 54 reads that had 10 to 15% of their timeout to spare ended as `busy`.

**Cause.** [Holders that were outrun](bug-read-stays-with-a-crawling-holder.md) were asked again every 6 s, and shared the reader's link. The leading reply's pace was taken from its start, so that sharing made it look too slow, and they were then asked every 1.5 s.

**Fix.** The pace is measured over spans of 1.5 s in which no holder was cut short. The others are asked again if two spans in a row would miss the deadline, or one by far. Otherwise they are asked only while the read needs under half the time that it has left.

**Cost.** A read stays with a slow holder that will just be in time, although another may have become faster.

**Test.** `a_read_that_needs_nearly_all_its_time_has_the_link_to_itself`, `a_holder_that_was_ahead_and_will_miss_the_deadline_is_left_for_one_that_it_outran` and `scripts/repro/transport/second-chances-spoil-a-slow-read`.
