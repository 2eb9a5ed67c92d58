# A series' Zarr store did not grow

**Found** by a review of the Python package. Opening `open_array(...).store` again gave the later frames of a plain run, but not those of a series.

**Cause.** `SeriesArray` kept its first length.

**Fix.** Every kind of array must now say its present length.

**Test.** `test_a_store_that_is_opened_again_has_the_frames_that_came_since`
