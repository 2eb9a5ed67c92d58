# Floods, reflected answers and cloned machines are not guarded against (open)

## How it showed

Found by an independent audit of the documents. By reading, a client with a key can have a server's answers sent to a third machine. A stranger who holds two S3 forms, or the metrics port, shuts others out of those. A running virtual machine that is cloned repeats its nonces.

## Cause

A client's address is taken on its word, strangers share one bound, and a nonce comes from memory.

## Fix

Open. None is planned.

## Test

None.
