# Revoking a server's key in a running cluster

## The problem

A server's key file has a certificate and the master secret, from which every client's datagram key is derived. Refusing the certificate is not enough: the thief still decrypts all multicast data, and writes as any client.
The only remedy was new keys for everybody, and a stop of the whole facility.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| Where the order lives | The catalogue; or the restrictions, which spread with no log | Restrictions. The thief may be the leader, a revocation must outlive `recover`, and clients' revocations are there already |
| Who signs | An admin; or the authority | The authority. A dismissal voids an admin's orders, which would turn the secret back. The replacement key needs the authority anyway |
| Two revocations at once | A numbered generation, of which the highest wins; or the master derived from all their secrets | All secrets. With a winner, the loser's thief has been told the winning secret. A set also merges in any order |
| The change of key | Two phases, with both keys accepted and a generation in the header; or each process changes when it hears | One phase. Datagrams fail for as long as the order takes to spread, and the transport repairs that like any loss |
| Where a key is refused | The server's guard; or the connection | The connection. A core queues messages before the handshake ends, so the guard would have let the order itself, with its secret, reach a thief at the server's address. Clients are covered too |
| A client's new key | A new file; or over a stream | A stream. An unlimited key's certificate does not name its datagram key, so the client proves that by an HMAC in its first message |

A thief must not turn a client back to the old key, or give it a false one for good. So the key comes with the authority's signed list of withdrawn keys. A client takes it only if that list has all the withdrawals that it knows of, and does not name the sender. It also gives up a key that lacks one. So [a lost withdrawal would shut it out](../bugs/security/bug-lost-revocation-shuts-out-a-writer.md), and the command keeps each one until most servers have it.

Signatures that the key has made stay valid. Voiding them would break the chain of voter certificates, and the receipts of true copies. A false one needs a stream to be shown on.

## Measured

Nine real servers with multicast in namespaces, and two writers at 100 chunks of 200 kB a second, on two cores of a busy machine, one run each:

| Revoked while it runs | The command took | Late chunks | Longest wait |
|---|---|---|---|
| The leader | 0.17 s | 0 of 800 | 84 ms |
| A server with no seat | 0.13 s | 0 of 800 | 127 ms |

A datagram costs one more atomic load, and a client's stream one more message of about 45 bytes. Neither was timed.

## Not covered

The simulator has no keys, so it draws none of this. The rules are tested in `crates/net/src/keys/renewal.rs`, and on real processes in `crates/cli/tests/hostile/withdrawn_servers.rs`.
