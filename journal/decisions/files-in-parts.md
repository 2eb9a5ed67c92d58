# Files in parts, and a gateway with no state

## The problem

A file over 64 MiB went in by no route. And `s5cmd cp` of 24 files of 60 MB stored nothing in 300 s: the gateway held uploaded parts in its one
pool of 1 GiB until their upload was completed, and completing needed as much memory again. These turned out to be one problem, as parts had nowhere to go.

## Where an upload's parts wait

| Option | For | Against |
|---|---|---|
| In memory, admitting an upload only if 128 MiB can be reserved for it | No garbage after an abort | Eight uploads at once, still 64 MiB each, and an abandoned one holds its share for ten minutes |
| In a folder of the gateway's | Any size; no garbage | Each byte is written twice; a folder to size and clean; a client is tied to one gateway |
| **In the cluster** | No state, so nothing to run out of; a completion can be repeated anywhere | An aborted upload keeps its space until its run is retired |

We chose the third by argument, and did not build the others. A store that frees only whole runs already has garbage of this kind.
A request now reserves its memory once, before it holds any, so there is no cycle to deadlock in.

Completing an upload reads it back. That gives every file the same ETag by every route, its BLAKE3 digest, and checks a whole-object CRC, which the gateway
used to accept unseen. A hash of the parts' hashes would save the read, but then the same bytes in other parts would be a conflict.

## How a manifest is told from a file

| Option | Against |
|---|---|
| Under an ID of its own, such as `name.manifest` | One name could then be both a chunk and a file, and the log could not prevent it |
| A flag in the record | It changes the log, the wire and the store for something that only clients care about |
| Under the file's ID, listing its parts | A listing would have to read every chunk to learn sizes |
| **Under the file's ID, with a fixed size, pointing to the list** | One more small write and read for each large file |

A listing reads only chunks of exactly 261 bytes. A manifest names its own ID, and a file that happens to be a valid one is stored as a part, so no content is misread.

## Locks

Two writers with `If-None-Match: *` and the same bytes both won, since the same bytes are never a conflict. Looking first would only narrow the race.
Our first idea, a separate chunk as the lock, fails if its taker dies before writing the object. Instead a conditional write is always stored with a manifest that holds a
random token. Rivals then differ, and the log picks one in the same step that creates the object.

## S3's checksums

They were checked and then forgotten, which nine of ceph/s3-tests noticed. The options were weighed on paper.

| Where they are kept | Weakness |
|---|---|
| In the manifest | Every object with a checksum would need parts, and manifests would lose their fixed size |
| Nowhere: compute them all on request | Five hashes for each read, and a composite checksum needs the upload's part sizes |
| In a chunk beside every object | boto3 sends a CRC-32 by default, so every small object would cost two records |
| **Beside the object, except a CRC-32 of one chunk, which is computed** | A read that asks for a checksum, as boto3's do, costs one more lookup |

That chunk is named by the object's ID and digest, and is true of those bytes whoever wrote them, so it needs no atomic write with the object.
An upload's algorithm travels in the upload's name, which keeps the gateway free of state.

Writing this showed a gap: a composite checksum was compared with what the client said of its parts, not with their bytes. Both are now computed from the bytes.

## What was measured

Once each, with a release build on a busy machine of 32 cores. There were three servers on unicast, with at least two of their folders in memory.

| A file of 5 GB | In | Out | Most memory |
|---|---|---|---|
| `put` and `get -o` | 7.6 s | 3.8 s | 119 MiB |
| Python's `upload` and `download` | 9.0 s | 3.9 s | 139 MiB |
| `aws s3 cp` | 19.4 s | 16.0 s | 257 MiB in the gateway |

Each download had the source's checksum. `s5cmd cp` of 24 files of 60 MB now takes 3.2 s with its defaults, and the gateway grows to 658 MiB. Another client's
25 reads in that time all succeeded.

## What went wrong

The Python binding aborted at its first large file. The hasher needs a stricter alignment than Python gives its objects, so writers and readers are boxed.
