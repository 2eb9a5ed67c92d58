# fsspec's `rsync` deleted the mirror of a retired run

Found by an independent test of the clients and connectors.

**How it showed.** With `delete_missing`, it deleted the last copy of an inner run that was retired.

**Cause.** A wider listing leaves retired runs out.

**Fix.** `find` raises `Retired` for the source of an `rsync` that deletes. Raising for all who ask for folders and details also stopped uploads, as an independent attempt to break it found. Raising in every listing would end `glob` in a beamline for good once one scan is retired.

**Cost and limits.** Such a folder must be mirrored run by run. A program's own mirror is not recognised.

**Test.** `test_a_mirror_keeps_a_retired_run`, `scripts/repro/python/fsspec-rsync-cannot-upload-beside-a-retired-run`
