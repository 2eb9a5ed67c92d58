# Limited keys, and revoking them

**Problem.** A trial as a facility's store found that any reader's key read every proposal, that any writer could take another beamline's next ID, and
that withdrawing one key took new keys for everybody and a full stop.

## Where a key's limits live

| Option | Against it |
|---|---|
| A table of keys in the log | Issuing would need a running majority. A holder in a minority would not know a new key, and `recover` would have to rebuild the table. |
| In every datagram | A grant takes 30 to 700 bytes, and offers already fill their packets. |
| **In the key's certificate** | A datagram does not carry it. So a server asks once for each key, and holds back the datagram meanwhile. |

The last costs one round trip and one signature check for each key and server process. The certificate is no secret: it counts only in a datagram that is
sealed with the key which it names.

A datagram had 31 random bits for its key, so no value was free to mean *limited*. The key's ID grew to 8 bytes, and the sealer's name shrank from 12 to 8, so
that the header kept its size. The nonce took in the stamp to make up for that. The upper half of the ID is a hash of the beamline's name, so that sharing by
beamline needs no table.

## Where they are checked

Each core could have checked its own requests, in a dozen places, and each new request would have been open until somebody remembered. Instead one guard wraps both
cores, and one exhaustive `match` says what each request names. A new request does not compile until it has its line.

Offers are not enough for writes. A batch of small chunks may list its IDs after its bytes, so the server checks each chunk again before it stores it.

## How a revocation spreads

| Option | Against it |
|---|---|
| A command of the log | It needs a majority, just when a key may have been used to do harm. Servers would need their own copy anyway, for reads in a minority, and `recover` a way to inherit it. |
| In the map | Every client would get every revocation, and the stored map's format would change. |
| **A signed set on every server** | One more small file, and three messages. |

The set only grows, so copies merge in any order. A cluster that has revoked nothing sends nothing more than before.

**Left open.** A server's key cannot be revoked, since it holds the master secret of the datagrams. A limited admin cannot archive, because readers
would go to the place that it names with their own rights.
