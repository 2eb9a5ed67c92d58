# `open_array` gave the frames of two series as one

## How it showed

A detector used a series' IDs twice. The array held two frames of each, with no error.

## Cause

The array ignored the `.conflict-` messages by which the receiver marks such a series.

## Fix

Every listing of a series raises `Conflict` if it has one. A frame that was not in the last clean listing is given only after a new listing, so an array that was opened earlier notices too.

## Cost

One more listing when a frame newer than the last listing is read, and the frames' names in memory and in the pickle. Not measured.
A mixture cannot be seen before the receiver has stored the first conflicting message.

## Test

python/tests/test_array_of_a_mixed_series.py.
