//! The rules of a node's receiving lanes: the threads that read its sockets when data comes fast.
//!
//! The driver and the simulator both run lanes by these rules. No core sees them.

use std::time::Duration;

use crate::Time;

/// A thread reads this much at once, which stays in its processor's cache.
pub const BATCH_BYTES: usize = 256 << 10;
/// One turn of the event loop reads about this much, which stands for a few hundred microseconds.
const BYTES_PER_TURN: usize = 1 << 20;
/// A lane that has emptied the sockets looks again after a nap, if it had found this much data.
/// With less, the other threads can do without it.
pub const BYTES_WORTH_A_NAP: usize = 512 << 10;
const NAP: Duration = Duration::from_micros(100);
/// What a lane that keeps up has just read is younger than this.
const USUAL_LAG: Duration = Duration::from_micros(400);
/// Reads stop while so many runs or control datagrams wait for the event loop.
pub const QUEUED_ARRIVALS_MAX: usize = 4096;
/// The most datagrams that the event loop handles as one run.
pub const RUN_MAX: usize = u64::BITS as usize;
/// So many runs may wait, within one turn, for others of their transfers to join them.
pub const JOINABLE_RUNS_MAX: usize = 64;
/// One more lane is called each time that the event loop has been behind with data for this long. A
/// shorter burst is cheaper to read alone.
const BEHIND_BEFORE_A_CALL: Duration = Duration::from_micros(500);
/// A lane stands by for each so many bytes a second beyond the event loop's. Both are about half of what a
/// thread can read.
const LANE_BYTES_PER_S: f64 = 1.5e9;
const LOOP_BYTES_PER_S: f64 = 2e9;
/// Passing a byte on to the next keeper takes as long as reading so many more.
const READS_PER_FORWARDING: f64 = 2.0;
/// A node that passes on so many bytes a second keeps one lane for that. The event loop would send a whole turn's
/// data at once, and the next ports would take its wait in front of our link for a queue of their own.
const FORWARDED_BYTES_PER_S: f64 = 0.35e9;
/// Small packets, losses and short bursts can fill the event loop at any rate. So one lane stands by if receiving
/// takes this part of the loop's time, on a machine with under the second part of its cores in use.
const BUSY_LOOP: (f64, f64) = (0.3, 0.6);
/// That part is a mean over this long, since a lane that stood by after every burst would cost more than it saves.
const BUSY_MEMORY: Duration = Duration::from_millis(40);
/// With that lane's help the loop is no longer busy. It tries without the lane after this long.
const HELP_LASTS: Duration = Duration::from_millis(100);
const RATE_PERIOD: Duration = Duration::from_millis(4);
/// A lane takes in 3 to 5 GB/s, so these fill a link of 400 Gb/s.
const MAX_LANES: usize = 16;

/// A machine has a lane for every two of its first six cores, and a larger one for every four cores.
pub fn lanes_for(cores: usize) -> usize {
    (cores / 4).clamp((cores / 2).clamp(1, 3), MAX_LANES)
}

/// How much the event loop reads in a turn. `lag` is the age of the newest datagram that busy lanes have
/// brought it, or [`Duration::MAX`] if they have brought none.
///
/// While lanes keep up, the loop has all its time for what only it can do. Otherwise one batch shows
/// whether they are behind.
pub fn bytes_per_turn(lag: Option<Duration>) -> usize {
    lag.map_or(BYTES_PER_TURN, |lag| if lag < USUAL_LAG { 0 } else { BATCH_BYTES })
}

/// Later lanes nap longer, so that they do not all wake together, and each finds more.
pub fn nap_of(lane: usize) -> Duration {
    (NAP + NAP / 2 * lane as u32).min(4 * NAP)
}

/// When the event loop calls lanes, and how many of them *stand by* although they find little.
///
/// Lanes that had all emptied the sockets would otherwise leave together, and a fast node's queue would
/// grow for milliseconds while they were called back one by one.
#[derive(Default)]
pub struct Roster {
    /// The first so many lanes stay, and are called at once if they have left.
    pub standing: usize,
    /// Since when every turn has left data in the sockets.
    behind_since: Option<Time>,
    /// When the rate was last measured, and the data since.
    period: (Time, usize),
    forwarded_bytes: usize,
    /// The event loop's time for receiving since then, while other cores were idle.
    receive_time: Duration,
    /// The part of its time that receiving takes while it has no such help.
    busy_alone: f64,
    needs_help_until: Time,
}

impl Roster {
    /// How long the event loop may rest while lanes are busy, which do not wake it.
    pub fn longest_rest(&self) -> Duration {
        if self.standing > 1 { 2 * NAP } else { NAP }
    }

    /// Takes the data that the node's threads have passed on. Lanes that stood by only for the reading would be
    /// full at any rate. The event loop would then do their work, grant less, and see lanes leave as the rate fell.
    pub fn on_forwarded(&mut self, bytes: usize) {
        self.forwarded_bytes += bytes;
    }

    /// See [`Core::on_receive_time`](crate::Core::on_receive_time).
    pub fn on_receive_time(&mut self, busy: Duration, host_load: f64) {
        if host_load < BUSY_LOOP.1 {
            self.receive_time += busy;
        }
    }

    /// Takes the data that a turn has handed to the core. Returns whether to call one more lane.
    pub fn on_turn(&mut self, now: Time, data_bytes: usize, has_left_data: bool) -> bool {
        self.period.1 += data_bytes;
        if now - self.period.0 >= RATE_PERIOD {
            let (since, bytes) = std::mem::replace(&mut self.period, (now, 0));
            let rate = |bytes: usize| bytes as f64 / (now - since).as_secs_f64();
            let forwarded = rate(std::mem::take(&mut self.forwarded_bytes));
            let beyond_loop = rate(bytes) + READS_PER_FORWARDING * forwarded - LOOP_BYTES_PER_S;
            let busy = std::mem::take(&mut self.receive_time).div_duration_f64(now - since);
            if now >= self.needs_help_until {
                let weight = (now - since).div_duration_f64(BUSY_MEMORY).min(1.0);
                self.busy_alone += weight * (busy - self.busy_alone);
                if bytes > 0 && self.busy_alone > BUSY_LOOP.0 {
                    self.needs_help_until = now + HELP_LASTS;
                }
            }
            let needs_help = bytes > 0 && now < self.needs_help_until;
            let least = usize::from(needs_help || forwarded >= FORWARDED_BYTES_PER_S);
            let wanted = least.max((beyond_loop / LANE_BYTES_PER_S) as usize);
            self.standing = wanted.max(self.standing.saturating_sub(1)).min(MAX_LANES);
        }
        let since = has_left_data.then(|| self.behind_since.unwrap_or(now));
        let calls = since.is_some_and(|since| now - since >= BEHIND_BEFORE_A_CALL);
        self.behind_since = if calls { Some(now) } else { since };
        calls
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lanes_follow_the_cores() {
        assert_eq!([1, 4, 8, 16, 32, 64, 256].map(lanes_for), [1, 2, 3, 4, 8, 16, 16]);
    }

    #[test]
    fn a_lane_is_called_for_each_spell_in_which_no_turn_has_caught_up() {
        let mut roster = Roster::default();
        let calls = (0..20).filter(|&turn| roster.on_turn(Time(turn * 100_000), 0, turn != 7));
        assert_eq!(Vec::from_iter(calls), [5, 13, 18]);
    }

    #[test]
    fn lanes_stand_by_at_once_for_a_fast_flow_and_leave_one_by_one() {
        let (mut roster, mut now) = (Roster::default(), Time::ZERO);
        let standing = [3, 7, 0, 0, 0, 0].map(|gb_s| {
            now += RATE_PERIOD;
            roster.on_turn(now, gb_s * RATE_PERIOD.as_nanos() as usize, false);
            roster.standing
        });
        assert_eq!(standing, [0, 3, 2, 1, 0, 0]);
    }

    #[test]
    fn a_lane_helps_a_busy_loop_for_a_while_if_there_is_data_and_an_idle_core() {
        let standing = |percent: u32, host_load: f64, bytes: usize| {
            let mut roster = Roster::default();
            roster.on_receive_time(BUSY_MEMORY * percent / 100, host_load);
            [BUSY_MEMORY, HELP_LASTS, 2 * HELP_LASTS].map(|passed| {
                roster.on_turn(Time::ZERO + passed, bytes, false);
                roster.standing
            })
        };
        assert_eq!(standing(50, 0.2, 1 << 20), [1, 1, 0]);
        for (percent, host_load, bytes) in [(20, 0.2, 1 << 20), (50, 0.9, 1 << 20), (50, 0.2, 0)] {
            assert_eq!(standing(percent, host_load, bytes), [0; 3]);
        }
    }

    #[test]
    fn forwarding_calls_for_more_lanes_and_for_the_first_one_sooner() {
        let standing =
            [(0.4, 0.2), (1.0, 0.6), (12.0, 0.0), (12.0, 8.0)].map(|(read, forwarded)| {
                let bytes = |gb_s: f64| (gb_s * RATE_PERIOD.as_nanos() as f64) as usize;
                let mut roster = Roster::default();
                roster.on_forwarded(bytes(forwarded));
                roster.on_turn(Time::ZERO + RATE_PERIOD, bytes(read), false);
                roster.standing
            });
        assert_eq!(standing, [0, 1, 6, MAX_LANES]);
    }
}
