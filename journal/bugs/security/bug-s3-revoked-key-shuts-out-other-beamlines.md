# A revoked key's uploads take all of a gateway's memory

## How it showed

Found by an independent test of keys and rights. A revoked key's uploads take all of a gateway's memory, so that other beamlines' writes fail.

A program whose key was revoked goes on uploading files of 64 MiB from boto3's usual ten threads, over a link of 20 Mbit/s. Another beamline then writes 4 MB.

## Cause

An upload reserved its size in the one pool, and gathered its whole body, before its key was first tried.

## Fix

An upload of over 256 KiB has its key tried first. And where a gateway has several access keys, each may hold 192 MiB of either pool.

## Cost

One lookup for such an upload. One of several keys has three requests of 64 MiB under way, where it had eight.

## Test

`scripts/repro/security/s3-revoked-key-shuts-out-other-beamlines`. CI leaves it out, since it needs over 1 GB of memory.
