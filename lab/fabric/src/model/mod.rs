//! The switch model.

mod agenda;
mod datagram;
mod pipe;
mod port;
mod run;
#[cfg(test)]
mod tests;
mod topology;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use chunkcast_wire::relay::Place;
use chunkcast_wire::{Addr, Time};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::agenda::Agenda;
use self::datagram::Hop;
pub use self::pipe::PipeId;
use self::pipe::{Pipe, Segment};
pub use self::port::Class;
use self::port::Stretch;
pub use self::run::{Arrival, Delivery, Run};
use self::topology::{Host, HostIndex, SwitchIndex, Topology};
use crate::counters::Meter;
use crate::{Counters, FabricConfig, Fault, FaultId};

/// Packets travel together only while they take no longer than this on a link. A switch forwards
/// them when it has them all, so this bounds the delay that each hop adds by not going one by one.
const TOGETHER_NS: u64 = 250_000;

enum Event<P> {
    AtSwitch(Hop<P>),
    /// At the end of the last link, where loss and its kin strike.
    AtHost(HostIndex, Delivery<P>),
    /// Held back so that others pass it.
    Overtaken(Delivery<P>),
    SegmentAtSwitch(SwitchIndex, Segment),
    SegmentAtHost(Segment),
    /// Ends the fault, unless it has been replaced by one that ends at another time.
    FaultDue(FaultId),
}

struct ActiveFault {
    fault: Fault,
    /// By host. Hosts past the end are no targets.
    targeted: Vec<bool>,
    until: Time,
}

impl ActiveFault {
    fn targets(&self, host: HostIndex) -> bool {
        self.targeted.get(host) == Some(&true)
    }
}

/// Hosts, rack switches and a spine. `P` rides with datagrams, and `S` with writes to streams.
///
/// After any call, call [`Fabric::poll`] no later than [`Fabric::next_at`], until it returns
/// `None`. A late call delays what comes out, but changes nothing that happens inside.
pub struct Fabric<P, S = ()> {
    config: FabricConfig,
    /// The time of the event or call in hand. It never goes back.
    now: Time,
    rng: SmallRng,
    topology: Topology,
    agenda: Agenda<Event<P>>,
    arrived: VecDeque<Arrival<P, S>>,
    faults: BTreeMap<FaultId, ActiveFault>,
    pipes: BTreeMap<PipeId, Pipe<S>>,
    pipes_opened: u64,
    silences: Vec<pipe::Silence>,
    meter: Meter,
}

impl<P, S> Fabric<P, S> {
    /// `config` must pass [`FabricConfig::validate`].
    pub fn new(config: FabricConfig, seed: u64) -> Fabric<P, S> {
        Fabric::one_of(1, config, seed)
    }

    /// One of several models that each carry what some hosts send. A host's own link out is whole
    /// here; switches' ports and buffers are divided evenly, so the sum never beats one model.
    pub fn one_of(models: usize, config: FabricConfig, seed: u64) -> Fabric<P, S> {
        Fabric {
            topology: Topology::new(config.clone(), models.max(1) as u64),
            config,
            now: Time::ZERO,
            rng: SmallRng::seed_from_u64(seed),
            agenda: Agenda::new(),
            arrived: VecDeque::new(),
            faults: BTreeMap::new(),
            pipes: BTreeMap::new(),
            pipes_opened: 0,
            silences: Vec::new(),
            meter: Meter::default(),
        }
    }

    /// Puts the node at `addr` in `place`, listening to `joins` instead of whatever it did before.
    pub fn plug(&mut self, addr: Addr, place: Place, joins: &[Addr]) {
        self.topology.plug(addr, place, joins);
    }

    /// Packets that are already under way still arrive.
    pub fn unplug(&mut self, addr: Addr) {
        self.topology.unplug(addr);
    }

    pub fn poll(&mut self, now: Time) -> Option<Arrival<P, S>> {
        while self.arrived.is_empty() && self.step(now) {}
        self.arrived.pop_front()
    }

    /// When there is next work to do, which may be in the past, or [`Time::NEVER`].
    pub fn next_at(&self) -> Time {
        if self.arrived.is_empty() { self.agenda.next_at() } else { self.now }
    }

    pub fn counters(&self) -> &Counters {
        &self.meter.counters
    }

    /// Zeroes the counters, and starts the timeline at `now`.
    pub fn reset_counters(&mut self, now: Time) {
        self.advance(now);
        self.meter = Meter::starting(self.now);
    }

    /// Counts packets that were lost outside the model, by whatever runs it.
    pub fn count_host_drops(&mut self, now: Time, packets: u64) {
        self.meter.count(now, |tally| tally.host_drops += packets);
    }

    /// Starts a fault that passes [`Fault::validate`], in place of any other with this ID. It ends
    /// after exactly `lasts`, or else when it is undone.
    pub fn apply(&mut self, now: Time, id: FaultId, fault: Fault, lasts: Option<Duration>) {
        self.advance(now);
        let mut targeted = Vec::new();
        for &place in fault.targets() {
            let host = self.topology.host(place);
            targeted.resize(targeted.len().max(host + 1), false);
            targeted[host] = true;
        }
        let until = lasts.map_or(Time::NEVER, |lasts| self.now + lasts);
        if until < Time::NEVER {
            self.agenda.schedule(until, Event::FaultDue(id));
        }
        self.faults.insert(id, ActiveFault { fault, targeted, until });
        self.faults_changed();
    }

    pub fn undo(&mut self, now: Time, id: FaultId) {
        self.advance(now);
        self.faults.remove(&id);
        self.faults_changed();
    }

    /// Undoes every fault.
    pub fn heal(&mut self, now: Time) {
        self.advance(now);
        self.faults.clear();
        self.faults_changed();
    }

    fn faults_changed(&mut self) {
        for host in 0..self.topology.hosts.len() {
            let factors = self.faults.values().filter_map(|active| match active.fault {
                Fault::SlowLink { factor, .. } if active.targets(host) => Some(factor),
                _ => None,
            });
            if let Some(queues) = self.topology.set_speed(self.now, host, factors.reduce(f64::min))
            {
                self.move_departures(host, queues);
            }
        }
        self.resume_pipes();
    }

    /// Moves what waits at either end of a host's link, whose speed has changed.
    fn move_departures(&mut self, host: HostIndex, (outward, inward): (Stretch, Stretch)) {
        let flight_ns = (self.config.delay_us + self.config.jitter_us) * 1000;
        let Host { switch, last_arrival, .. } = &mut self.topology.hosts[host];
        *last_arrival = last_arrival.map(|at| inward.apply(at, flight_ns));
        self.agenda.reschedule(|at, event| match event {
            Event::AtSwitch(hop) if hop.source() == host && hop.switch == *switch => {
                outward.apply(at, 0)
            }
            Event::SegmentAtSwitch(first, segment) if segment.from == host && first == switch => {
                outward.apply(at, 0)
            }
            Event::AtHost(to, _) | Event::SegmentAtHost(Segment { to, .. }) if *to == host => {
                inward.apply(at, flight_ns)
            }
            _ => at,
        });
    }

    /// The fault, if any, that stops packets from one host to another.
    fn blocker(&self, from: HostIndex, to: HostIndex) -> Option<FaultId> {
        self.blocker_among(from, to, |_| true)
    }

    fn blocker_among(
        &self,
        from: HostIndex,
        to: HostIndex,
        among: impl Fn(&Fault) -> bool,
    ) -> Option<FaultId> {
        let blocks = |active: &ActiveFault| {
            from != to
                && among(&active.fault)
                && active.fault.blocks(active.targets(from), active.targets(to))
        };
        self.faults.iter().find(|(_, active)| blocks(active)).map(|(&id, _)| id)
    }

    /// The share of the packets from one host to another that lossy links drop.
    fn link_loss(&self, from: HostIndex, to: HostIndex) -> f64 {
        let passing = self.faults.values().filter_map(|active| match active.fault {
            Fault::LossyLink { factor, one_way, .. } => {
                let is_hit = active.targets(from) || (!one_way && active.targets(to));
                (is_hit && from != to).then_some(factor)
            }
            _ => None,
        });
        1.0 - passing.product::<f64>()
    }

    /// The queue that a packet of this class takes in a switch.
    fn queue_for(&self, class: Class) -> Class {
        if self.config.priority { class } else { Class::Bulk }
    }

    /// When something that has left the last switch at `departure` reaches the host.
    fn arrival_time(&mut self, host: HostIndex, class: Class, departure: Time) -> Time {
        let jitter_ns = match self.config.jitter_us {
            0 => 0,
            most => self.rng.random_range(0..=most * 1000),
        };
        let last = &mut self.topology.hosts[host].last_arrival;
        let at = Time(departure.0 + self.config.delay_us * 1000 + jitter_ns);
        last[class as usize] = at.max(last[class as usize]).max(last[Class::Urgent as usize]);
        last[class as usize]
    }

    /// Lets all that is due happen first, so that queues see packets in the order of time.
    fn advance(&mut self, now: Time) {
        while self.step(now) {}
        self.now = self.now.max(now);
    }

    fn step(&mut self, now: Time) -> bool {
        let Some((at, event)) = self.agenda.pop_due(now) else { return false };
        self.now = at;
        match event {
            Event::AtSwitch(hop) => self.forward(hop),
            Event::AtHost(host, delivery) => self.impair(host, delivery),
            Event::Overtaken(delivery) => self.deliver(delivery),
            Event::SegmentAtSwitch(switch, segment) => self.forward_segment(switch, segment),
            Event::SegmentAtHost(segment) => self.receive_segment(segment),
            Event::FaultDue(id) => {
                if self.faults.get(&id).is_some_and(|active| active.until == at) {
                    self.faults.remove(&id);
                    self.faults_changed();
                }
            }
        }
        true
    }
}
