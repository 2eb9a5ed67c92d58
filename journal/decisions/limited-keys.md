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

## Bounds and certificates, as of 0.3.0

### Streams

TLS 1.3 (rustls; X25519, Ed25519, AES-128-GCM) with certificates on both sides, and ALPN to agree on [versions](../../docs/internals/versions.md).
The role is a name in the certificate, and cores check it for each request. Only a server's certificate is accepted from
the listening side.

| Bound | |
|---|---|
| A message from a client; from a server | 64 KiB; 16 MiB |
| A chunk, only from a server to whoever opened the stream | 64 MiB |
| Unsent on one stream, before it is closed | 64 MiB of messages, 1 GiB of chunks |
| Unfinished handshakes, of which the oldest makes way | 2,048, for 10 s each |
| Streams; those of strangers in their handshakes | 16,384; 2,048. Both bounds, and that for one key, fall with a low limit on open files. |
| For one client's key: streams; bytes in their buffers, beyond which its fullest stream is closed | 8,192; 64 MiB |
| A peer that takes no bytes and answers no keepalive | about 30 s |

A client gets a share of a node, by key and then by stream. Programs that must not affect each other should have keys of their own.

| | One key | One stream |
|---|---|---|
| Requests that wait at a voter (32,768), reads that wait at a server (12,288) | no more than are still free, so at most half | at most a third |
| A voter's time for requests, a server's disk for reads | in turn with the other keys; at a voter, by the reads that its requests take | in turn within its key |
| A server's memory for reads | three quarters, and a reserve that one key cannot use up | a quarter, or one read |
| A reader that takes nothing | | closed after 20 s, or after 2 s if it shuts another stream out |

A read of a chunk that a server lacks adds nothing to the log, unless the log names that server as a holder.

### Voter certificates

A node takes a server for a voter only if its own map or cluster file says so, or if it is shown a chain of signed *voter certificates* that starts at one of those. A voter certificate names
the cluster, one log and one server. The leader signs one before it gives a server a seat, and `recover` signs one with the admin's key for the first voter of a successor.
They travel in the map, and first on each stream between voters. So dead voters are replaced with no operator, and a node with an old disk, or with only the cluster file, can
still tell the present voters from a thief.

| What arrives | What counts |
|---|---|
| A message between voters | It is heard only from a voter. Any other server's stream is closed. |
| A map, whether sought, pushed or sent by the voter in use | Only a voter's is followed. Another server's says where to look, for voters whose voter certificates it shows and for chunks in a minority, and is dropped once there is a leader. |
| A map of a successor log | Only with an admin's voter certificate for that very log, or with voter certificates that most of the cluster file's `voters` have signed in it. New keys leave only the latter, until `recover` signs again. |

A voter certificate lasts as long as its log, so `recover --force` is the way to withdraw them all, except as proof in a receipt. `voters` in `cluster.toml` is where a new node's chain starts. **Set it to the present voters**
when you hand out new keys, which void all voter certificates, and when you upgrade from a release without voter certificates. Otherwise, unless a founding voter still has its seat, new clients find the log
only while one of the founders' servers runs.

### Retirements

An admin signs `chunkcast 1 retirement`, the cluster's ID and the name, with the Ed25519 key of the admin's certificate. The certificate goes with the signature.
A verifier checks that the cluster's authority issued it, and for the admin's role. After [new keys](../../docs/operate/security.md#threat-model) are made, a server that had not yet carried out an
older retirement cannot verify it: it keeps the copies and reports them, and retiring the run again frees them.
