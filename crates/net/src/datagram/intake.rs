//! The event loop's side of receiving. It reads too, calls lanes when it falls behind, and passes all
//! that has been read through the gate to the core. No other thread touches those two.

use std::io;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use chunkcast_wire::frame::{Header, Kind, SealerId};
use chunkcast_wire::receiving_lanes::{Roster, bytes_per_turn};
use chunkcast_wire::relay::Notice;
use chunkcast_wire::{
    Addr, Build, Content, Control, Core, Held, NetOut, Pieces, Source, Time, Version, Versioned,
};

use super::arrival::{Arrival, Item, Payload, Run};
use super::forwarding::Forwarding;
use super::gate::{Admission, Gate};
use super::joiner::Joiner;
use super::nat::{self, Routes};
use super::reader::{Destinations, Reader, ReaderConfig};
use super::receiving_lanes::ReceivingLanes;
use super::resequencer::Resequencer;
use super::sockets::Sockets;
use crate::keys::DatagramKeys;
use crate::{NetCounters, clock};

pub struct Intake {
    pub sockets: Sockets,
    pub gate: Gate,
    pub nat_routes: Routes,
    /// Only a server does, and none behind a relay, through which all datagrams come.
    looks_for_nat: bool,
    /// What the event loop must handle itself. It takes them in every turn, so the inlets' queues
    /// bound them.
    pub asides: Vec<Aside>,
    /// Chunk bytes received so far.
    pub bulk_bytes: u64,
    /// Whether the last turn left input in the sockets.
    pub has_input: bool,
    /// Whether lanes may have read more since.
    has_busy_lanes: bool,
    pub roster: Roster,
    reader: Reader,
    lanes: ReceivingLanes,
    destinations: Destinations,
    resequencer: Resequencer,
    joiner: Joiner,
    /// It is kept only to reuse its memory.
    released: Vec<Arrival>,
}

/// A datagram that is not for the core.
pub enum Aside {
    /// This is to be sent, and to this address if it answers a datagram that came through NAT.
    Reply(Header, Vec<u8>, Option<Addr>),
    /// A server says that our datagrams come through NAT, and wants this token back.
    Translated(Source, u64),
    /// A control datagram has come in this version.
    Wrote(Source, Version),
    /// A relay at this address sent this.
    Notice(Addr, Notice),
}

/// The core, and what goes with a delivery to it.
struct Delivery<'a, C> {
    /// This node's own sealer, whose multicast comes back to it.
    me: SealerId,
    now: Time,
    wall_clock: SystemTime,
    core: &'a mut C,
    net: &'a mut NetOut,
    counters: &'a mut NetCounters,
}

impl Intake {
    pub fn new(
        sockets: Sockets,
        keys: &DatagramKeys,
        addr: Addr,
        relay: Option<Addr>,
    ) -> io::Result<Intake> {
        let looks_for_nat = relay.is_none() && keys.own.is_none();
        let (keys, destinations) = (keys.clone(), Destinations::default());
        let (forwarding, behind_relay) = (Forwarding::new(sockets.own(), relay)?, relay.is_some());
        let config =
            ReaderConfig { keys, destinations: destinations.clone(), forwarding, behind_relay };
        Ok(Intake {
            sockets,
            gate: Gate::new(addr, clock::stamp(clock::now())),
            nat_routes: Routes::new(),
            looks_for_nat,
            asides: Vec::new(),
            bulk_bytes: 0,
            has_input: false,
            has_busy_lanes: false,
            roster: Roster::default(),
            reader: Reader::new(config.clone()),
            lanes: ReceivingLanes::new(config),
            destinations,
            resequencer: Resequencer::default(),
            joiner: Joiner::default(),
            released: Vec::new(),
        })
    }

    /// How long the event loop may rest, if lanes are at work.
    pub fn longest_rest(&self) -> Option<Duration> {
        self.has_busy_lanes.then(|| self.roster.longest_rest())
    }

    pub fn on_ready(&self, socket: usize) {
        self.sockets.ports[socket].inlet.on_ready();
    }

    /// Delivers what has arrived, until the sockets are empty or the turn's budget is spent. Returns
    /// whether there was anything.
    pub fn receive(
        &mut self,
        me: SealerId,
        core: &mut impl Core,
        net: &mut NetOut,
        counters: &mut NetCounters,
    ) -> io::Result<bool> {
        // Before the queues are emptied, so that a lane's last read is not missed.
        self.has_busy_lanes = self.lanes.are_busy();
        let (now, wall_clock) = (Time::ZERO, SystemTime::UNIX_EPOCH);
        let mut delivery = Delivery { me, now, wall_clock, core, net, counters };
        let (mut spent, mut on_data, bulk_bytes_before) = (0, 0, self.bulk_bytes);
        let mut newest = self.has_busy_lanes.then(|| self.deliver(&mut delivery)).flatten();
        let age = |at| delivery.wall_clock.duration_since(at).unwrap_or_default();
        let lag = self.has_busy_lanes.then(|| newest.map_or(Duration::MAX, age));
        // A whole batch of runs is a little short of its room.
        let budget = bytes_per_turn(lag) * 7 / 8;
        self.has_input = budget > 0;
        while self.has_input && spent < budget {
            // In small steps, so that the core knows of an offer before most of its data is read.
            let step = self.reader.read(self.sockets.inlets())?;
            (spent, on_data) = (spent + step.all, on_data + step.on_data);
            newest = self.deliver(&mut delivery).or(newest);
            self.has_input = self.sockets.inlets().any(|inlet| inlet.is_readable());
        }
        let of_forwarding = self.reader.forwarder().take_counters();
        self.roster.on_forwarded(of_forwarding.forwarded_bytes as usize);
        delivery.counters.add(of_forwarding);
        let data_bytes = (self.bulk_bytes - bulk_bytes_before) as usize;
        let has_left_data = self.has_input && 2 * on_data > spent;
        let wants_another = self.roster.on_turn(delivery.now, data_bytes, has_left_data);
        if wants_another || self.has_busy_lanes || self.roster.standing > 0 {
            self.lanes.call(self.roster.standing, wants_another, &self.sockets);
            self.has_busy_lanes = true;
        }
        Ok(newest.is_some())
    }

    /// Returns when the newest of it arrived, if there was anything.
    fn deliver(&mut self, to: &mut Delivery<'_, impl Core>) -> Option<SystemTime> {
        let mut released = std::mem::take(&mut self.released);
        for inlet in self.sockets.inlets() {
            to.counters.socket_drops += u64::from(inlet.release(&mut released));
        }
        let newest = released.iter().map(|it| it.at).max();
        (to.wall_clock, to.now) = (SystemTime::now(), clock::now());
        for Arrival { at, item } in released.drain(..) {
            match item {
                Item::Single(header, payload, seen) => {
                    self.deliver_single(&header, &payload, seen, to)
                }
                Item::Run(run) => {
                    self.resequencer.on_run(at, run);
                    self.join_runs(to);
                }
                Item::Notice(relay, notice) => self.asides.push(Aside::Notice(relay, notice)),
                Item::Bad => to.counters.bad_datagrams += 1,
            }
        }
        self.deliver_runs(None, to);
        self.released = released;
        newest
    }

    fn deliver_single(
        &mut self,
        header: &Header,
        payload: &[u8],
        seen: Addr,
        to: &mut Delivery<'_, impl Core>,
    ) {
        let nat =
            Some(seen).filter(|_| self.looks_for_nat && nat::is_translated(header.from, seen));
        if self.admit(header, 1, payload, nat, to) == 0 {
            return;
        }
        let Ok(control) = Control::decode_in(header.version, payload) else {
            return to.counters.bad_datagrams += 1;
        };
        to.counters.datagrams_received += 1;
        let from = source_of(header);
        if Build::own().oldest < Build::own().newest {
            self.asides.push(Aside::Wrote(from, header.version));
        }
        if let Some(token) = nat.and_then(|seen| self.nat_routes.on_control(from, seen, &control)) {
            let reply = header.reply(Kind::Control, self.gate.addr());
            self.asides.push(Aside::Reply(reply, token.encoded_in(header.version), nat));
        }
        match control {
            Control::Cookie(cookie) => {
                return to.net.control(from.addr, from.key, Control::CookieEcho(cookie));
            }
            Control::Translated(token) => return self.asides.push(Aside::Translated(from, token)),
            Control::TranslatedEcho(_) => return,
            _ => {}
        }
        let offered =
            if let Control::Offer(offer) = &control { Some(offer.transfer) } else { None };
        if let Some(transfer) = offered {
            self.resequencer.on_all_sent(header, transfer);
            self.join_runs(to);
        }
        self.deliver_runs(Some(header.sealer), to);
        to.core.on_control(to.now, source_of(header), control, to.net);
        for (transfer, onward) in to.net.onward.drain(..) {
            self.reader.forwarder().set_onward(transfer, onward);
        }
        if let Some(transfer) = offered
            && let Some(destination) = to.core.destination(source_of(header), transfer)
        {
            self.destinations.insert(header, transfer, destination);
        }
    }

    fn join_runs(&mut self, to: &mut Delivery<'_, impl Core>) {
        while let Some(run) = self.resequencer.released.pop_front() {
            self.joiner.add(run);
            if self.joiner.is_full() {
                self.deliver_runs(None, to);
            }
        }
    }

    /// Delivers the joined runs of one sender, or of all.
    fn deliver_runs(&mut self, sender: Option<SealerId>, to: &mut Delivery<'_, impl Core>) {
        let mut joiner = std::mem::take(&mut self.joiner);
        for (at, run) in joiner.take(sender) {
            let waited = to.wall_clock.duration_since(at).unwrap_or_default();
            self.deliver_run(&run, waited.as_micros() as u32, to);
        }
        self.joiner = joiner;
    }

    fn deliver_run(&mut self, run: &Run, in_socket_us: u32, to: &mut Delivery<'_, impl Core>) {
        let Header { transfer, index, kind, sent: stamp, late_us, hops, .. } = run.first;
        let (from, repair) = (source_of(&run.first), kind == Kind::Repair);
        let after_read_us = in_socket_us.saturating_sub(run.unread_us);
        let held = Held {
            by_writer_us: late_us.into(),
            in_socket_us,
            after_read_us,
            forwarders: hops.passed,
            follows_gap: hops.follows_gap,
        };
        let offset_of = |piece: u32| run.bytes.min(piece as usize * run.piece_bytes);
        for fresh in stretches(self.admit(&run.first, run.pieces, &[], None, to)) {
            let bytes = offset_of(fresh.start)..offset_of(fresh.end);
            to.counters.datagrams_received += fresh.len() as u64;
            self.bulk_bytes += bytes.len() as u64;
            let content = match run.payload {
                Payload::Placed(destination) => Content::Placed { destination, bytes: bytes.len() },
                Payload::Carried(ref carried) => Content::Carried(&carried[bytes]),
            };
            let (indexes, piece_bytes) = (index + fresh.start..index + fresh.end, run.piece_bytes);
            let pieces = Pieces { transfer, indexes, piece_bytes, repair, stamp, held, content };
            to.core.on_data(to.now, from, &pieces);
        }
    }

    /// Returns a bit for each of the `datagrams` that is for the core, and counts the others.
    fn admit<C>(
        &mut self,
        first: &Header,
        datagrams: usize,
        payload: &[u8],
        nat: Option<Addr>,
        to: &mut Delivery<'_, C>,
    ) -> u64 {
        let (counters, count) = (&mut *to.counters, datagrams as u64);
        match self.gate.admit(clock::stamp(to.now), to.me, first, datagrams, payload) {
            Admission::Fresh(fresh) => {
                counters.replays += count - u64::from(fresh.count_ones());
                return fresh;
            }
            Admission::Reply(header, payload) => {
                counters.clock_queries += u64::from(header.kind == Kind::ClockQuery);
                counters.replays += count - 1;
                self.asides.push(Aside::Reply(header, payload.into(), nat));
            }
            Admission::Consumed => {}
            Admission::Bad => counters.bad_datagrams += count,
            Admission::Misdirected => counters.misdirected += count,
            Admission::Replay => counters.replays += count,
        }
        0
    }
}

fn source_of(header: &Header) -> Source {
    Source { addr: header.from, key: header.key }
}

/// The places of the bits that are set, in stretches of neighbours.
fn stretches(mut bits: u64) -> impl Iterator<Item = Range<u32>> {
    std::iter::from_fn(move || {
        let start = (bits != 0).then(|| bits.trailing_zeros())?;
        let end = start + (bits >> start).trailing_ones();
        bits &= u64::MAX.unbounded_shl(end);
        Some(start..end)
    })
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use chunkcast_wire::{
        Body, Burst, Hops, KeyId, Outbox, Stamp, StreamEvent, StreamId, TransferId, Transmit,
    };

    use super::*;
    use crate::datagram::outflow::Outflow;
    use crate::datagram::packets::Packets;
    use crate::datagram::seal::Sealer;
    use crate::keys::Secret;

    struct Indexes(Vec<u32>);

    impl Core for Indexes {
        type Input = ();
        type Effect = ();

        fn on_input(&mut self, _: Time, (): (), _: &mut Outbox<()>) {}

        fn on_stream(&mut self, _: Time, _: StreamId, _: StreamEvent, _: &mut Outbox<()>) {}

        fn on_data(&mut self, _: Time, _: Source, pieces: &Pieces<'_>) {
            self.0.extend(pieces.indexes.clone());
        }

        fn poll(&mut self, _: Time, _: &mut Outbox<()>) -> Time {
            Time::NEVER
        }
    }

    #[test]
    fn striped_bursts_reach_the_core_in_order() {
        let (keys, poll) = (DatagramKeys::master(Secret([1; 32])), mio::Poll::new().unwrap());
        let sockets = Sockets::bind("127.0.0.1:0".parse().unwrap(), poll.registry()).unwrap();
        let to: Addr = sockets.own().local_addr().unwrap().to_string().parse().unwrap();
        let (mut intake, mut sealer) =
            (Intake::new(sockets, &keys, to, None).unwrap(), Sealer::new(keys));
        let [first, second, third] = [0, 2, 4].map(|first_index| {
            let (transfer, stamp, payload) = (TransferId(1), Stamp(0), vec![0; 2000].into());
            let burst = Burst {
                transfer,
                first_index,
                repair: false,
                stamp,
                piece_bytes: 1000,
                payload,
                hops: Hops::NONE,
            };
            let transmit = Transmit { to, key: KeyId::new(1, true), body: Body::Burst(burst) };
            Packets::new(transmit, to, to, &mut sealer)
        });
        let (socket, counters) =
            (UdpSocket::bind("127.0.0.1:0").unwrap(), &mut NetCounters::default());
        let outflow = &mut Outflow::new(&socket);
        third.send_early(outflow, &socket, counters);
        second.send_early(outflow, &socket, counters);
        first.send(outflow, &socket, counters);
        outflow.send(&socket, counters);

        let (mut core, deadline) = (Indexes(Vec::new()), clock::now() + Duration::from_secs(60));
        while core.0.len() < 6 && clock::now() < deadline {
            intake.on_ready(0);
            intake
                .receive(SealerId::default(), &mut core, &mut NetOut::default(), counters)
                .unwrap();
        }
        assert_eq!(core.0, [0, 1, 2, 3, 4, 5]);
    }

    #[test]
    fn stretches_cover_the_bits_that_are_set() {
        assert_eq!(stretches(0).count(), 0);
        assert_eq!(stretches(u64::MAX).next(), Some(0..64));
        assert_eq!(Vec::from_iter(stretches(1 << 63 | 0b1110_0101)), [0..1, 2..3, 5..8, 63..64]);
    }
}
