# A series that was cut short by a kill got no verdict

## How it showed

`scripts/repro/interfaces/killed-receiver-gives-no-verdict`. A series had 30 of 40 images. The next receiver never named it, and exited with 0.

## Cause

The series that awaited a verdict were known only in memory.

## Fix

A series is noted in the spool before its first message goes anywhere, and the note is removed after its last verdict is printed. The next receiver takes over the notes
with the messages, and judges those series without waiting for an `end`. They do not count towards `--series`, or a receiver would leave before its own series came.
Also, a series that cannot be checked no longer holds up the verdicts of later ones, and verdicts that were found before an error at the stop are no longer thrown away.

## Cost

One small file for each series, which older receivers ignore. A verdict may be given twice. A series that is still being taken when its receiver restarts is called incomplete
if it pauses for 5 s just then, and gets a new verdict when it is over.

## Test

`test_the_next_receiver_judges_what_a_killed_one_left` in python/tests/test_receiver_faults.py.
