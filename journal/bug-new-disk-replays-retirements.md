# Open: a new disk replays every retirement before its server frees anything

## How it showed

A server's old disk has carried out 1,000 retirements. Beside a new disk, the server looks at all 1,000 again before it frees a run that has just been retired. With no new disk it looks at none. The run is freed in the end. The delay was not timed on real disks.

## Cause

A server has one place in the log's retirements, that of the disk furthest behind (`Standings::new`). It takes them in order, with a look at the index for each and an fsync for each 48.

## Fix

None was tried. The new disk needs the old retirements only for its archive, so it could fetch them apart.

## Test

`a_new_disk_does_not_keep_the_others_from_freeing_a_run` in `crates/server/src/core/tests.rs` is expected to fail.
