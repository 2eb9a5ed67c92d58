# A series' Zarr store does not grow

**Found** by a review of the Python package. Opening `open_array(...).store` again gives the later frames of a plain run, but not those of a series.

**Cause.** `SeriesArray` keeps its first length. No document promises more, and `open_array` gives the later frames.

**Attempt.** Letting the store grow was undone. An independent test showed that the last Zarr chunk of an array that is already open then takes in later frames, and raises `MissingFrames` if one of those is late.

**A plain run's store** had that flaw too. Fixing its length was tried, and broke programs that open the store again to see more. It now grows only as far as leaves the last chunk of every open array whole.

**Test.** `scripts/repro/python/series-store-fails-an-older-array-after-growth` shows that an open array of a series stays readable, and `test_an_open_array_of_a_run_is_not_failed_by_a_later_gap` that one of a plain run does.
