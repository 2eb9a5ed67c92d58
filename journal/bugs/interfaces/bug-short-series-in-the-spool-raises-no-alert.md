# A short series that stayed in the spool raised no alert

## How it showed

Found by an independent reading of the alert rules.

## Cause

`ChunkcastReceiverSpooling` needs new messages to be spooled for over a minute.

## Fix

`ChunkcastReceiverSpoolStuck` pages when the spool has messages and none is acknowledged for five minutes.

## Test

The last case of deploy/alerts-beamlines-test.yml.
