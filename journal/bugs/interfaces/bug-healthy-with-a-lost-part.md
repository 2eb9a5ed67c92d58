# `status` said `healthy` while a large file lacked a part

**How it showed.** `recover` found neither a copy nor a record of a part, and [named the file](bug-25-files-with-lost-parts.md). `get` failed, and `status` said `healthy`.

**Cause.** `status` counted only the chunks that have records.

**Fix.** `recover` stores a hidden chunk that names up to 256 such files, each with one chunk that it lacks (`crates/cli/src/lost_files/remembering.rs`). Before `status` says `healthy` in a recovered cluster, it looks those up.
While one is still held and still lacks its chunk, it says `chunks-unavailable` and names the file. Putting the file again ends that, and so does evicting or retiring its run.

An independent test then found that a part which [only its run's archive has](../recovery/bug-returning-servers-eviction-is-void.md) was not watched, and that `ls --missing` called its file `unreadable` although `get` read it. Such a file now counts as readable, and `recover` and `status` name it.

Giving the part a record with no copy was weighed. The run could then never be archived, and a lost list of parts has no known size.

**Cost.** In a recovered cluster `status` takes one more request, and up to 512 more for each such loss. Runbooks that wait for `healthy` wait as they do for any chunk with no copy.

**What that left.** If just the named chunks come back, `status` says `healthy` although others are missing, until `recover` is run again. A key that is limited to some runs cannot see the hidden chunk.

**Test.** `status_shows_a_file_that_has_lost_a_part_until_it_is_mended_or_gone`, `scripts/repro/interfaces/healthy-with-a-lost-part` and `scripts/repro/interfaces/healthy-with-a-lost-part-of-an-archived-run`.

**How it ended.** Now [no name is freed unasked](../../decisions/doubtful-runs.md). The file's run is doubtful, and `status` is not `healthy` until the disks are back or an operator gives the part up. The hidden chunk is gone.
