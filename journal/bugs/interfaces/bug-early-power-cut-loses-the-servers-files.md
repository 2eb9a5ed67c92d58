# A power cut just after `configure` loses the servers' files and keys (open)

## How it showed

Found by an independent test of the command line. A power cut in a new cluster's first half minute loses its servers' files and its keys, so no server starts.

`configure`, `init`, `server` and an acknowledged `put`, and a power cut before the kernel has written the files of `configure` by itself. Here an ext4 with default options is shut down without flushing.

## Cause, by reading

`ServerFile::save` (crates/server/src/process/file.rs) and `Authority::issue_limited` (crates/net/src/keys/authority.rs) sync nothing. A comment says that such a key can be issued again, but `keys issue` refuses one whose file is left empty, and `configure` refuses to write server-N.toml again.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/early-power-cut-loses-the-servers-files` is expected to fail. CI leaves it out, since it needs mkfs.ext4 and a loop device.
