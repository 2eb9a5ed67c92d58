# A receiver took another detector's spool

Found by an independent test of the receiver.

## How it showed

It tried the other's messages for ever with a key that was denied, and the other receiver found none.

## Cause

Every folder that was not locked was taken over.

## Fix

Each folder is labelled with its run. In one without a label, each file's first line says whose it is. Another run's messages are still sent, so that a change of `--run` strands none, but from where they lie, and only into their own series.

## Cost

A series gets its verdict only from a receiver of its own run.

## Test

`each_run_gets_its_own_files_from_a_folder_that_an_earlier_release_has_mixed`, and `test_the_spool_of_one_run_is_never_stored_within_the_next` in python/tests/test_receiver_verdicts.py.
