# An outage gives a stored master zeros, or another frame

## How it showed

Found by three independent tests, of public reports, of outside specifications and of the fixes. With the servers paused for longer than `--timeout`, a virtual dataset's next source read as zeros. A read of a plain dataset that failed and was tried again gave the frame before.

## Cause

The mount gave `EIO`. HDF5 takes any failure to open a source for an absent one, and its sieve buffer keeps its new address when a read fails.

## Fix

Lookups, opens and the reads of stored files wait until the cluster answers, or a signal ends them. [The decision](../../decisions/mount-names-and-waits.md) has the reasons and the costs.

## Test

`test_a_masters_sources_wait_out_an_outage_and_harmless_signals`, `test_a_masters_sources_wait_for_their_archive` and `test_a_stored_files_read_waits_too_since_it_may_be_of_a_sources_header` in `python/tests/test_mount_outages.py`.
