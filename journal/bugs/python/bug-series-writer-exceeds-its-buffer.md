# A series' writer exceeded its buffer

## How it showed

Found by an independent test of the Python package. In an outage, a buffer of 512 MiB took about 1,250 MiB.

## Cause

A frame was kept as it was put and in its pack, and copied again when it failed.

## Fix

A frame counts twice, and a block that fails whole is not copied. The same case takes 521 MiB.

## Cost

A buffer holds half as many frames.

## Test

`test_a_series_writer_keeps_to_its_buffer` in python/tests/test_signals_forks_and_exits.py.
