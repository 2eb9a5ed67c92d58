# Putting back files and frames, not chunks

## The problem

`salvage` copied chunks out and put them back under their own names. Users have files and frames. An independent test followed the manual, and lost both:
a pack's name had been filled by `--reopen`, a manifest was stored as a file of 261 bytes, and another was stored without its parts. Each time the manual's next step was to empty the disk.

## The rule

- No manifest or part lies in the output under a name that `put` would take for a file. A large file is joined if the disk has all its parts.
- A file is committed as by any writer, after all its parts. Those come from any of the outputs, or from the cluster. Their digests vouch for them, so their marks do not matter.
- A pack takes its own name if that continues its chain or heals its record. Otherwise its frames go through a writer, which finds a link and reports those that have other bytes by now.
- `--as` renames, for runs that are closed. It also takes the files whose manifests the cluster has kept, if an output has one of their parts.

## Options that were rejected

None of these was built.

| Option | Why not |
|---|---|
| No fillers, or a returning pack replaces its filler | The first link decides a frame, so the old pack would change one that was written again. |
| Every pack goes through a writer | A sealed run takes only the very chunk that it has a record of. And a free name should get its own bytes, so that other disks' copies of it count when they return. |
| Only join the files, and leave the rest to `put` | On a large cluster no disk has all parts of a file, and a series' packs can lie behind gaps. |
| `--prefix` takes only the parts that its manifests name | The manifest may be in the cluster or on another disk, and S3's metadata and pins are named by hashes. So all hidden chunks of that one folder go back. |

## Cost

- A file that is joined takes its room twice in the output.
- A part that only the cluster has is read and written again.
- Under a new name an object loses its S3 metadata, and a series has only the salvaged frames.
