//! The limits of a writer's sending lanes: the threads that seal and send its fastest transfers.
//!
//! The driver and the simulator run the lanes. The writer's core needs the same numbers, because its
//! rate bound must allow for all that the lanes can hold.

use std::time::Duration;

/// A core sends at most this many large transfers at once.
pub const MAX_LANES: usize = 4;
/// A transfer moves to a lane when one turn brings this much of it, which shows that its pace is
/// above what the event loop can send. Less is not worth waking a thread for. A rate bound releases
/// this much at once only if its margin covers the backlog of every lane.
pub const MIN_HANDED_BYTES: usize = 256 << 10;
/// A lane that holds this much is full. It takes no new transfer, and the core holds back those that
/// it has. So a lane holds at most this and one turn's data.
pub const FULL_BYTES: usize = 1 << 20;
/// How often the event loop refills lanes that are busy. A full lane lasts several times as long.
pub const REFILL_INTERVAL: Duration = Duration::from_micros(250);
/// The longest that a packet waits in a lane while the core goes on. It is the least silence after
/// which a core gives up on a server.
pub const MAX_LAG: Duration = crate::timeouts::MEMBER_SILENCE_MIN;
