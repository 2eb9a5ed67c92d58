//! The threads that decrypt large replies, like the real ones in `crates/net/src/stream/lanes.rs`.
//!
//! A stream is with one lane at a time, so it keeps its order and is no faster than one core.
//! Other streams overtake it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use chunkcast_wire::StreamId;

use crate::network::Incoming;
use crate::process::{Due, Pid};
use crate::world::World;

/// The events of each stream that a lane has. It is working on the first.
pub type StreamLanes = BTreeMap<StreamId, VecDeque<Incoming>>;

impl World {
    /// Gives `incoming` back, unless it must pass through a lane first.
    pub fn offer_to_lane(&mut self, pid: Pid, incoming: Incoming) -> Option<Incoming> {
        let (Incoming::Message(stream, ..) | Incoming::Stream(stream, _)) = incoming else {
            return Some(incoming);
        };
        let work = match &incoming {
            Incoming::Message(_, message, _) => self.processors.bill_of_stream_lane(message),
            _ => None,
        };
        match (self.process_mut(pid)?.stream_lanes.entry(stream), work) {
            (Entry::Vacant(_), None) => return Some(incoming),
            (Entry::Vacant(lane), Some(bill)) => {
                lane.insert([incoming].into());
                self.start_worker(pid, &bill, Some((Default::default(), Due::Decrypted(stream))));
            }
            (Entry::Occupied(mut lane), _) => lane.get_mut().push_back(incoming),
        }
        None
    }

    pub fn finish_decrypting(&mut self, pid: Pid, stream: StreamId) {
        let events = self.process_mut(pid).and_then(|it| it.stream_lanes.remove(&stream));
        let mut events = events.into_iter().flatten();
        if let Some(decrypted) = events.next() {
            self.put_in_inbox(pid, decrypted);
        }
        events.for_each(|later| self.deliver(pid, later));
    }
}
