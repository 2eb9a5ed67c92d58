# One chunk that no server would take cost every frame in its batch

**How it showed.** By reading, and then on real processes with default settings.

| Writes, all at once | Sound writes that timed out | Now |
|---|---|---|
| 10, of which one has an ID that `recover` withheld | 8 | 0 |
| 2,000, of which one has | 25 | 0 |
| 2,000, of which 100 have | 1,900 | 0 |
| 3,000, of which three in four repeat one chunk | 2,977 | 0 |

**Cause.** A keeper fails a transfer as soon as one of its chunks fails, before it has the others' verdicts. The writer then sent the same batch again.
That suits a fault of the server. But every server fails a withheld ID, and the 18th repeat of a chunk in one transfer. Larger batches made both likelier.

**Fix.** When three keepers that had a whole write have failed it, and not for lack of space, each undecided chunk gets a write of its own at the end of the queue.
A chunk that goes on failing goes to the end each time, so such chunks cannot fill the window.

Naming the failed chunks in the status would need a new wire, and a keeper tells of the first failure before it knows of the others.

**Cost.** If the log turns all claims down for a while, the chunks that were tried meanwhile travel alone afterwards.

**Tests.** `writes_to_a_withheld_id_fail_no_other_write` and `many_repeats_of_one_chunk_fail_neither_it_nor_its_neighbours`, in crates/cli/tests/end_to_end.
