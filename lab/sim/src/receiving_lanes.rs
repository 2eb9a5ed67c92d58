//! The threads that help an event loop to read data, by the rules of the real ones in
//! `crates/net/src/datagram/receiving_lanes.rs`.
//!
//! Lanes share a backlog with the turn that finds it. While data keeps coming fast they *stay*, and read
//! also while the loop naps or does other work.

use std::time::Duration;

use chunkcast_wire::Time;

use crate::inbox::DATAGRAM_BYTES_PER_TURN;

/// There is a lane for every two cores, up to this many.
const LANES_MAX: usize = 3;
const BEHIND_BEFORE_A_CALL: Duration = Duration::from_micros(500);
/// A lane stays while it reads this much between two naps.
const BYTES_WORTH_A_NAP: f64 = 512.0 * 1024.0;
const NAP_SECONDS: f64 = 100e-6;
/// The part of receiving that lanes cannot take from the event loop.
const SERIAL_SHARE: f64 = 0.2;

#[derive(Default)]
pub struct ReceivingLanes {
    most: usize,
    pub staying: usize,
    behind_since: Option<Time>,
    last_turn_at: Time,
    /// What a lane spends on each byte, going by the last turn that had any.
    seconds_per_byte: f64,
}

/// What the staying lanes have read since the last turn, and how many others read during this one.
pub struct Help {
    pub read_bytes: usize,
    pub lanes: usize,
}

/// Parts of one turn's receiving.
pub struct Shares {
    pub of_loop: f64,
    pub of_lane: f64,
    pub lanes: usize,
}

impl ReceivingLanes {
    pub fn new(cores: usize) -> ReceivingLanes {
        ReceivingLanes { most: (cores / 2).clamp(1, LANES_MAX), ..ReceivingLanes::default() }
    }

    /// A turn begins, with so many bytes of data `waiting`.
    pub fn help(&mut self, now: Time, waiting: usize, idle_cores: usize) -> Help {
        let seconds = (now - std::mem::replace(&mut self.last_turn_at, now)).as_secs_f64();
        let naps = seconds / (NAP_SECONDS + BYTES_WORTH_A_NAP * self.seconds_per_byte);
        let well_fed = (waiting as f64 / (naps * BYTES_WORTH_A_NAP)) as usize;
        let is_called = self.behind_since.take_if(|since| now - *since >= BEHIND_BEFORE_A_CALL);
        let most = self.most.min(idle_cores);
        self.staying = (self.staying + usize::from(is_called.is_some())).min(well_fed).min(most);
        let read_bytes =
            waiting.min((self.staying as f64 * seconds / self.seconds_per_byte) as usize);
        let turns_behind = (waiting - read_bytes) / DATAGRAM_BYTES_PER_TURN;
        self.behind_since = (turns_behind > 0).then(|| self.behind_since.unwrap_or(now));
        Help { read_bytes, lanes: turns_behind.min(most - self.staying) }
    }

    /// The turn has taken `bytes` of data, and its receiving costs `time` in all.
    pub fn share_out(&mut self, help: Help, bytes: usize, time: Duration) -> Shares {
        let parallel = 1.0 - SERIAL_SHARE;
        if bytes > 0 {
            self.seconds_per_byte = parallel * time.as_secs_f64() / bytes as f64;
        }
        let unread = 1.0 - help.read_bytes.min(bytes) as f64 / bytes.max(1) as f64;
        let (own, lanes) = (parallel * unread / (1 + help.lanes) as f64, self.staying + help.lanes);
        let of_lane = if self.staying == 0 { own } else { (parallel - own) / lanes as f64 };
        Shares { of_loop: SERIAL_SHARE + own, of_lane, lanes }
    }
}
