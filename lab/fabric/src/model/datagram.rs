//! A datagram's way: its host's send queue, up to three switches, and a last link that may fail it.

use std::ops::Range;
use std::sync::Arc;

use chunkcast_wire::Time;
use chunkcast_wire::frame::Kind;
use chunkcast_wire::relay::Place;
use rand::Rng;

use super::port::Pace;
use super::run::{Arrival, Delivery, Flight, Run};
use super::topology::{HostIndex, Listener, SPINE, SwitchIndex};
use super::{Event, Fabric, TOGETHER_NS};
use crate::{Fault, FaultId};

/// What a host queues, in each class, before it drops what it is given.
const SEND_QUEUE_BYTES: u64 = 16 << 20;
/// A reordered packet is late by as long as three others take, and by up to this much more.
const REORDER_NS: u64 = 500_000;

/// Packets of a run, arriving at a switch.
pub(super) struct Hop<P> {
    flight: Arc<Flight<P>>,
    packets: Range<u32>,
    pub switch: SwitchIndex,
    marked: bool,
}

impl<P> Hop<P> {
    pub fn source(&self) -> HostIndex {
        self.flight.source
    }
}

/// Where a switch's port leads.
#[derive(Clone, Copy)]
enum Next {
    Switch(SwitchIndex),
    Host(Listener),
}

#[derive(Clone, Copy)]
enum Cause {
    Overflow,
    Chance,
    Fault(FaultId),
}

/// Cuts `packets` into the parts that travel together at this pace.
fn parts(run: &Run, packets: Range<u32>, pace: Pace) -> impl Iterator<Item = Range<u32>> + use<> {
    let together = pace.bytes_in(TOGETHER_NS) / u64::from(run.packet_bytes);
    let (together, end) = (together.clamp(1, u32::MAX.into()) as u32, packets.end);
    let part = move |start: u32| start..start.saturating_add(together).min(end);
    packets.step_by(together as usize).map(part)
}

impl<P, S> Fabric<P, S> {
    /// Sends from a node that is plugged in, or else does nothing. A multicast skips its sender.
    pub fn send(&mut self, now: Time, run: Run, payload: P) {
        self.send_late(now, now, run, payload);
    }

    /// As [`Fabric::send`], for a run that left its node at `sent_at` and was held up outside the
    /// model. It is counted at that time, so that the holdup does not look like a burst.
    pub fn send_late(&mut self, now: Time, sent_at: Time, run: Run, payload: P) {
        self.advance(now);
        let Some(source) = self.topology.host_at(run.from) else { return };
        if run.bytes == 0 || run.packet_bytes == 0 {
            return;
        }
        self.count_sent(sent_at, source, &run);
        if run.packet_bytes.min(run.bytes) > self.config.mtu {
            return self.meter.count(now, |tally| tally.oversize_drops += u64::from(run.packets()));
        }
        let is_delivered = self.config.multicast || !run.to.ip().is_multicast();
        let listeners = self.topology.route(run.to).filter(|_| is_delivered).unwrap_or_default();
        let flight = Arc::new(Flight { run, source, listeners, payload });
        let host = &mut self.topology.hosts[source];
        let room = SEND_QUEUE_BYTES.saturating_sub(host.nic.backlog(self.now, run.class()));
        let (queued, dropped) = run.split(0..run.packets(), room);
        for packets in parts(&run, queued, host.nic.pace) {
            let bytes = run.bytes_of(&packets);
            let at = host.nic.transmit(self.now, run.class(), bytes, self.config.mtu.into());
            let hop = Hop { flight: flight.clone(), packets, switch: host.switch, marked: false };
            self.agenda.schedule(at, Event::AtSwitch(hop));
        }
        self.count_lost(&run, dropped, Cause::Overflow);
    }

    /// Copies as late as possible: once to each port behind which anybody listens.
    pub(super) fn forward(&mut self, hop: Hop<P>) {
        let flight = &hop.flight;
        let first_switch = self.topology.hosts[flight.source].switch;
        let mut listeners_elsewhere = false;
        for neighbours in flight.listeners.chunk_by(|a, b| a.switch == b.switch) {
            let switch = neighbours[0].switch;
            if switch == hop.switch {
                neighbours.iter().for_each(|&listener| self.forward_to_host(&hop, listener));
            } else if hop.switch == SPINE && switch != first_switch {
                let port = self.topology.port_down(switch, flight.run.flow());
                self.enqueue(&hop, port, Next::Switch(switch));
            } else {
                listeners_elsewhere = true;
            }
        }
        if listeners_elsewhere && hop.switch == first_switch {
            let port = self.topology.port_up(hop.switch, flight.run.flow());
            self.enqueue(&hop, port, Next::Switch(SPINE));
        }
    }

    fn forward_to_host(&mut self, hop: &Hop<P>, listener: Listener) {
        let run = &hop.flight.run;
        if listener.addr == run.from && run.to != run.from {
            return;
        }
        // What a cut stops takes nothing from the link beyond it. A burst strikes only at that
        // link's end: striking here too would lengthen it by the time spent in between.
        let is_cut = |fault: &Fault| matches!(fault, Fault::Partition { .. });
        match self.blocker_among(hop.flight.source, listener.host, is_cut) {
            Some(fault) => self.count_lost(run, hop.packets.clone(), Cause::Fault(fault)),
            None => {
                self.enqueue(hop, self.topology.hosts[listener.host].port, Next::Host(listener))
            }
        }
    }

    fn enqueue(&mut self, hop: &Hop<P>, port: usize, next: Next) {
        let (run, mtu) = (&hop.flight.run, self.config.mtu.into());
        let class = self.queue_for(run.class());
        let switch = &mut self.topology.switches[hop.switch];
        let mut room = switch.room(self.now, port, class, run.bytes_of(&hop.packets));
        let most_packets = Some(self.config.uplink_packets as usize)
            .filter(|&most| most > 0 && matches!(next, Next::Switch(_)));
        if let Some(most) = most_packets {
            let free = most.saturating_sub(switch.ports[port].packets_queued(self.now));
            room = room.min(free as u64 * u64::from(run.packet_bytes));
        }
        let (queued, dropped) = run.split(hop.packets.clone(), room);
        for packets in parts(run, queued, switch.ports[port].pace) {
            let switch = &mut self.topology.switches[hop.switch];
            let backlog = switch.ports[port].backlog(self.now, class);
            let is_long = self.config.ecn_kib > 0 && backlog / 1024 >= self.config.ecn_kib;
            let marked = hop.marked || (is_long && run.kind.is_bulk());
            let at = switch.transmit(self.now, port, class, run.bytes_of(&packets), mtu);
            if most_packets.is_some() {
                switch.ports[port].count_packets(packets.len(), at);
            }
            let flight = hop.flight.clone();
            match next {
                Next::Switch(switch) => {
                    let hop = Hop { flight, packets, switch, marked };
                    self.agenda.schedule(at, Event::AtSwitch(hop));
                }
                Next::Host(Listener { host, addr, .. }) => {
                    let at = self.arrival_time(host, class, at);
                    let delivery =
                        Delivery { to: addr, packets, flipped_bit: None, marked, flight };
                    self.agenda.schedule(at, Event::AtHost(host, delivery));
                }
            }
        }
        self.count_lost(run, dropped, Cause::Overflow);
    }

    /// Draws each packet's fate. Those that nothing befalls stay together.
    pub(super) fn impair(&mut self, host: HostIndex, mut whole: Delivery<P>) {
        if let Some(fault) = self.blocker(whole.flight.source, host) {
            return self.count_lost(&whole.flight.run, whole.packets, Cause::Fault(fault));
        }
        let data_loss = if whole.run().kind.is_bulk() { self.config.data_loss } else { 0.0 };
        let link_loss = self.link_loss(whole.flight.source, host);
        for packet in whole.packets.clone() {
            let lost =
                self.chance(self.config.loss) || self.chance(data_loss) || self.chance(link_loss);
            let corrupt = self.chance(self.config.corrupt);
            let duplicate = self.chance(self.config.duplicate);
            let reorder = self.chance(self.config.reorder);
            if !(lost || corrupt || duplicate || reorder) {
                continue;
            }
            self.deliver(whole.part(whole.packets.start..packet));
            whole.packets.start = packet + 1;
            let mut single = whole.part(packet..packet + 1);
            if lost || corrupt {
                self.count_lost(whole.run(), single.packets.clone(), Cause::Chance);
                if !lost {
                    single.flipped_bit = Some(self.rng.random());
                    self.deliver(single);
                }
                continue;
            }
            if duplicate {
                self.deliver(single.part(packet..packet + 1));
            }
            if reorder {
                self.hold_back(host, single);
            } else {
                self.deliver(single);
            }
        }
        self.deliver(whole);
    }

    pub(super) fn chance(&mut self, share: f64) -> bool {
        share > 0.0 && self.rng.random::<f64>() < share
    }

    fn hold_back(&mut self, host: HostIndex, delivery: Delivery<P>) {
        let pace = self.topology.bottleneck(delivery.flight.source, host);
        let others_ns = pace.ns_for(3 * u64::from(self.config.mtu));
        let at = Time(self.now.0 + others_ns + self.rng.random_range(1..=REORDER_NS));
        self.agenda.schedule(at, Event::Overtaken(delivery));
    }

    pub(super) fn deliver(&mut self, delivery: Delivery<P>) {
        if !delivery.packets.is_empty() {
            let bytes = delivery.run().bytes_of(&delivery.packets);
            self.meter.count(self.now, |tally| tally.delivered_bytes += bytes);
            self.arrived.push_back(Arrival::Datagrams(delivery));
        }
    }

    fn count_sent(&mut self, at: Time, source: HostIndex, run: &Run) {
        if let Place::Writer(writer) = self.topology.hosts[source].place {
            self.meter.writer_sent(at, writer, run.bytes.into());
        }
        match run.kind {
            Kind::Nack => self.meter.count(at, |t| t.nack_packets += u64::from(run.packets())),
            Kind::Repair => self.meter.count(at, |t| t.repair_bytes += u64::from(run.bytes)),
            _ => {}
        }
    }

    fn count_lost(&mut self, run: &Run, packets: Range<u32>, cause: Cause) {
        if packets.is_empty() {
            return;
        }
        self.meter.count(self.now, |tally| match cause {
            Cause::Overflow => tally.overflow_drops += packets.len() as u64,
            Cause::Chance | Cause::Fault(_) => tally.injected_drops += packets.len() as u64,
        });
        if run.kind.is_bulk() {
            let fault = if let Cause::Fault(fault) = cause { Some(fault) } else { None };
            let sized = |n: u32| (run.first_index.wrapping_add(n), run.bytes_of(&(n..n + 1)));
            self.meter.data_lost(self.now, run.transfer, fault, packets.map(sized));
        }
    }
}
