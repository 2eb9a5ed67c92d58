# The mount's names and waits

**The problem.** The mount's first rule was "when in doubt, give `EIO`". Independent tests with real programs showed that those swallow errors: [mirrors deleted last copies](../bugs/mount/bug-mirror-deletes-a-retired-run.md), and [HDF5 gave zeros](../bugs/mount/bug-outage-gives-a-master-zeros.md).
The same rule [shut every folder](../bugs/mount/bug-needs-a-no-to-show-a-folder.md) in a minority. So we asked of each answer what rsync, rclone, HDF5 and Zarr make of it.

## Names

`crates/mount/src/names.rs` decides, with no I/O, and its test is a table of each state of a run against a majority, a minority and doubt.

- **A folder wins its name, and any sign of it is enough:** a chunk, an archive, a retired run, the key's own prefixes, or a file found beneath it. A folder that the kernel knows is never asked about again.
  So files must notice a retirement by themselves. Their names hold until their run's last check is a second old.
- **The sign is a listing of one record.** `RunState` was the first idea, since it has the counts. But a seal that is not firm holds it back for every run around, and it knows nothing within an evicted run.
- **A retired run keeps its names, and they pass `stat`.** That goes for `RUN.h5` too: rsync drops a name whose `stat` fails if its filter would exclude either a file or a folder of that name. Its size is 1, since a copier need not open an empty file.

| Beside an evicted run whose archive is absent, a listing could | Against |
|---|---|
| Fail | One old scan shuts its parent |
| Leave out `RUN.h5` | A mirror deletes it |
| List it, and wait at `open` | `rsync` of the parent hangs on a name that may never have been |
| **List it, and fail at `open`** | A name that may never have been. A lookup that no listing has preceded still waits, for HDF5's sake |

## Waits

Lookups and opens wait out every transient error. So do the reads of stored files: HDF5 also swallows a failure to read a source's header, and no offset tells such a read from another.
The frames of `RUN.h5` keep their deadline, since HDF5 reports those. So do listings.

**A lookup cannot simply wait.** The kernel puts the other callers of that name to sleep where no signal reaches them. So after 2 s it answers with an undecided folder, whose attributes are stale at once.
A path can go on through that, which is what serves a new mount in a minority. `stat`, `open` and `access` of it reach the mount for each caller, and wait there. If it turns out to be a file they say `ESTALE`, and the kernel walks the path again.
It does so only once, so a name that was decided in the last minute waits in its lookup instead.

**`EINTR` is an error like any other to HDF5,** so a child's end or Ctrl-Z would have given zeros. FUSE cannot ask for a restart. The mount reads the caller's pending signals in `/proc`, and heeds those that ask it to give up.
NFS heeds only fatal ones, which would leave Ctrl-C useless in Python. The kernel reports one signal for each request, so the mount polls from then on.

**Reads are synchronous now.** The kernel's read-ahead ran in the background, where no signal reaches. The mount fetches ahead by itself, so that costs little.

## Stopping

| To keep `ENOENT` from a running job | Against |
|---|---|
| **Take away the bare folder's permissions** | Root ignores them |
| Never unmount at a signal | Every Ctrl-C leaves a broken folder |
| **Stay if Zarr has read the mount** | It goes by the names of Zarr's files |
| Looping symbolic links in the bare folder | A mirror would copy them over its folders |
| Hand `/dev/fuse` to the next process | Not built. Alone it would cover a crash, but it needs a process that outlives the mount, and calls would hang if no successor came. A simpler form is untried: that process only holds the calls, and says `ESTALE` once the next mount is in place |

No error stops HDF5, so a signal waits until no stored HDF5 file is open.

## Costs

Five servers on tmpfs and three cores of a busy machine, in three alternating runs. The old build is optimised, and the new one has `opt-level = 1`, so the figures for it are upper bounds.

| Seconds | Before | After |
|---|---|---|
| `cat` of a file of 600 MiB | 0.84 to 0.95 | 0.92 to 0.96 |
| 3,000 files of 16 kB by path, with no listing | 2.4 to 3.1 | 3.1 to 3.4 |
| `tar` of the same, cached | 0.24 to 0.28 | 0.22 to 0.29 |

- A file's lookup asks the voters two questions at once, where it asked one. A name that is absent takes three.
- A program that reads a chunk with no holder left waits until it gets a signal. So does one that asks for an unknown name in a doubtful run.
- A folder's time follows commits at any depth, so `tar` of a visit with a running scan says that its folders have changed.
- A file whose name a folder has changes its path, and a retired plain run has a stray `RUN.h5` and `RUN.nxs`.
