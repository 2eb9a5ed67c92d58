# A revoked key's uploads take all of a gateway's memory (open)

## How it showed

Found by an independent test of keys and rights. A revoked key's uploads take all of a gateway's memory, so that other beamlines' writes fail.

A program whose key was revoked goes on uploading files of 64 MiB from boto3's usual ten threads, over a link of 20 Mbit/s. Another beamline then writes 4 MB.

## Cause, by reading

An upload reserves its size in the one pool of 512 MiB, and gathers its whole body, before the key is first tried (crates/s3/src/objects.rs). The pool has no share for each key (crates/s3/src/memory.rs).

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/s3-revoked-key-shuts-out-other-beamlines` is expected to fail. CI leaves it out, since it needs over 1 GB of memory.
