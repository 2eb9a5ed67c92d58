# Archiving again after new keys hid only copies

Found by an independent test of the operator's tools.

**How it showed.** After new keys, `recover` lost chunks and forgot the archive. The second `archive` dropped those chunks from the index.

**Cause.** `archive` replaced `latest` without reading the manifest that it named.

**Fix.** It compares that index with the cluster by ID, before it seals, and exits 7 if a chunk would be hidden. It replaces `latest` only if that is still what it compared.

**Test.** `archiving_again_after_new_keys_hides_no_chunk_that_recover_has_lost`
