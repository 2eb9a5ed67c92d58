# The outside check took `busy` on two full cores for a breach

## How it showed

With all of `scripts/test` on 2 cores, at bdf74079, the outside check's slice (`crashes one-old-voter`, seed 1) broke B8 *busy-has-cause* in 58 of 24,932 cases, and no other rule.

## Cause

The judge knew of overload only where a scenario declares it. Its loads are made for 8 cores, and overload 2.

The slice ran once more on 2 cores, at 4b736d4b, with a release program and a debug package as in CI. It broke that rule alone, for 11 puts of frames.
During each of them the cores were idle for 0 to 0.2% of the time. Tests of low priority could use the same cores, but the slice's own processes took 98 to 99% of them at those times, about two thirds of that in the servers and the relay.
So `busy` was the answer that B11 asks for. On 2 cores f7c1d65 breaks the rule too, though [less often](../../runs/outside-check-runs.md#after-the-senders-one-judge-on-4b736d4b).

## Fix

A record now has each core's idle time, ten times a second. A put may say `busy` if the check had fewer than 8 cores and they were idle for under 1% of that call. The report counts those puts.
The limit is not 0 because the kernel counts in ticks of 10 ms.

Nothing else changes: not on 8 cores or more, not for reads, not for `no-space`, and not for a record without idle times. D7 still demands that each writer gets a write through every 4 s.

## Cost

On few and full cores, the rule cannot tell a fair `busy` from a needless one, or from one that a spinning server causes. A limit on processor time that leaves the cores idle, such as a container's quota, is not seen, and still breaks the rule.

## Test

That record now has no breach. `--spoil` has three more lies, which the rule must still catch: `busy` on eight full cores, `busy` on two that are idle for 2%, and `no-space` on two full ones.
