# A revoked admin could give orders through a server that missed the revocation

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

It takes an order among admins' orders: either a majority's word for each, which `keys revoke` and `recover` do without on purpose, or the authority's signature on the revocation of an admin.

## The fix

The authority signs a *dismissal*: the key, the hashes of the restrictions in force, and the present log. All else that the key has signed is void, and a server drops it in whatever order the two arrive,
so sets still merge to one result. The revoked key cannot answer in kind. The list is complete because `keys revoke` now succeeds only with most voters, and a dismissal is made from most voters' lists.

| Path | What closes it |
|---|---|
| Revocations and quotas, by gossip | `Restrictions::voids` |
| A quota that a cut-off voter proposes on its return | Only the leader proposes quotas. No test covers this. |
| A successor's announcement | `Trust` starts no chain from the key in a later log. |
| Clients, which know of no dismissal | The answer to the announcement brings the dismissal to the false log. Its voters then drop every stream, and its servers hide their map. |

`dev up` now tries the next key when one is denied. The tests are in `end_to_end/revoked_admins.rs`, and all four failed before.

## Retirements

A dismissal does not list retirements, of which there can be millions. An independent test had the revoked key retire a run in its false log. The true admin's `recover` reached both sides of the cut,
started from the false log's table, and deleted the run everywhere. The command [asked each server only for its own dismissals](bug-void-orders-still-acted.md).

| Path | What closes it |
|---|---|
| A server of the false log answers `recover` | The command heeds a dismissal from any server, after checking the authority's signature. It never starts from a false log's table. |
| It starts later, and hands over its archive | A voter takes no dismissed key's retirement on one server's word. |
| It has joined the successor, and `recover` is repeated | The command inherits such a retirement only if most servers have it, and otherwise names it. |
| A voter that missed the revocation passes a retirement on | The leader refuses a revoked key's. No test covers this. |

So a retirement from before the dismissal is lost if no table and only a minority of the servers have it.
The tests are `recover_heeds_a_dismissal_that_the_false_logs_server_lacks` and `a_false_log_that_was_off_during_a_recovery_yields_with_its_retirement`.

## Since the election

A `recover` that reached no server with the dismissal still took the false log for the cluster's. Now a revocation is on most servers, and [a log needs most servers' promises](../../decisions/recovery-election.md).
So some server refuses the key, and one that missed the revocation founds nothing without the authority's key. Servers hand over no orders, so the second and third rows above are gone.

`scripts/repro/security/recover-at-a-false-logs-server-inherits-its-retirement` tests that. The tests in `revoked_admins.rs` let the former admin read the authority's key.
