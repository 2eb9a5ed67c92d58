# The default writer's key sent frames in the clear

**Found** by a review of the known issues. Any host that joined a multicast group could read what `writer.key` wrote.

**Cause.** Only a limited key's datagrams were encrypted. The others had a MAC, so that large bursts could be sent straight from the chunk.

**Fix.** Every datagram is encrypted, and the second way of sending is gone. Datagrams have version 8. Keys are unchanged. A writer now copies each byte once more.

**Cost.** The release build of 4a446ef2 has both ways, so it put a file of 400 MB with `writer.key` and with a limited key, four times in turn. That was a `dev` cluster of six, on five cores of a busy machine.

| CPU seconds for each GB | In the clear | Encrypted |
|---|---|---|
| The writer | 2.44 to 2.63 | 2.49 to 2.65 |
| All servers | 6.30 to 6.82 | 6.33 to 6.80 |

**Test.** `no_key_sends_a_payload_in_the_clear` and `a_host_that_overhears_any_key_sees_neither_its_ids_nor_its_bytes`.
