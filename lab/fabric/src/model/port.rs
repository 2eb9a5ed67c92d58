//! Output queues, and the buffer that a switch's queues share.
//!
//! A queue holds no packets. It knows when it will be empty, so a packet's departure is worked
//! out when it joins, and costs no further event.

use chunkcast_wire::Time;

/// Which of a port's two queues a packet takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Leaves before any waiting bulk.
    Urgent = 0,
    Bulk = 1,
}

/// A link's speed, as the time that a byte takes. Zero is unlimited.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct Pace {
    ns_per_byte: f64,
}

impl Pace {
    pub fn of_mbit(mbit: f64) -> Pace {
        Pace { ns_per_byte: if mbit > 0.0 { 8000.0 / mbit } else { 0.0 } }
    }

    pub fn slower(self, other: Pace) -> Pace {
        if self > other { self } else { other }
    }

    pub fn ns_for(self, bytes: u64) -> u64 {
        (bytes as f64 * self.ns_per_byte).ceil() as u64
    }

    pub fn bytes_in(self, ns: u64) -> u64 {
        if self.ns_per_byte > 0.0 { (ns as f64 / self.ns_per_byte) as u64 } else { u64::MAX }
    }
}

/// What a change of pace does to the departures of all that a port holds.
#[derive(Clone, Copy)]
pub struct Stretch {
    from: Time,
    ratio: f64,
}

impl Stretch {
    /// For something that happens `after_ns` after a departure. It keeps the order of times.
    pub fn apply(self, at: Time, after_ns: u64) -> Time {
        let wait_ns = at.0.saturating_sub(self.from.0 + after_ns);
        Time(at.0 - wait_ns + (wait_ns as f64 * self.ratio) as u64)
    }
}

/// Drains evenly until `empty_at`.
#[derive(Clone, Copy, Default)]
struct Queue {
    empty_at: Time,
    bytes_per_ns: f64,
}

impl Queue {
    fn backlog(&self, now: Time) -> u64 {
        (self.empty_at.0.saturating_sub(now.0) as f64 * self.bytes_per_ns) as u64
    }

    fn extend(&mut self, now: Time, bytes: u64, empty_at: Time) {
        if empty_at > now {
            self.bytes_per_ns = (self.backlog(now) + bytes) as f64 / (empty_at.0 - now.0) as f64;
        }
        self.empty_at = empty_at;
    }
}

#[derive(Clone, Default)]
pub struct Port {
    pub pace: Pace,
    queues: [Queue; 2],
    /// When each queued packet leaves. It is kept only where a bound counts packets.
    departures: Vec<Time>,
}

impl Port {
    pub fn new(pace: Pace) -> Port {
        Port { pace, ..Port::default() }
    }

    /// What is queued leaves at the new pace too. The caller moves the departures that it was given.
    pub fn set_pace(&mut self, now: Time, pace: Pace) -> Option<Stretch> {
        let old = std::mem::replace(&mut self.pace, pace);
        if old == pace || old == Pace::default() {
            return None;
        }
        let stretch = Stretch { from: now, ratio: pace.ns_per_byte / old.ns_per_byte };
        for queue in &mut self.queues {
            let (bytes, empty_at) = (queue.backlog(now), stretch.apply(queue.empty_at, 0));
            *queue = Queue::default();
            queue.extend(now, bytes, empty_at);
        }
        Some(stretch)
    }

    pub fn backlog(&self, now: Time, class: Class) -> u64 {
        self.queues[class as usize].backlog(now)
    }

    pub fn count_packets(&mut self, packets: usize, leave_at: Time) {
        self.departures.extend(std::iter::repeat_n(leave_at, packets));
    }

    /// How many of the packets that were counted have not left.
    pub fn packets_queued(&mut self, now: Time) -> usize {
        self.departures.retain(|&at| at > now);
        self.departures.len()
    }

    /// Whether a packet would pass without ever being stored.
    fn is_transparent(&self, now: Time) -> bool {
        self.pace == Pace::default() && self.queues.iter().all(|queue| queue.empty_at <= now)
    }

    /// Queues `bytes`, and returns when the last of them has left.
    pub fn transmit(&mut self, now: Time, class: Class, bytes: u64, mtu: u64) -> Time {
        let span = self.pace.ns_for(bytes);
        let [urgent, bulk] = &mut self.queues;
        if class == Class::Bulk {
            let done = Time(now.max(urgent.empty_at).max(bulk.empty_at).0 + span);
            bulk.extend(now, bytes, done);
            return done;
        }
        let bulk_left = bulk.empty_at.0.saturating_sub(now.0);
        // Priority does not interrupt the bulk packet that is on the wire.
        let on_wire = bulk_left.checked_rem(self.pace.ns_for(mtu)).unwrap_or(0);
        let start = if urgent.empty_at > now { urgent.empty_at.0 } else { now.0 + on_wire };
        urgent.extend(now, bytes, Time(start + span));
        if bulk_left > 0 {
            // Waiting bulk keeps its departure times, so the bulk that follows pays for this.
            bulk.extend(now, 0, Time(bulk.empty_at.0 + span));
        }
        urgent.empty_at
    }
}

/// Ports that share a buffer by dynamic thresholds: no queue may outgrow what is still free.
/// So one congested port gets half the buffer, two get a third each, and a quiet one finds room.
pub struct Switch {
    pub ports: Vec<Port>,
    buffer_bytes: u64,
    /// Never less than the bytes stored. Adding up every port is left until it could matter.
    stored_at_most: u64,
}

impl Switch {
    pub fn new(buffer_bytes: u64) -> Switch {
        Switch { ports: Vec::new(), buffer_bytes, stored_at_most: 0 }
    }

    pub fn add_port(&mut self, pace: Pace) -> usize {
        self.ports.push(Port::new(pace));
        self.ports.len() - 1
    }

    /// How many of `wanted` bytes a queue may take now.
    pub fn room(&mut self, now: Time, port: usize, class: Class, wanted: u64) -> u64 {
        if self.ports[port].is_transparent(now) {
            return wanted;
        }
        let queued = self.ports[port].backlog(now, class);
        // Each byte admitted both lengthens the queue and shrinks what is free.
        let room = |stored: u64| self.buffer_bytes.saturating_sub(stored + queued) / 2;
        if room(self.stored_at_most) < wanted {
            let queues = self.ports.iter().flat_map(|port| &port.queues);
            self.stored_at_most = queues.map(|queue| queue.backlog(now)).sum();
        }
        room(self.stored_at_most).min(wanted)
    }

    pub fn transmit(&mut self, now: Time, port: usize, class: Class, bytes: u64, mtu: u64) -> Time {
        self.stored_at_most += bytes;
        self.ports[port].transmit(now, class, bytes, mtu)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTE_A_NS: f64 = 8000.0;

    #[test]
    fn urgent_waits_only_for_the_packet_on_the_wire_and_still_costs_capacity() {
        let mut port = Port::new(Pace::of_mbit(BYTE_A_NS));
        assert_eq!(port.transmit(Time(0), Class::Bulk, 10_000, 1000), Time(10_000));
        assert_eq!(port.transmit(Time(300), Class::Urgent, 100, 1000), Time(1100));
        assert_eq!(port.transmit(Time(300), Class::Bulk, 1000, 1000), Time(11_100));
    }

    #[test]
    fn a_faster_pace_does_not_inflate_what_is_queued() {
        let mut port = Port::new(Pace::of_mbit(BYTE_A_NS));
        port.transmit(Time(0), Class::Bulk, 10_000, 1000);
        port.set_pace(Time(4000), Pace::of_mbit(BYTE_A_NS * 100.0));
        assert_eq!(port.backlog(Time(4000), Class::Bulk), 6000);
    }

    #[test]
    fn a_congested_port_takes_half_of_what_is_free() {
        let mut switch = Switch::new(100_000);
        let mut fill = || {
            let port = switch.add_port(Pace::of_mbit(BYTE_A_NS));
            let room = switch.room(Time(0), port, Class::Bulk, u64::MAX);
            switch.transmit(Time(0), port, Class::Bulk, room, 1000);
            room
        };
        assert_eq!([fill(), fill()], [50_000, 25_000]);
        assert_eq!(switch.room(Time(0), 0, Class::Bulk, 1000), 0);
        assert_eq!(switch.room(Time(0), 0, Class::Urgent, 1000), 1000);
        assert_eq!(switch.room(Time(50_000), 0, Class::Bulk, u64::MAX), 50_000);
    }
}
