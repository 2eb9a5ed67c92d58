//! Senders and receivers on the switch model, in virtual time. The disks and the log are only delays.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use chunkcast_fabric::{Arrival, Delivery, Fabric, Fault, FaultId, Run};
use chunkcast_transfer::{Receiver, ReceiverConfig, Sender, SenderConfig, SenderEvent, Ticket};
use chunkcast_wire::forwarding::{Passages, TransferKey};
use chunkcast_wire::relay::Place;
use chunkcast_wire::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::outcome::Outcome;
use crate::setup::{Setup, ms};

const FSYNC: Duration = Duration::from_micros(500);
const DISK_BYTES_PER_SECOND: f64 = 1.5e9;
const COMMIT: Duration = Duration::from_millis(2);
const WRITER_KEY: KeyId = KeyId(1 << 31);

/// With the node that made it, which may not be the one that passed it on, and how late that found it.
type Sent = (Addr, Body, Duration);

enum Event {
    Due { writer: usize },
    Packets(Delivery<Sent>),
    Stored { life: u32, ticket: Ticket, id: ChunkId },
    Committed { life: u32, ticket: Ticket, id: ChunkId },
    Report { life: u32, ticket: Ticket, stage: Stage },
    Wake,
}

pub struct Server {
    pub receiver: Receiver,
    pub disk_speed: f64,
    pub dead: bool,
    /// Its claims reach the log no sooner than this.
    pub log_from: Time,
    pub kept: u64,
    /// Pieces of over this many bytes are lost on the way to it: by multicast, and by unicast.
    pub largest_piece: (usize, usize),
    /// The part of all pieces that is lost by chance on the way to it. Control packets are spared.
    pub data_loss: f64,
    /// Storm control: only so many multicast pieces reach it in each tenth of a second.
    pub multicast_quota: usize,
    /// The present tenth, and the pieces that have come in it.
    multicast_seen: (u64, usize),
    /// Storm control by a token bucket: one multicast piece reaches it in each such time.
    pub multicast_gap: Duration,
    next_multicast_at: Time,
    /// The part of the runs that it should pass on, and loses.
    pub forwarding_loss: f64,
    passages: Passages<(Burst, Range<u32>)>,
    life: u32,
    disk_free_at: Time,
}

impl Server {
    fn passes_storm_control(&mut self, now: Time) -> bool {
        if now < self.next_multicast_at {
            return false;
        }
        self.next_multicast_at = now + self.multicast_gap;
        let (tenth, (last, seen)) = (now.0 / 100_000_000, self.multicast_seen);
        self.multicast_seen = (tenth, if tenth == last { seen + 1 } else { 1 });
        self.multicast_seen.1 <= self.multicast_quota
    }
}

#[derive(Default)]
struct Entry {
    claims: Vec<(usize, u32, Ticket)>,
    placement: Option<Placement>,
}

struct Pending {
    due: Time,
    size: usize,
    told_by: usize,
}

/// Nodes are numbered with the servers first and the writers after them.
pub struct World {
    pub setup: Setup,
    pub now: Time,
    pub map: ClusterMap,
    pub servers: Vec<Server>,
    pub senders: Vec<Sender>,
    pub fabric: Fabric<Sent>,
    pub outcome: Outcome,
    /// Holders that the log no longer counts.
    pub unsound: BTreeSet<ServerId>,
    /// Each packet of the first writer is delayed by up to this much, whatever the others are.
    pub reordering: Duration,
    events: BTreeMap<(Time, u64), (usize, Event)>,
    scheduled: u64,
    wake_at: Vec<Time>,
    frozen_until: Vec<Time>,
    next_stall: Vec<Time>,
    log: BTreeMap<ChunkId, Entry>,
    pending: BTreeMap<u64, Pending>,
    loading: bool,
    payload: Bytes,
    net: NetOut,
    rng: SmallRng,
}

/// Checks every piece against the one payload of which all chunks are a prefix.
struct Checked {
    payload: Bytes,
    bytes_put: usize,
    prefix_bytes: usize,
}

impl Assembly for Checked {
    fn put(&mut self, offset: usize, piece: &[u8]) {
        assert!(
            std::ptr::eq(&self.payload[offset..offset + piece.len()], piece)
                || self.payload[offset..].starts_with(piece)
        );
        assert!(offset >= self.prefix_bytes, "a prefix is complete when it is handed out");
        self.bytes_put += piece.len();
    }

    fn prefix(&mut self, len: usize) -> Bytes {
        self.prefix_bytes = len;
        self.payload.slice(..len)
    }

    fn finish(self: Box<Self>) -> Bytes {
        assert_eq!(self.payload.len(), self.bytes_put, "every byte arrives exactly once");
        self.payload
    }
}

thread_local! {
    /// Whether the offer that a receiver is taking is of a batch, which is not a prefix of the payload.
    static IS_BATCH: Cell<bool> = const { Cell::new(false) };
}

/// Keeps the bytes, so that each chunk can be checked when it is handed over.
struct Copied(Vec<u8>, usize);

impl Assembly for Copied {
    fn put(&mut self, offset: usize, piece: &[u8]) {
        self.0.put(offset, piece);
        self.1 += piece.len();
    }

    fn prefix(&mut self, len: usize) -> Bytes {
        self.0.prefix(len)
    }

    fn finish(self: Box<Self>) -> Bytes {
        assert_eq!(self.0.len(), self.1, "every byte arrives exactly once");
        self.0.into()
    }
}

pub fn addr(node: usize) -> Addr {
    Addr::new((0x0a00_0000 + node as u32).into(), 7000)
}

fn node_at(addr: Addr) -> usize {
    (addr.ip().to_bits() - 0x0a00_0000) as usize
}

impl World {
    pub fn new(setup: Setup) -> World {
        let mut rng = SmallRng::seed_from_u64(setup.seed);
        let mut payload = vec![0; setup.sizes.iter().copied().max().unwrap_or(0)];
        rng.fill(&mut payload[..]);
        let nodes = setup.servers + setup.writers;
        let mut world = World {
            now: Time::ZERO,
            map: setup.map(&mut rng),
            servers: Vec::new(),
            senders: Vec::new(),
            fabric: Fabric::new(setup.fabric.clone(), setup.seed),
            outcome: Outcome::new(&setup),
            unsound: BTreeSet::new(),
            reordering: Duration::ZERO,
            events: BTreeMap::new(),
            scheduled: 0,
            wake_at: vec![Time::NEVER; nodes],
            frozen_until: vec![Time::ZERO; nodes],
            next_stall: vec![Time::ZERO; nodes],
            log: BTreeMap::new(),
            pending: BTreeMap::new(),
            loading: true,
            payload: payload.into(),
            net: NetOut::default(),
            rng,
            setup,
        };
        (0..world.setup.servers).for_each(|server| world.add_server(server));
        (0..world.setup.writers).for_each(|writer| world.add_writer(writer));
        world
    }

    fn add_server(&mut self, server: usize) {
        self.fabric.plug(
            addr(server),
            self.place(server),
            &self.map.joins(ServerId(server as u16)),
        );
        let (receiver, never) = (self.receiver(server), Time::ZERO);
        let (log_from, disk_free_at) = (never, never);
        self.servers.push(Server {
            receiver,
            disk_speed: 1.0,
            dead: false,
            log_from,
            kept: 0,
            largest_piece: (usize::MAX, usize::MAX),
            data_loss: 0.0,
            multicast_quota: usize::MAX,
            multicast_seen: (0, 0),
            multicast_gap: Duration::ZERO,
            next_multicast_at: Time::ZERO,
            forwarding_loss: 0.0,
            passages: Passages::default(),
            life: 0,
            disk_free_at,
        });
    }

    fn add_writer(&mut self, writer: usize) {
        let node = self.setup.servers + writer;
        self.fabric.plug(addr(node), self.place(node), &[]);
        let mut sender = Sender::new(SenderConfig {
            transport: self.setup.transport,
            mtu: self.setup.fabric.mtu as usize,
            rate_limit_bits: self.setup.bound_bits(),
            share_transfers: self.setup.share_transfers,
            seed: self.rng.random(),
        });
        sender.set_map(&self.map);
        self.senders.push(sender);
        let open_loop = self.setup.chunks_per_s > 0.0;
        for _ in 0..if open_loop { 1 } else { self.setup.in_flight } {
            let at = Time(self.rng.random_range(0..5_000_000));
            self.schedule(at, node, Event::Due { writer });
        }
    }

    fn receiver(&mut self, server: usize) -> Receiver {
        let link_bits = self.setup.fabric.server_link_mbit * 1_000_000;
        let config = ReceiverConfig {
            me: ServerId(server as u16),
            memory_bytes: self.setup.memory_bytes,
            socket_bytes: 8 << 20,
            link_bits: (self.setup.links_known && link_bits > 0).then_some(link_bits),
            seed: self.rng.random(),
        };
        let payload = self.payload.clone();
        let assembler = move |size| -> Box<dyn Assembly> {
            match IS_BATCH.get() {
                true => Box::new(Copied(vec![0; size], 0)),
                false => Box::new(Checked {
                    payload: payload.slice(..size),
                    bytes_put: 0,
                    prefix_bytes: 0,
                }),
            }
        };
        Receiver::new(config, Box::new(assembler))
    }

    pub fn place(&self, node: usize) -> Place {
        match self.map.location(ServerId(node as u16)) {
            Some(at) => Place::Server { server: at.server, rack: at.rack },
            None => format!("writer:{}", node - self.setup.servers).parse().unwrap(),
        }
    }

    pub fn places(&self, nodes: impl IntoIterator<Item = usize>) -> Vec<Place> {
        nodes.into_iter().map(|node| self.place(node)).collect()
    }

    pub fn apply(&mut self, fault: Fault, lasts: Option<Duration>) {
        self.scheduled += 1;
        self.fabric.apply(self.now, FaultId(self.scheduled), fault, lasts);
    }

    pub fn freeze(&mut self, node: usize, lasts: Duration) {
        self.frozen_until[node] = self.now + lasts;
    }

    pub fn restart(&mut self, server: usize) {
        self.servers[server].receiver = self.receiver(server);
        self.servers[server].life += 1;
        self.servers[server].dead = false;
    }

    /// Starts a write outside the load.
    pub fn put(&mut self, writer: usize, id: &str, size: usize) {
        self.scheduled += 1;
        let chunk =
            Chunk { id: ChunkId::new(id).unwrap(), digest: Digest([0; 32]), size: size as u32 };
        self.senders[writer].start(self.now, self.scheduled, chunk, self.payload.slice(..size));
        self.pending.insert(self.scheduled, Pending { due: self.now, size, told_by: 0 });
        self.outcome.offered_bytes += size as u64;
        self.schedule(self.now, self.setup.servers + writer, Event::Wake);
    }

    pub fn holders(&self, id: &str) -> [ServerId; REPLICAS] {
        self.log[&ChunkId::new(id).unwrap()].placement.unwrap().servers()
    }

    pub fn open_writes(&self) -> usize {
        self.pending.len()
    }

    pub fn longest_open(&self) -> Duration {
        self.pending.values().map(|pending| self.now - pending.due).max().unwrap_or_default()
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        loop {
            let own = self.events.first_key_value().map_or(Time::NEVER, |(key, _)| key.0);
            let next = own.min(self.fabric.next_at());
            self.now = self.now.max(next.min(end));
            if next > end {
                return;
            }
            if let Some(Arrival::Datagrams(delivery)) = self.fabric.poll(self.now) {
                self.deliver(delivery);
            } else if own <= self.now {
                let (_, (node, event)) = self.events.pop_first().unwrap();
                self.handle(node, event);
            }
        }
    }

    fn deliver(&mut self, delivery: Delivery<Sent>) {
        let node = node_at(delivery.to);
        if self.reordering.is_zero() || delivery.run().from != addr(self.setup.servers) {
            return self.handle(node, Event::Packets(delivery));
        }
        for packet in delivery.packets.clone() {
            let (mut alone, delay) = (delivery.clone(), self.reordering.mul_f64(self.rng.random()));
            alone.packets = packet..packet + 1;
            self.schedule(self.now + delay, node, Event::Packets(alone));
        }
    }

    /// Ends the load, and checks that every write ends and that all then falls quiet.
    pub fn finish(self) -> Outcome {
        self.finish_within(ms(20_000))
    }

    pub fn finish_within(mut self, span: Duration) -> Outcome {
        self.loading = false;
        self.outcome.load_ended = self.now;
        self.run(span);
        assert_eq!(self.pending.len(), 0, "writes never ended");
        assert!(self.events.is_empty(), "timers still run");
        for server in self.servers.iter().filter(|server| !server.dead) {
            assert_eq!(server.receiver.held_bytes(), 0);
        }
        self.outcome.close(self.fabric.counters(), &self.senders);
        self.outcome
    }

    fn schedule(&mut self, at: Time, node: usize, event: Event) {
        self.scheduled += 1;
        self.events.insert((at, self.scheduled), (node, event));
    }

    fn handle(&mut self, node: usize, event: Event) {
        let now = self.now;
        if !self.setup.stall.is_zero() && now >= self.next_stall[node] {
            // Mostly short, as on a loaded machine: about a twentieth of the time in all.
            let stall = self.setup.stall.mul_f64(self.rng.random::<f64>().powi(4));
            self.frozen_until[node] = self.frozen_until[node].max(now + stall);
            self.next_stall[node] =
                now + stall + self.setup.stall.mul_f64(8.0 * self.rng.random::<f64>());
        }
        if now < self.frozen_until[node] {
            return self.schedule(self.frozen_until[node], node, event);
        }
        if matches!(event, Event::Wake) && self.wake_at[node] <= now {
            self.wake_at[node] = Time::NEVER;
        }
        let wake = match node.checked_sub(self.setup.servers) {
            Some(writer) => self.at_writer(node, writer, event),
            None if self.servers[node].dead => return,
            None => self.at_server(node, event),
        };
        if wake < self.wake_at[node] {
            self.wake_at[node] = wake;
            self.schedule(wake, node, Event::Wake);
        }
        for Transmit { to, body, .. } in self.net.transmits.drain(..) {
            let run = match &body {
                Body::Burst(burst) => Run::burst(addr(node), to, burst),
                Body::Control(control) => {
                    let bytes = codec::encode(control).len();
                    assert!(bytes + DATA_OVERHEAD_BYTES <= 1280);
                    self.outcome.control_packets += 1;
                    Run::control(addr(node), to, control.kind(), bytes)
                }
            };
            self.fabric.send(now, run, (addr(node), body, Duration::ZERO));
        }
    }

    fn at_writer(&mut self, node: usize, writer: usize, event: Event) -> Time {
        let now = self.now;
        match event {
            Event::Due { writer } if self.loading => {
                let size = self.setup.sizes[self.rng.random_range(0..self.setup.sizes.len())];
                self.put(writer, &format!("run/{}", self.scheduled), size);
                if self.setup.chunks_per_s > 0.0 {
                    let gap = self.setup.writers as f64 / self.setup.chunks_per_s;
                    self.schedule(now + Duration::from_secs_f64(gap), node, Event::Due { writer });
                }
            }
            Event::Packets(delivery) if delivery.flipped_bit.is_none() => {
                let from = Source { addr: delivery.run().from, key: WRITER_KEY };
                let (_, Body::Control(control), _) = delivery.payload() else {
                    panic!("data for a writer")
                };
                self.senders[writer].on_control(now, from, control.clone(), &mut self.net);
            }
            _ => {}
        }
        while let Some(event) = self.senders[writer].next_event() {
            match event {
                SenderEvent::Decided { token, verdict: Verdict::Placed(_), .. } => {
                    self.on_placed(node, writer, token)
                }
                SenderEvent::Decided { .. } => {}
                SenderEvent::Refused { refusal, .. } => self.outcome.refusals.push(refusal),
                SenderEvent::Shed { .. } => panic!("a write with no deadline was shed"),
            }
        }
        self.senders[writer].poll(now, &mut self.net)
    }

    /// Two verdicts will do, which stands in for the client's short wait for a silent holder.
    fn on_placed(&mut self, node: usize, writer: usize, token: u64) {
        let Some(pending) = self.pending.get_mut(&token) else { return };
        pending.told_by += 1;
        if pending.told_by >= self.setup.verdicts_awaited {
            self.outcome.on_acknowledged(self.now, writer, pending.due, pending.size, self.loading);
            self.pending.remove(&token);
            self.senders[writer].finish(self.now, token, &mut self.net);
            if self.setup.chunks_per_s == 0.0 && self.setup.in_flight > 0 {
                self.schedule(self.now, node, Event::Due { writer });
            }
        }
    }

    fn at_server(&mut self, node: usize, event: Event) -> Time {
        let (now, server) = (self.now, &mut self.servers[node]);
        match event {
            Event::Packets(delivery) if delivery.flipped_bit.is_none() => {
                let from = Source { addr: delivery.payload().0, key: WRITER_KEY };
                match &delivery.payload().1 {
                    Body::Control(control) => {
                        IS_BATCH.set(matches!(control, Control::Offer(it) if it.chunks.len() != 1));
                        server.receiver.on_control(now, from, control.clone());
                        if let Control::Offer(Offer { transfer, chained: true, .. }) = *control {
                            let addr_of = |server: ServerId| Some(addr(server.0.into()));
                            let onward = server.receiver.onward((from, transfer), addr_of);
                            for run in server.passages.set(now, (from, transfer), onward) {
                                self.pass_on(node, (from, transfer), run);
                            }
                        }
                    }
                    Body::Burst(burst) => {
                        let pieces = burst.pieces().skip(delivery.packets.start as usize);
                        let (by_group, direct) = server.largest_piece;
                        let is_multicast = delivery.run().to.ip().is_multicast();
                        let largest = if is_multicast { by_group } else { direct };
                        let pieces = pieces.take(delivery.packets.len());
                        let by_writer_us =
                            delivery.payload().2.as_micros().min(u16::MAX.into()) as u32;
                        let Hops { passed: forwarders, follows_gap, .. } = burst.hops;
                        let held =
                            Held { by_writer_us, forwarders, follows_gap, ..Held::default() };
                        let mut heard = Vec::new();
                        for data in pieces.filter(|data| data.payload.len() <= largest) {
                            if server.data_loss > 0.0 && self.rng.random_bool(server.data_loss) {
                                continue;
                            }
                            if !is_multicast || server.passes_storm_control(now) {
                                server.receiver.on_data(now, from, Data { held, ..data });
                                heard.push(data.index - burst.first_index);
                            }
                        }
                        for run in
                            heard.chunk_by(|a, b| a + 1 == *b).filter(|_| burst.hops.left > 0)
                        {
                            let packets = run[0]..run[0] + run.len() as u32;
                            self.pass_on(node, (from, burst.transfer), (burst.clone(), packets));
                        }
                    }
                }
            }
            Event::Stored { life, ticket, id } if life == server.life => {
                server.receiver.report(now, ticket, Stage::Stored);
                let at = now.max(server.log_from) + COMMIT;
                self.schedule(at, node, Event::Committed { life, ticket, id });
            }
            Event::Committed { life, ticket, id } if life == server.life => {
                self.commit(node, life, ticket, id)
            }
            Event::Report { life, ticket, stage } if life == server.life => {
                server.receiver.report(now, ticket, stage);
            }
            _ => {}
        }
        while self.servers[node].receiver.next_arrival().is_some() {}
        while let Some(keep) = self.servers[node].receiver.next_keep() {
            let expected = &self.payload[..keep.chunk.size as usize];
            assert!(std::ptr::eq(expected, &keep.bytes[..]) || expected == keep.bytes);
            let disk = &mut self.servers[if self.setup.shared_disk { 0 } else { node }];
            let writing = keep.bytes.len() as f64 / DISK_BYTES_PER_SECOND / disk.disk_speed;
            disk.disk_free_at = disk.disk_free_at.max(now) + Duration::from_secs_f64(writing);
            let at = disk.disk_free_at + FSYNC;
            self.servers[node].kept += 1;
            self.outcome.disk_bytes += keep.bytes.len() as u64;
            let (life, ticket, id) = (self.servers[node].life, keep.ticket, keep.chunk.id);
            self.schedule(at, node, Event::Stored { life, ticket, id });
        }
        let receiver = &mut self.servers[node].receiver;
        self.outcome.most_held_bytes = self.outcome.most_held_bytes.max(receiver.held_bytes());
        receiver.poll(now, &mut self.net)
    }

    fn pass_on(&mut self, node: usize, key: TransferKey, (burst, packets): (Burst, Range<u32>)) {
        let server = &mut self.servers[node];
        let Some(passage) = server.passages.of(key) else {
            let bytes = packets.len() * usize::from(burst.piece_bytes);
            return server.passages.hold(self.now, key, bytes, (burst, packets));
        };
        let late = passage.lateness(self.now, burst.stamp, burst.hops, Duration::ZERO);
        for burst in passage.pass(&burst, packets) {
            if !self.rng.random_bool(server.forwarding_loss) {
                let run = Run::burst(addr(node), passage.to, &burst);
                self.fabric.send(self.now, run, (key.0.addr, Body::Burst(burst), late));
            }
        }
    }

    /// The log's rule in short. A restart voids a server's pending claims.
    fn commit(&mut self, node: usize, life: u32, ticket: Ticket, id: ChunkId) {
        let holder = |node: usize| Holder { server: ServerId(node as u16), incarnation: 1 };
        let entry = self.log.entry(id).or_default();
        entry.claims.retain(|&(other, life, _)| other != node && self.servers[other].life == life);
        entry.claims.push((node, life, ticket));
        let unsound = |holder: &Holder| self.unsound.contains(&holder.server);
        match &mut entry.placement {
            None if entry.claims.len() == REPLICAS => {
                let holders = std::array::from_fn(|at| holder(entry.claims[at].0));
                entry.placement = Some(Placement { generation: 1, holders });
            }
            Some(placement) if !placement.names(holder(node).server) => {
                if let Some(at) = placement.holders.iter().position(unsound) {
                    (placement.holders[at], placement.generation) =
                        (holder(node), placement.generation + 1);
                }
            }
            _ => {}
        }
        let (stage, told) = match entry.placement {
            None => (Stage::Counted, vec![(node, life, ticket)]),
            Some(placement) => {
                let short = placement.holders.iter().any(unsound);
                let verdict =
                    if short { Verdict::Short(placement) } else { Verdict::Placed(placement) };
                (Stage::Decided(verdict), std::mem::take(&mut entry.claims))
            }
        };
        for (node, life, ticket) in told {
            self.schedule(self.now + FSYNC, node, Event::Report { life, ticket, stage });
        }
    }
}
