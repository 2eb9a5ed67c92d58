# `follow` waited for ever on a prefix that no ID can have

Found by an independent test of the S3 gateway and the commands.

## How it showed

With a carriage return in it, or over 256 bytes, it waited in silence where `ls` exits 2.

## Cause

Only `ls` checked its prefix.

## Fix

Both use `check_prefix`.

## Test

`bad_chunks_are_refused_before_any_server_is_asked`.
