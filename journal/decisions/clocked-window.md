# One clocked window in place of the rate controller

## The problem

The rate controller paced writers by an estimate, and guessed whether loss was overflow. Nothing bounded what writers had in the switch
when it guessed wrong. On [the matrix](../runs/congestion-matrix.md) it got 76% of what the links allow, and 15% at worst. 128 writers behind one
uplink got 21%, and sent 21 bytes for each byte.

## The decision

Each server keeps one window, moves it by the price of each packet, and clocks every transfer with it. [transfer.md](../../docs/internals/transfer.md#credit) has the
rules, and the matrix has the table before and after. The rate controller and the trait that it stood behind were deleted in 65557e75.

With it went the rules that made up for having only two halves to choose from: three unicasts to idler ports, a stand-in for a half's slow port, and widening.
In their place, any three members of a group have an address, in clusters small enough for that to stay under 1,000 addresses.

## What each change gained

Figures are of seed 1, each against the state just before it. Cases are those of the matrix, and the names in code are tests.

| Change | Case | Before | After |
|---|---|---|---|
| The window with a price for queueing times loss, and trios | 13 flat-out cases | 76% | 93% |
| A price for having waited at all, under loss | 03 | 1.45 bytes a byte | 1.10 |
| | 09 | 95% | 89% |
| That price only for loss beyond the offers' own | 09 | 88% | 96% |
| Loss raises the price of queueing with its square | 10 | 64% | 75% |
| A new writer's floor is doubted | 128 writers | 1.70 bytes a byte, over 10 s | 1.18, over 14 s |
| Slow ports accept a higher price | 256 writers | 80%, 134 violations | 89%, none |
| Ports that set the pace accept a higher price | 03 | waits of 4.0 s | 1.3 s |
| Two members' requests for a piece become one multicast | 128 writers | about 1.3 bytes a byte, waits of 5 to 7 s | 1.19, 3.0 s |
| Silence takes more tries on a lossy path | 30% loss | 7.0 bytes a byte | 2.9 |
| A start that does not wait for the round trip | `dead_frozen_and_crawling…` | waits of 96 to 136 ms | 40 to 57 ms |
| The bucket keeps enough for the longest burst | `link_rates_need_not…` | 199 MB/s | 245 |
| Jitter is not multiplied by loss that offers suffer too | 20% loss, 3 ms of jitter | 3.6 MB/s of 30 | 29.6 |
| | 08, three seeds | 98%, waits of 1.7 s | 96%, 3.2 s |
| That excuse fades with the fourth root of a small window, and not with the window | 20% loss and jitter, 24 writers | 24 MB/s, 8 violations | 27, none |
| | 08 | 3.2 s, 1.24 bytes a byte | 3.7 s, 1.33 |
| | 08 with 128 writers | 83%, waits of 14 s | 73%, 17 s |
| A slow keeper of a small transfer is replaced, and not by a slow spare | a slow leader, nine seeds | 355 frames lost | 88 |

Narrowing a transfer on its way, random pauses and writes that a stalled server holds up were added together with other changes, and not measured alone.

## On real processes

On 32 cores with AVX-512, one run each, `ceiling-writer` gave 7.85 GB/s with the rate controller (7cf10217) and 5.79 with the first window (65557e75). Many ports held
their share at 1.5 times the writer's mean rate, which is less than its bursts. c01bffbf leaves more room on a calm, fast path.

After that, on 32 cores without AVX-512, where the machine bounds both. Medians and ranges of three runs, in GB/s:

| | Rate controller | Window |
|---|---|---|
| `ceiling-writer` | 4.49 (4.13 to 4.51) | 4.32 (4.28 to 4.38) |
| `ceiling-server` | 4.78 (4.67 to 4.80) | 4.60 (4.53 to 4.78) |

Ignoring all queueing gave the writer 4.35, and using only halves 4.43.

## What failed

| Tried | Result |
|---|---|
| The writer paces by its own round trip, and not by the server's share | The same within a point on cases 03, 04 and 10. |
| Fewer writes at once on crowded ports | Case 02 gained nothing, and `collapse` lost 2 to 4%. |
| A gain of 5% | Case 03 fell from 97% to 94%. |
| A lost packet costs 2 | Under storm control the window fell to the throttle's rate, which then passed for a slow port. |
| Loss averaged over 1,024 packets | 128 writers fell to 76%, as the cold start's loss lingered. |
| Taking the control packets' queueing off all queueing | Case 04 sent 2.9 bytes a byte, against 2.0. |

## Wrong guesses

- That delay and loss alone would keep shallow buffers from overflowing. Case 03's buffer is shared by six uplinks, so it overflows at a tenth of the target.
- That a price for waiting was safe. Any error in a writer's floor then looks like a queue that never drains: stamps that led the clock took 96 MB/s to 14 at 1% loss.
  So stamps no longer lead, and delay that never goes away counts only under heavy loss.
- That a writer's quickest packet had met no queue. In a crowd's cold start none has.
- That a share could go stale harmlessly. A spare of a small transfer never spoke, and held its writer to 11 kB/s for 15 s after a fault had ended.

## What is left

- Behind buffers of a dozen packets (cases 04 and 06), the window sends more bytes than the rate controller did, for more goodput. There, overflow and random loss look the same.
- A queue that counts packets loses and delays offers as it does data, so it looks like random loss with jitter. One exponent trades the two off.
- The choice of servers, the hedging and the order of transfers were [replaced later](one-judge.md).
- In several single runs of real processes with pauses, kills and one-way cuts, the longest wait was 0.3 to 0.85 s, two to three times the rate controller's. No frame was lost.
