# Messages of an evicted series stopped the receiver

Found by an independent test of the archive.

## How it showed

On a host that cannot read the archive, they filled the spool and memory, and no later series was stored.

## Cause

Without the archive a write ends as `unavailable`, which was tried for ever.

## Fix

That answer counts as a seal, and the message goes to `late-TIME/`.

## Cost

A message that the archive has already may be stored again, and its series is then not called complete.

## Test

`test_messages_of_an_evicted_series_are_kept_without_its_archive` in python/tests/test_receiver_verdicts.py.
