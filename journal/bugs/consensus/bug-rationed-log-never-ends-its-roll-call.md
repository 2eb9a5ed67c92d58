# A log on its reserve never ended its roll call, and used the reserve up while idle

**How it showed.** Seeded tests in which something else had filled every voter's disk.

- After a power cut, servers' answers to the roll call waited with the claims. So `retire` was refused for as long as the disks stayed full, and an absent ID was `unavailable`.
- With no client at all, the leader went on proposing moves, silences and renewals of the copysets, until the voters stopped.
- Each repeat of a worker's turn or a quota stayed in the leader's queue, which every tick decodes whole. It would have grown to 48 MiB.

**Cause.** The rationing named what retirements need in a log that is open, and covered only commands that pass through the intake.

**Fix.** A roll call's commands are proposed on any part of the reserve. Healing and periodic upkeep pause. A command that its sender repeats is dropped, not kept.

**Test.** `the_roll_call_after_a_power_cut_ends_on_what_is_left` and the next two, in the voter's `tests/reserve.rs`.
