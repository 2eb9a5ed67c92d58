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

On eight servers under ten busy clients, a revoked key's last success came 0.02 to 0.09 s after `keys revoke` was started, in five trials. Two of them had a paused server, for which the command waited 2 s.

## Encryption

The first version (36674256) left datagrams in the clear, and warned of it. But any host may join a multicast group, so a beamline's machine could read all the others' frames with no key at all.
The seal was AEGIS already, so c97d57cc encrypts a limited key's payloads with it. The receiver decrypts in place. The writer can no longer send from the caller's memory, and copies each piece once.
Keys with no limits were left as they were: that copy falls on one writer's lanes, and was not measured at a writer's ceiling.

## What it costs

`flat-out.toml` on real multicast and tmpfs, cut to 2.5 GB, with everything on four cores of a busy Zen 5. The small chunks came from one writer. A patched `bench` gave each writer a key with prefixes and an expiry, and set 40 quotas.

| MB/s: median (range) of 7, in shuffled order | 4 MiB | 16 kB |
|---|---|---|
| Keys with no limits, and no quota | 760 (671 to 823) | 228 (214 to 281) |
| Limited keys and quotas, in the clear | 754 (612 to 845) | 248 (213 to 280) |
| The same, encrypted | 752 (664 to 821) | 243 (238 to 281) |

The noise hides anything under 10%, so the figure rests on `perf record` of whole runs, read-back included:

| Share of all samples | 4 MiB | 16 kB |
|---|---|---|
| The guard, the checks of datagrams, quotas, and counts by beamline | 0.15% | 0.24% |
| AEGIS, `memmove` and the copies on the way out, with no limits | 4.1% | 5.8% |
| The same, encrypted | 4.3% | 5.6% |

There is no figure from 32 idle cores. That run failed, because `bench` begins by locating `attach/probe`, which lay outside the keys' prefixes.

**Left open.** A server's key cannot be revoked, since it holds the master secret of the datagrams. A limited admin cannot archive, because readers
would go to the place that it names with their own rights.
