# `keys revoke` sent the new secret to a server that was already revoked

**Found by** an independent test of upgrades and keys.

## How it showed

Two servers' keys were revoked in turn, and the last command was repeated, as the manual says. 28 of 31 commands gave their secret to the server that was revoked first. Its "saved" also counted toward the majority.

## Cause

The command is a new process. It shunned only the keys of its own order, and heard of the others from the first honest server, which lost the race.

## Fix

It first asks the servers which keys are withdrawn, shuns those, and sends nothing unless most servers and voters are left. Every majority of standing orders is counted the same way (`without_revoked`).

Sending anyway in a minority was weighed, since a secret that leaks is harmless once a later one has not. It was rejected: the failed order is what shuts writers out.

## Cost

A server's key cannot be revoked in a minority, even in part. The command takes 2 s longer while any server is silent.

## Test

`scripts/repro/security/revoke-sends-the-new-secret-to-a-revoked-server`: 3 of 3 secrets leak on 0.3.0. `lost-revocation-shuts-out-a-writer` now stops the servers after that first round, and checks that its order reached the voter.
