# `tier` sealed a run under a multipart upload

Found by an independent test of the fixes to archives.

**How it showed.** An S3 client that paused between two parts for `archive_after_s` could never complete its upload.

**Cause.** The gateway kept no state of an upload, and so held nothing between its requests.

**Fix.** It holds the run until the upload's outcome is stored, by whichever gateway, or for an hour after its last request. An abandoned upload thus delays its archive by an hour. A pause between two objects still cannot be told from the end of a run, and a gateway that restarts holds the run again only at the next part.

**Test.** `scripts/repro/archive/tier-seals-a-run-under-a-multipart-upload`
