# A folder's marker made all the runs in it doubtful

**Found by** an independent test of recovery.

**How it showed.** With `--run-depth 2`, the empty chunk `mx/` stopped the writes to every new run under `mx/`.

**Cause.** An ID that ends with a slash passed for an order on the run of that name.

**Fix.** IDs and orders are passed as scopes.

**Test.** `a_folders_marker_casts_no_doubt_on_the_runs_in_it`.
