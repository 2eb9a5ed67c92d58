# A revoked admin can still give orders through a server that missed the revocation (open)

## How it shows

On a `dev` cluster of nine, in which `server:5` has no seat:

```sh
chunkcast keys issue admin --name former
chunkcast dev fault DIR partition server:5,writer:1
chunkcast keys revoke former --host writer:0    # succeeds, and names server:5 as silent
chunkcast keys revoke writer --key DIR/keys/former.key --host writer:1    # exits with 4
chunkcast dev heal DIR
```

The writer's key is then revoked everywhere. A quota travels the same way. So did a `recover --force` that called all other servers lost: after the cut they followed its log.
That trial lost no chunk, but it is an [untrue `--lost`](../recovery/bug-recover-takes-the-operators-word.md#what-cannot-be-fixed). An admin's key with prefixes can do none of this.

## Cause

A server checks revocation when a key connects, and not when another server passes on what the key has signed.

## Why the plain fixes are worse

| Fix | Against it |
|---|---|
| Refuse all that a revoked key has signed | An order has no date. A wiped or new server would refuse the revocations that this admin made in good standing, so those keys would come back. It would refuse a log which that admin founded, too. |
| A revocation lists the admin's orders that stand | The former admin revokes the present one with an empty list, and nothing says which came first. |

It takes an order among admins' orders: either a majority's word for each, which `keys revoke` and `recover` do without on purpose, or the authority's signature on the revocation of an admin. There is no test.
