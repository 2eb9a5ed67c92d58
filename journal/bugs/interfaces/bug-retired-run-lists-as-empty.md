# A retired run listed as empty, so `rclone sync` deleted the archive's copy

## How it showed

Store a run, sync it to a folder through S3, retire it, and sync again. rclone exited 0 and deleted every file of the mirror, which was the last copy.
`ls` printed nothing and exited 0, and `follow` waited for ever.

## Cause

A voter looked for a retirement only when it was asked about one ID. A listing read the records, and a retired run has none.

## Fix

The voter answers `List`, `Runs` and `Follow` with `Retired` if the prefix lies in a retired run. It does so for each page, so a retirement in the middle shows too.
`run1` without its slash counts as well, unless other chunks such as `run10/0` match.

That leaves a wider prefix, such as `beam/` once `beam/run1` is retired. A sync of it would still delete `run1` from the mirror.

| Option for S3 | Weakness |
|---|---|
| Leave the run out | The same loss |
| Keep the retired keys in listings, as stores with a cold tier do | The records would stay for ever |
| Fail every listing that has a retired run under it | Nobody could browse a bucket after its first retirement |
| **Show the run as a folder or bucket, and fail on entering it. With no delimiter, fail on reaching it** | A flat listing of such a bucket never ends well, and retired runs count toward the 10,000 buckets of one page |

The gateway asks for the retired runs after it has the page of records. Retirements are never undone, so the second answer names every run that the first lacks.

Nothing deletes on the word of `ls`, `get -r` or Python's `list`, so those give what is stored. The commands add a note that names a retired run, `get -r` and `ls --missing`
exit with `retired` if nothing else is there, and Python warns in that case.

A successor log that is still shut used to tell a follower that it had seen everything. It now answers `unavailable`, as it does to a listing.

## What stays open

rclone 1.73.3 with `--delete-before` or `--delete-during` deletes the mirror all the same. It compares a folder's two listings before it looks at the error, so a failed listing counts as an empty one.
It emptied a mirror's top folder with no server at all, at a closed port. 1.60.1 kept it, and so does 1.73.3 by default.

| Option | Weakness |
|---|---|
| Fail the listing of the folder around the run, for such versions | rclone then deletes that folder's own files, and every plain sync of it copies nothing. A sync of the run itself still loses it |
| Never answer | Every sync hangs, and deletes when the gateway restarts |

Neither was built. The test runs both versions, and expects this failure.

## Cost

One more request to a voter for each page of an S3 listing, and one for each `ls`.

## Test

`python/tests/test_retired_runs.py`, which also runs rclone by folders, with `--fast-list` and with `--delete-before`.
