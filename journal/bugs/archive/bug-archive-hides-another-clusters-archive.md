# `archive` hid another cluster's archive

Found by an independent test of the archive.

**How it showed.** A second cluster archived a run of the same name to the same place, and `archived get` denied the first one's files.

**Cause.** `archive` replaced `latest` without reading the manifest that it named.

**Fix.** It compares that index with the cluster by ID, before it seals, and exits 7 if a chunk would be hidden. It replaces `latest` only if that is still what it compared. That at first refused two runs that share a folder through nested places, which older tests allow. The second of those now has a `latest` of its own.

**Cost and limits.** In a store without conditional writes, two clusters that write `latest` at the same moment are not noticed until `evict` refuses.

**Test.** `an_archive_that_the_log_does_not_know_is_not_hidden`
