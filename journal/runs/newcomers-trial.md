# A newcomer's trials

## Before 0.2.0

The guides were followed as a user with no privileges, on four cores, with the command of 961c9766 and, for the later steps, of b23b0ad9.
Paths such as `/tape` and `/srv` were moved to that user's home, and deploy.md's addresses lay in one network namespace.

| Tried | Result |
|---|---|
| `cargo run --release -- demo` in a fresh clone of b23b0ad9 | 200 of 200 chunks and no violation, after 8 minutes on busy cores. Run as root, who alone could read the toolchain; the built demo then passed without root too |
| `scripts/test` there, as root | Installed its tools, and passed `dependencies`, `format`, `venv`, `links` and `script-lints`. Stopped after 330 s while it still compiled, so **it ran no test** |
| The examples of all nine guides, with a built wheel and a debug build of the C library | All but two ran. Of C, only the example program was built |
| `configure`, `init`, `doctor`, keys, quotas, `drain`, `scrub`, adding a server | As documented |
| `recover` with three of twelve servers emptied | Named exactly the 61 of 2,200 chunks that only those three had held |
| f7c1d65's Python examples and `beamline.py` | Run. Its quick start and its S3, detector and Rust examples have today's text |
| f7c1d65's 316 options (counted for each command), keys of `status --json`, and the 51 metrics of a calm cluster | None is gone. `seconds_until_full` appears only while disks fill |
| Files, keys and folders of twelve killed servers of f7c1d65, with 2,022 files of 0 to 90 MB | The same bytes, `ls -l` and `follow --json`. A retired run stays retired |

Not tried: systemd's units, the packages of install.md, `cargo install`, `pip install` from source, an archive in S3, `--access-keys`, `--domain`, DIALS, the rolling restart and `workloads/beamlines.toml`.

`end_to_end/upgrade.rs` covers the folders of fcad07b, fcecef5 and f7c1d65. The `upgrade.rs` of `store`, `disk` and `placement` cover fcad07b's formats.

### Mended in 2f4adaf1

- Two Python examples import xarray or Dask, which the guide did not install. With those they run.
- The changelog had no upgrade step for `Error::OverQuota`, `Wait::Archive`, the new fields of three structs, the removal of `Client::warrant` and `CursorTooOld`, or listings of retired runs that now fail.
  The Rust ones were found by comparing public declarations, not by compiling old programs.
- The S3 guide said that all access keys have the same rights, and two guides that only retiring frees space.

### Mended later

- With no majority, `status` could say `Space 0 B free of 0 B`, where it did not know.
- Under `eval`, the note of `dev up` ended in "To use them:" with nothing after it.
- `seal` said "1 chunks".

## Before 0.3.0

The pages of f3466b90 were followed with the command of c3218d3d and a wheel built from this release, on two busy cores.
All ran as `nobody`, except the mount and the power cut, since only root could open that machine's `/dev/fuse`. Paths were moved to that user's home, and servers listened on loopback.

| Tried | Result |
|---|---|
| `demo`, the quick start, and the guides to files, series, groups, Python, Zarr, S3, the mount, the detector and archives | All ran, with the stumbles below |
| `configure --unicast`, `init`, `doctor`, limited keys, quotas, adding a server, `scrub`, `drain`, `upgrade`, `resume` after a power cut | As documented |
| `recover` with three of eight servers emptied, then `salvage`, `--reopen` and `--adopt` | All 61 acknowledged chunks were in the new log. A write that had been refused was withheld |
| 3e015efd's Python examples, `beamline.py`, `simulated_eiger.py`, and its commands for S3, archives and `tier` | Run unchanged |
| 3e015efd's `detector.cpp` and headers, with a debug build of today's library | 100 frames stored and viewed. The headers have only gained `hold` |
| The public declarations of `client`, `files`, `series` and `groups`, beside 3e015efd's | Four removals and the new fields of two structs lacked an upgrade step. No old Rust program was compiled |
| 117 variants of a cluster, server, workload, `tier` and access-key file, as editors and people write them | 85 gave the same result, and 32 were refused with a message. None crashed or was seen to be misread. Of `tier`'s only the start was checked |

Not tried: `cargo install`, `pip install` from source, `c/install`, the packages, systemd's units, real multicast, an archive in S3, DIALS, an upgrade between two builds, and the runbooks for dead or full disks.

### Stumbles

| Where | What happened | Mend |
|---|---|---|
| Renewing a server's key | "Put that file in place of the server's key" was done in the authority's folder. `keys revoke server-3` then revoked the new key too, for ever, and the server was shut out | The page keeps the file's name, and the command refuses such a name. Going by `issued.txt` alone was rejected: whoever revokes a leaked file by its present name would be told that it is revoked, while it still works |
| The same | `status` blamed the MTU for that server | Already mended in 398e005f |
| `recover` | A server that had just been drained and stopped was needed, and its absence left no majority | The runbook and the page on disasters say so |
| Archives | The examples of `archived` named a run that the page had not archived. A new folder in an empty one was refused as a bare mount point. A rule with two places called an earlier archive damaged at the second | The guide |
| The mount | `cannot mount data: Permission denied` meant `/dev/fuse` | The guide names it. The message still does not |
| `quota set` | It says twice that a dead server did not answer | Left |

### The manual beside the longer one

3e015efd's guides were read beside today's. Of its operator's pages and promises, and of the manual just before 4e704ac9 and 42cd10e0, each sentence was read if under 60% of its triples of words were still in the manual.
The old transfer.md, many-machines.md, benchmarks, known issues and list of promises were not compared.
No upgrade step or stored format was missing. About 20 limits and reasons came back, such as a voter's reserve, what a limited admin cannot do, how to withdraw voter certificates, and the bounds of streams.
Timers and tuning constants stay in the code. What was said twice came to about as much as what came back, so **the target of 200 kB is missed**: the rest is facts that stand once.

### A second reading of three changes

| Change | Verdict |
|---|---|
| 7cd61292, the disasters' judge | It excuses more only where a voter of an earlier log has the ID's record, and only for the causes that it excused before. That is the stated limit, so it is as strict |
| 21e2c8d2, withheld packs | Stricter. The old rule asked for two writers of the series, which every scenario has. The new one still takes any two unanswered frames of a block for rivals, although one pack may have held both |
| c1bba5b2, a client's datagram key | What a client shuns only grows, and it takes no key from a revoked server or under a list that lacks a revoked key. One case is weaker, by reading. A thief of two keys learns the secret of the first revocation through the second key. If that revocation is then lost to all but a cut-off server, which also has the second, a client that meets this server takes a key that the thief may know. It needs two stolen keys, a failed command and a cut, and security.md now says to repeat the last command with every server in touch |
| 01ff49ef | [It closes that case](../bugs/security/bug-lost-revocation-shuts-out-a-writer.md#both-earlier-rules-leaked) |
