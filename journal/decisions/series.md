# Series: frames in chains of packs

A chunk costs the cluster about 170 µs whatever its size, so a million frames a second would take 170 cores. A prototype packed frames above the log:
a block of frames is a chain of chunks, and the first that has a frame decides it. The rule is kept. [The format](../../docs/internals/series.md) differs from the prototype's in four ways.

| The prototype | Its cost | Now |
|---|---|---|
| A link is put only when all earlier ones are known | A frame waits for the last pack's acknowledgement, 300 ms with a frozen leader | Packs are sent ahead. Only acknowledgements wait, and a chain ends at its first gap |
| A reader opens each link in turn | At 1,000 frames a second a chain has 100 links | A pack's size tells its highest slot, so one listing and one index find a frame |
| Blocks are consecutive numbers | Hosts that take turns contend for every link | The description says who has which turn, and each has its own blocks |
| A header before each frame | A frame cannot be found without the whole pack | An index at the end, in runs: 8 bytes for a pack of equal frames |

## Designs that were argued down, not built

- **A directory of the whole chain in each pack.** It also finds a frame in two reads. But a reader would trust the last link about the earlier ones, so a faulty writer could change a frame that was already read.
- **Packs named by their first frame.** Two writers with different batches then take different names, and nothing orders them.
- **The highest slot in the name.** The same: rivals for a link must agree on its name. The size is the only other field of a record that a writer chooses. Its padding is about 500 bytes a pack.
- **An end that refuses later frames.** No put of one chunk can exclude a put of another, so it would hold only without races. That needs a command of the log.
