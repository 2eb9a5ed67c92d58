# In a minority, a GET of a plain object's first part gets 503 (open)

## How it showed

Found by an independent test of the clients. In a minority, `GET ?partNumber=1` of a plain object gets 503, though the gateway serves the object.

## Cause, by reading

reads.rs needs a majority's word that the object has no attributes, even if it is one chunk.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/s3-part-read-fails-in-a-minority` is expected to fail.
