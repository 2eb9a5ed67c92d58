# The default writer's key sent frames in the clear

**Found** by a review of the known issues. Any host that joined a multicast group could read what `writer.key` wrote.

**Cause.** Only a limited key's datagrams were encrypted. The others had a MAC, so that large bursts could be sent straight from the chunk.

**Fix.** Every datagram is encrypted, and the second way of sending is gone. Datagrams have version 8. Keys are unchanged. A writer now copies each byte once more.

**Test.** `no_key_sends_a_payload_in_the_clear` and `a_host_that_overhears_any_key_sees_neither_its_ids_nor_its_bytes`.
