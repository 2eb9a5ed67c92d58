# Open: a server whose address changes goes on running, out of reach

## How it showed

A running server's machine gets another address. `status` shows the server as `down`, but it neither exits nor logs anything. It comes back when its old address does.

## Cause

A server binds the address that its files give it, once, and does not look whether its machine still has it.

## Fix

None was tried. It could at least say that its address is gone.

## Test

`scripts/repro/server-gets-new-address` is expected to fail. It needs root.
