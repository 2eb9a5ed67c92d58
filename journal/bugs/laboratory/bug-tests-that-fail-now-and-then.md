# Some tests and judges fail now and then with no fault of the product (partly open)

## How it showed

Found by an independent audit of the tests.

- Some simulated tests pass by their seeds, and can fail after any change of timing: `three_sound_voters_lose_few_frames_…`, `loss_and_reordering_do_not_pass_…`, `writes_go_on_beside_a_full_rack_…` and `every_write_ends_after_any_mix_of_faults`.
- The outside check's `strangers` [reported a stall](../../runs/outside-check-runs.md) when a slow writer's one write was rightly told `retired`.
- `bench` [missed a server that died](../../runs/edited-fault-tests.md) between the end of the load and `settle`, and `promise_judge.py` reported a false breach for two unconfirmed answers after `recover`.
- `a_server_that_ends_unasked_fails_the_run` once found no server to kill.

## Cause

The limits of the first lie close to their results, and the judges lacked those cases. The cause of the last was only inferred.

## Fix

The three judges have those cases since commit 6c02d475: a write that is rightly told `retired`, a late crash, and an unconfirmed answer's generation 0.

Still open: the tests that pass by their seeds, and the one that found no server to kill. No fix has been tried for those.

## Test

None.
