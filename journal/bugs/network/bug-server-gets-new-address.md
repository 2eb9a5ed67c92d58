# A server whose address changed went on running, out of reach

## How it showed

A running server's machine got another address. `status` showed the server as `down`, but it neither exited nor logged anything.

## Cause

A server bound the address that its files gave it, once, and did not look whether its machine still had it.

## Fix

It looks once a second (`server/src/process/address.rs`), and logs the loss at once. Its sockets outlast a gap of up to 10 s, which costs only the time away. After that it exits with 4, and the
unit starts it again each second. It then looks for its address before it opens any disk. It comes back when the address does, or when `listen` in its file names the new one.

## Cost

Three system calls a second. A server with no supervisor now stays down after a gap of over 10 s, where it used to come back with its address.

## Test

`scripts/repro/network/server-gets-new-address`, which needs root.
