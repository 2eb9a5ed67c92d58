# Ports starved behind an uplink, and writers herded after stalls

The first full run of the tests after [one cost and one judge](../../decisions/one-judge.md) failed, and each change of timing then failed other seeds. Four causes lay beneath. All figures are simulated.

| How it showed | Cause | Fix | Before | After |
|---|---|---|---|---|
| `overflow_that_shows_no_delay…`: bytes that `fanout` repaired | Delay up to twice the control packets' was excused as jitter. Under overflow, theirs is the queue itself. | Under heavy loss, less is excused. | 15 to 16% | under 15%; 12% at a factor of 1.75 |
| `flat_out_sends_each_byte_once`, with stalls: the worst of eight seeds | Stalls marked four of six sound ports as overrun, so all writers chose the other two. | The mark counts only while the port's capacity is low too. | 2,116 MB/s | 2,764 with "low" at 1 times what the others carry, and 2,461 at 1.5. It is 1.25 |
| `random_loss_does_not_cut_the_rate`, with stalls: the worst of eight seeds | Stalls and loss close a sound port's window for a while; that is not mended. Writers at their bound then spent up to 5% of it on stand-ins. | Such a writer waits twice as long for a straggler. Its longest waits rose from 1.8 to 1.9 s. | 213 MB/s | 224 |
| `no_writer_starves_behind_full_uplinks`: writes over 3 s, the mean of five other seeds | All windows were under the floor of the levelling, so nothing pulled them together. Two ports granted a sixth of the others' pace for seconds. | Under heavy loss, a port accepts a higher price as its writers' pauses grow. | 39 | 8 |

The last costs bytes: that crowd's writers sent 1.28 for each, where they had sent 1.23.

**What failed.** Excusing less at any loss failed `random_loss_does_not_cut_the_rate` and `a_burst_at_204_receivers…`, each on one seed of eight. A factor of 1.75 under heavy loss left
`fanout_fills_uplinks…` at 478 MB/s, where it asks for 480. So 1.85 was chosen between two tests' limits, and that test's seeds still range from 478 to 484.
With "low" at 1, a port at half speed cost over a tenth of the goodput on two seeds of eight. Raising the price at any loss made six-wide writers repair 5.7% behind a full uplink, where 5% is allowed; they now repair 4.4 to 5.0%.
These tests thus have little margin, and the constants were chosen with them in view. [A review on other seeds](../../decisions/levelling-ports.md) replaced three of them.
