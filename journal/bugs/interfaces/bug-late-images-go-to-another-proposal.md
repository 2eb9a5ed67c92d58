# One proposal's images were stored within the next

Found by an independent test of the receiver.

## How it showed

Spooled messages of a sealed run went to the next run's `late-TIME/`, where that run's key read them.

## Cause

The late name was built from the receiver's run, whatever run the message was of.

## Fix

A receiver [takes over only its own run's files](bug-receiver-takes-another-detectors-spool.md), and no ID from outside the run gets a late name.

## Cost

Such messages stay in the spool for a person, and raise an alert.

## Test

`test_the_spool_of_one_run_is_never_stored_within_the_next` in python/tests/test_receiver_verdicts.py.
