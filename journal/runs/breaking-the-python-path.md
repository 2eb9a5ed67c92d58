# Breaking the Python path

A review of [the new writing path](../decisions/python-writing-path.md) by somebody who wrote none of it, on real clusters of eight servers. Each test below failed before its fix.

## Finds

| What happened | Fix | Test |
|---|---|---|
| A program caught Ctrl-C within `with fsspec.open(url, "wb", compression=...)`. A damaged file took the name for ever, with all four codecs. 3e015efd had patched the codecs, and the cases had left the tests with the patch. | The file is decompressed before it is stored. | `test_ctrl_c_within_the_codec_of_a_url_stores_no_damaged_file` |
| A staging or transaction was dropped in silence by a closed generator, `sys.exit(0)` or a task that `asyncio.run` cancelled. | The first raises, and the others warn. | `test_block_endings.py` |
| `fs.put` and `fs.copy` of a Zarr folder stored metadata first, so a copy that failed midway read as zeros. | They keep a staging's order. | the same |
| fsspec's `rsync` swallows each file's error, so a conflict or an outage left a file out in silence, either way. | A driver cannot make it raise, so it warns. | the same |
| Where the kernel grants no lease, as on NFS, a staging stored a file that was still open, without its buffer. The test stands in for NFS. | There it looks at this machine's descriptors. | the same |
| Ctrl-C, or one file's error, waited for up to 31 other files to be stored whole. | They stop at their next piece. | the same |
| A kill or a quota left names that held nothing, yet refused the next attempt's bytes for ever. | `take_over=True` | the same |
| `open_master` gave zeros for a dataset that was kept beyond its block, if it lay in a linked file or was opened by `h5.filename`. | The block closes all that is open in its folder. | `test_hdf5_masters.py` |
| It gave zeros after a forked child had left the block, and so deleted the sources. | Only its own process deletes them. | the same |
| Two masters each passed the check of descriptors, and together ran out. | Every source stays open. | the same |
| `/x/dark/data.h5` gave the pixels of `/x/data.h5`, and another scan's `master.h5` the master's own. | An absolute name that leaves a doubt is refused. | the same |
| A local twin of a linked file led HDF5 to local sources, which were gone. | A twin with links is refused. | the same |
| A master read as zeros through `simplecache::` and `filecache::`. | The cache is refused it. | the same |
| `tier` sealed a run whose frame was still in a slow writer's buffer, once that had put into 64 others. | Each frame holds its run. | `tier-seals-a-run-under-python` |

Twelve files of 40 MB took the process to 780 MB, and 32 could be on their way. Now four large files are. That has no test.

## What held

- Every example of the guide of 3e015efd, word for word as one program, the follower's too. `test_guide.py` runs today's.
- Names with spaces, accents, `*`, `[`, `::`, `?` and `\`. A newline, bytes that are no UTF-8, a reserved name, a dangling link, an open HDF5 file and a memory map each raise.
- Dask's threads and processes in a staging, and its threads in a transaction, where its processes raise. pandas' plain, gzip and zip files, whole and failing midway.
- SIGKILL, SIGTERM and SIGINT at six points of an upload of 800 chunks, and a leader's death during one. Each array was absent or whole, and whole after a retry.
- Quotas, limited and readers' keys, and sealed, evicted and retired runs. A sealed run and a reader's key show only after the work, whose folder is kept.
- `ls`, `find`, `du` and followers show no claim. `runs`, `seal` and `archive` count them, as they count a large file's parts.

A key that is limited to a run named `c` is denied files there whose names are numbers, since their claim lies in the folder above. It raises, and was left.

## What stays, and why

- **A caught error of encoding.** The wrapper of `fsspec.open` passes on nothing of such a string, and the program has seen the error, so the file is just the writes that returned. A test now says so, and so does the rule.
  The driver sees each attempt, since the wrapper asks whether it is closed, but never the outcome. Refusing narrow encodings would break right programs, and still miss UTF-8's surrogates.
- **The guards read the stack.** A cache calls `put` and `get_file` with the same arguments as a user. Knowing its files by their names fails with `same_names`. Only `rsync` and users call `find` with both `withdirs` and `detail`,
  but refusing that would break every mirror that deletes nothing. Each guard asks whether one of fsspec's functions is running, can only raise or warn, and has a test that fails if fsspec renames it.
- **Claims never expire.** Only a clock could end them. A failed writer cannot withdraw its own either, since one with the same bytes shares it, and a full quota refuses the withdrawal.
- **A plain put that races with a block** leaves it in part, with an error. If `put` read the claims, every write would pay lookups, and the race would only be shorter.
- **A writer holds 64 idle runs.** Holding all would keep every scan of a writer that lives for months from its archive, and fill the cluster. A pause in more runs than that needs `client.hold`.
- **Frames that a source never had written** read as its fill value, as they do from a disk.

## The tests that the rewrite changed

| Tests | Verdict |
|---|---|
| The kinds `wb-gzip-url` and `w-gzip-url` of `test_fsspec_endings.py` were removed. | **Lost.** Only `.open()` raises now, and a `with` block still works. They are back for every test that has one, and led to the first find. |
| `test_a_url_that_lacks_a_line_is_not_stored` | Weaker, as judged above. It has a successor for the caught error. |
| Late work that makes a new file system was dropped from `test_late_work_of_a_failed_block_never_joins_or_follows_the_retry`. | Weaker. During a retry it raises, which a new test shows. With no block running it is stored, since only the patches could tell it from new work. The guide now says so. |
| A full disk under a URL's text file, a `close` in a handler, a bare `close` as an exception passes, and writes in a handler | As strict: nothing is stored, and the error is exact. |
| The pools' and queues' tests, and `test_the_program_writes_on_after_a_failed_block` | As strict for late work. New work through the failed `fs` now raises, which they assert. |
| Two tests of the queues' bookkeeping, `recycled-buffer-confuses-a-retried-block` and `older-thread-opens-what-the-retry-removed` | The code is gone, and those threads raise before they store. |
| The tests of writing through caches and of their reads of drafts, and eleven scripts about them | Each use raises first. The successors assert that, and that the cache keeps no bytes. |
| The tests of Zarr outside a block | Stricter: nothing at all is stored. |
| The race with a plain put, the order of `.zattrs`, a monitor's files, a private thread's array and `pickled-file-system-changes-its-cluster` | The same assertions, by the new names or after a new setup. |
