# An attempt to get round limited keys, revocation and quotas

Someone who wrote none of it tried each "cannot" of [the table](../../docs/operate/beamlines.md#limited-keys) on d66f1741, with `dev` clusters of 6 to 9 servers, most on the relay fabric. Each trial ran once.
**No limited key wrote, read, listed, followed or found an ID outside its prefixes.**

## Found

| | |
|---|---|
| [A revoked admin gives orders through a cut-off server](../bugs/security/bug-revoked-admin-at-a-cut-off-server.md) | Open |
| `recover` adopts unacknowledged writes beyond a quota: 7 chunks in three recoveries under four writers | Open. A successor cannot know that the lost log had not committed them. |
| [A removed access key lived on](../bugs/security/bug-removed-access-key-lives-on.md) | Fixed |
| [A key was not shown its own runs, quotas and groups](../bugs/interfaces/bug-limited-keys-miss-their-own.md) | Fixed |
| `stage` shows the place and size of an enclosing run's archive. `keys revoke` ends every key that ever had the name | Now documented |
| `dev up` had not returned after 60 s, once `admin.key` was revoked | Left. It logs why. |
| S3 begins a multipart upload for any ID | Harmless: it looks nothing up, and each part is denied |

## Held

| Attempt | Outcome |
|---|---|
| 30 command lines, with `status` and `doctor`, as a writer, two readers and a limited admin, beside `mx10/`, `mx1.x/` and the ID `mx1` | Denied or narrowed. No other run was named. |
| IDs such as `mx1/p1/../p2/x`, then archived to a folder | They stay in their prefix, and go into a pack |
| Listing, following, ranges and retiring within a run that is evicted | Only the key's own IDs |
| Raw requests: an own ID with another run's digest; cursors before and beyond the prefix; others' groups, suspicions and unordered runs | Nothing. These are now in `hostile/limited_keys.rs`. |
| S3: heads, tags, ranges, parts and five kinds of listing | 403 alike for stored and absent IDs. Copies are not implemented. |
| Revoking beside a writer, a reader and a follower | The last success came 0.05 s after the command began. It held after a power cut and three `recover`s. |
| 12 writers race for the same IDs under nested quotas, through a killed leader, a wipe, paused voters and a power cut | 119,999,940 of 120,000,000 bytes, and 20,000,000 of 20,000,000. All 2,585 acknowledged chunks read back, and no retry was refused. |
| 3 GB of refused writes, on disks of 2.4 GB in all | The folders took 359 MB afterwards. Another beamline's 1,068 writes took 64 ms at most. |
| A receiver beyond its quota: its key is revoked, the next one's expires and it is killed, and a third gets room | All 1,200 images were stored |
| A series beyond its quota | 1,430 frames stored and 3,570 handed back; all 5,000 after a retry |
| On real multicast: an encrypted file of 70 MB, and four writers whose quota races six evictions | It read back, and each evicted run had exactly the quota's bytes |
| Revoking at three servers with no seat, in a minority | As documented, the command succeeds and the key goes on writing beside the majority. It stopped 0.2 s after the cut. |
| A cluster and keys made by f7c1d65 | The keys keep their rights and can be revoked. It issues limited keys, and takes quotas. |

## Only read

Every request, reply and datagram was compared with its guard. A manifest holds digests and no IDs, so it cannot name another folder's parts. No way to repeat a nonce was found: one sealer numbers
each burst before a lane gets it, a repair is numbered anew, and each endpoint draws its own subkey, as it does after a restart or a fork.

**Not tried:** wrong clocks, C, and thousands of keys.
