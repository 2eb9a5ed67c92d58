# In a minority, a GET of a plain object's first part gets 503

## How it showed

Found by an independent test of the clients. In a minority, `GET ?partNumber=1` of a plain object gets 503, though the gateway serves the object.

## Cause

The read needed a majority's word that the object has no attributes. And no read in a minority looked for metadata.

## Fix

One chunk is one part, so it needs no attributes. A read in a minority gives the metadata if a holder is in reach, and otherwise has the header `x-chunkcast-metadata-unknown`.

## Cost

A read in a minority looks for metadata for up to 2 s.

## Test

`scripts/repro/interfaces/s3-part-read-fails-in-a-minority`, and `test_a_minority_gives_metadata_or_says_that_it_cannot_know`.
