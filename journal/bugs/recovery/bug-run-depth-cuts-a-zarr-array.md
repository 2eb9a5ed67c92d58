# Too large a `--run-depth` made a lost folder of a Zarr array `not-found`

**Found by** a review of the doubtful runs.

**How it showed.** The folder looked like a new run, and Zarr read its chunks as the fill value.

**Cause.** Each folder at that depth was a root of its own.

**Fix.** From version 2 on, a folder that has Zarr's metadata is doubtful with all that it holds.

**Test.** `no_depth_makes_a_lost_folder_of_a_zarr_array_look_new`.
