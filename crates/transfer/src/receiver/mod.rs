//! A server's side of every transfer.

mod backlog;
mod gaps;
mod inbound;
mod port;
mod signs;
mod strain;
mod strays;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use chunkcast_wire::{
    Addr, Assembler, Chunk, Control, DATA_OVERHEAD_BYTES, Data, Held, KeyId, MAX_CHUNK_BYTES, Nack,
    NetOut, Offer, Progress, Refusal, Report, ServerId, Source, Stage, Stamp, Status, Suspects,
    Time, TransferId,
};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use self::backlog::Backlog;

use self::inbound::{Allowance, Inbound, State};
use self::port::Port;
use self::strain::Strain;
use self::strays::{Arrivals, Early, Ended};
use crate::timers::Timers;
use crate::{MIN_PIECE_BYTES, to_kb_s};

const MAX_TRANSFERS: usize = 32_768;
/// A disk that is this far behind takes no more.
const MAX_DISK_WAIT: Duration = Duration::from_millis(750);
const MAX_TIMERS_PER_POLL: usize = 256;

#[derive(Clone, Copy, Debug)]
pub struct ReceiverConfig {
    pub me: ServerId,
    /// For chunks that are arriving, held as a spare, or waiting for the disk. A chunk larger than
    /// this is taken when nothing else is held.
    pub memory_bytes: usize,
    /// The size of the socket's receive buffer. Half of it is granted as credit.
    pub socket_bytes: usize,
    /// The port's rate. It is learnt from the first queue if it is not given.
    pub link_bits: Option<u64>,
    pub seed: u64,
}

/// Names one [`Keep`] in calls to [`Receiver::report`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(u64);

/// A chunk to store and claim. Its bytes are **not yet verified** against its digest.
#[derive(Clone, Debug)]
pub struct Keep {
    pub ticket: Ticket,
    pub chunk: Chunk,
    pub bytes: Bytes,
    /// The holders that this copy may replace.
    pub suspects: Option<Suspects>,
}

type Key = (TransferId, Source);

/// Hand it packets, then drain [`Receiver::next_keep`] and call [`Receiver::poll`].
pub struct Receiver {
    transfers: BTreeMap<Key, Box<Inbound>>,
    host: Host,
    assembler: Assembler,
    early: Early,
    ended: Ended,
}

/// What all transfers share.
struct Host {
    config: ReceiverConfig,
    refusal: Option<Refusal>,
    port: Port,
    strain: Strain,
    arrivals: Arrivals,
    backlog: Backlog,
    assembling_bytes: usize,
    /// The size of the last chunk that we could not keep for want of memory. We are busy until it
    /// would fit, so that writers wait instead of offering again, and large chunks get their turn.
    wanted_bytes: usize,
    /// How many transfers still expect new data, in all and by writer.
    flowing: usize,
    writers: BTreeMap<Source, usize>,
    keeps: VecDeque<Keep>,
    tickets: BTreeMap<Ticket, Key>,
    tickets_issued: u64,
    timers: Timers<Key>,
    rng: SmallRng,
}

impl Receiver {
    pub fn new(config: ReceiverConfig, assembler: Assembler) -> Receiver {
        let host = Host {
            config,
            refusal: None,
            port: Port::new(config.link_bits),
            strain: Strain::default(),
            arrivals: Arrivals::default(),
            backlog: Backlog::default(),
            assembling_bytes: 0,
            wanted_bytes: 0,
            flowing: 0,
            writers: BTreeMap::new(),
            keeps: VecDeque::new(),
            tickets: BTreeMap::new(),
            tickets_issued: 0,
            timers: Timers::new(),
            rng: SmallRng::seed_from_u64(config.seed),
        };
        let (early, ended) = (Early::default(), Ended::default());
        Receiver { transfers: BTreeMap::new(), host, assembler, early, ended }
    }

    /// Refuses new offers from now on. Open transfers go on, and their writers are told why.
    pub fn set_refusal(&mut self, refusal: Option<Refusal>) {
        self.host.refusal = refusal;
    }

    /// Whether ingest uses most of the port, the memory or the disk, so that healing should yield.
    pub fn is_busy(&self) -> bool {
        let host = &self.host;
        host.held_bytes() > host.config.memory_bytes / 2
            || host.backlog.bytes() > host.config.memory_bytes / 8
            || (host.flowing > 0 && host.port.load() > 0.75)
    }

    /// The memory that chunks take, which [`ReceiverConfig::memory_bytes`] bounds.
    pub fn held_bytes(&self) -> usize {
        self.host.held_bytes()
    }

    pub fn on_control(&mut self, now: Time, from: Source, control: Control, net: &mut NetOut) {
        match control {
            Control::Offer(offer) => self.on_offer(now, from, &offer, net),
            Control::Repairing { transfer, pieces } => {
                let inbound = self.transfers.get_mut(&(transfer, from));
                if let Some(gaps) = inbound.and_then(|inbound| inbound.gaps_mut()) {
                    gaps.on_repairing(&pieces);
                }
            }
            Control::Release(transfer) if from.key.may_write() => self.end((transfer, from), None),
            Control::Probe(stamp) => {
                self.host.port.age(now);
                let report = self.host.report(now, from, Some(stamp));
                net.control(from.addr, from.key, Control::Probed(report));
            }
            _ => {}
        }
    }

    pub fn on_data(&mut self, now: Time, from: Source, data: Data<'_>, net: &mut NetOut) {
        let (key, host) = ((data.transfer, from), &mut self.host);
        let wire_bytes = data.payload.len() + DATA_OVERHEAD_BYTES;
        host.strain.on_packet(now, Duration::from_micros(data.held.in_socket_us.into()));
        host.arrivals.note(now, from, data.stamp);
        if let Some(inbound) = self.transfers.get_mut(&key) {
            let delay_us = inbound.heard_data(now, data);
            let skipped = inbound.on_piece(now, data, &mut host.rng);
            host.port.on_packet(now, wire_bytes, delay_us, skipped);
            let held_us = data.held.by_writer_us.saturating_add(data.held.in_socket_us);
            host.port.note_lateness(held_us.saturating_add(delay_us.unwrap_or(0)));
            if data.repair || data.payload.len() == inbound.chunk.size as usize {
                host.port.note_blind();
            }
            host.port.attribute(&mut inbound.usage, wire_bytes);
            host.follow_up(now, key, inbound, None, net);
        } else if from.key.may_write() {
            let skipped = self.ended.on_piece(key, data.index);
            host.port.on_packet(now, wire_bytes, None, skipped.unwrap_or(0));
            if skipped.is_none() {
                self.early.hold(now, key, data);
            }
        }
    }

    /// Sends the NACKs that are due and drops dead writers' transfers. Returns when to call again.
    pub fn poll(&mut self, now: Time, net: &mut NetOut) -> Time {
        for _ in 0..MAX_TIMERS_PER_POLL {
            let host = &mut self.host;
            let Some(key @ (transfer, writer)) = host.timers.due(now) else { break };
            let inbound = self.transfers.get_mut(&key).expect("a timer ends with its transfer");
            if inbound.expires_at() <= now {
                // Not marked as ended: a writer that was only paused may take it up again.
                self.forget(key);
                continue;
            }
            if let Some((stamp, at)) = host.arrivals.of(writer) {
                inbound.allow_for_queue(stamp, at);
            }
            let most = inbound.room_in_pieces(host.allowance());
            let nack = inbound.gaps_mut().and_then(|gaps| gaps.poll(now, most, &mut host.rng));
            if let Some((settled, pieces)) = nack {
                let nack = Nack { transfer, settled, pieces };
                net.control(writer.addr, writer.key, Control::Nack(nack));
            }
            host.timers.set(key, &mut inbound.timer, Time::NEVER);
            host.follow_up(now, key, inbound, None, net);
        }
        self.host.timers.next()
    }

    /// A whole chunk of which we are a keeper. It counts against memory until its first report.
    pub fn next_keep(&mut self) -> Option<Keep> {
        self.host.keeps.pop_front()
    }

    /// Passes a kept chunk's progress to its writer, if that still cares.
    pub fn report(&mut self, now: Time, ticket: Ticket, stage: Stage, net: &mut NetOut) {
        let host = &mut self.host;
        host.backlog.done(now, ticket);
        let Some(&key) = host.tickets.get(&ticket) else { return };
        let inbound = self.transfers.get_mut(&key).expect("a ticket ends with its transfer");
        if let State::Handed { stage: reached, .. } = &mut inbound.state
            && reached.replace(stage) != Some(stage)
            && (inbound.talkative || matches!(stage, Stage::Decided(_) | Stage::Failed(_)))
        {
            host.send_status(now, key, inbound, None, net);
        }
    }

    fn on_offer(&mut self, now: Time, from: Source, offer: &Offer, net: &mut NetOut) {
        let key = (offer.transfer, from);
        let duty = offer.duties.iter().find(|duty| duty.server == self.host.config.me);
        if from.key.may_write() {
            self.release_before(from, offer);
        }
        self.host.port.age(now);
        let known = self.transfers.get(&key);
        if known.is_some_and(|inbound| offer.serial <= inbound.serial) {
            return;
        }
        let Some(&duty) = duty else { return self.end(key, None) };
        let refusal = match (known, self.ended.get(key)) {
            // A spare is not promoted while its copy could not count.
            (Some(inbound), _) if duty.keep && !inbound.keep && inbound.gaps().is_some() => {
                self.host.refusal.filter(|&refusal| refusal != Refusal::Busy)
            }
            (Some(_), _) => None,
            (None, Some(None)) => return,
            (None, Some(refusal)) => refusal,
            (None, None) => self.refusal_of(now, from, offer, duty.keep),
        };
        if let Some(refusal) = refusal {
            self.end(key, Some(refusal));
            let progress = Progress::Reached(Stage::Failed(refusal));
            let report = self.host.report(now, from, Some(offer.stamp));
            let status =
                Status { transfer: offer.transfer, serial: offer.serial, progress, report };
            return net.control(from.addr, from.key, Control::Status(status));
        }
        let host = &mut self.host;
        let inbound = self.transfers.entry(key).or_insert_with(|| {
            let size = offer.chunk.size as usize;
            host.assembling_bytes += size;
            let mut inbound = Inbound::new(now, offer, (self.assembler)(size));
            for early in self.early.take(now, key) {
                let (index, stamp, payload) = (early.index, early.stamp, &early.payload[..]);
                let data = Data {
                    transfer: offer.transfer,
                    index,
                    repair: false,
                    stamp,
                    held: Held::default(),
                    payload,
                };
                inbound.on_piece(now, data, &mut host.rng);
            }
            Box::new(inbound)
        });
        inbound.on_offer(now, offer, duty, host.port.queueing());
        host.follow_up(now, key, inbound, duty.answer.then_some(offer.stamp), net);
    }

    fn refusal_of(
        &mut self,
        now: Time,
        from: Source,
        offer: &Offer,
        keep: bool,
    ) -> Option<Refusal> {
        let (size, held) = (offer.chunk.size as usize, self.host.held_bytes());
        if size > MAX_CHUNK_BYTES || usize::from(offer.piece_bytes) < MIN_PIECE_BYTES {
            return Some(Refusal::Denied);
        }
        // Spares are a luxury, and must not crowd out keepers.
        let room = self.host.config.memory_bytes / if keep { 1 } else { 2 };
        let full = self.transfers.len() >= MAX_TRANSFERS || (held > 0 && held + size > room);
        let refusal = self.host.refusal_for(now, from);
        if keep && refusal.is_none() {
            self.host.wanted_bytes = if full { size } else { 0 };
        }
        refusal.or(full.then_some(Refusal::Busy))
    }

    /// Makes up for lost releases, each of which would hold a chunk's memory until the timeout.
    fn release_before(&mut self, from: Source, offer: &Offer) {
        // Writers start at random IDs, so those of others, or of an earlier run, are far away.
        const REACH: u64 = 1 << 20;
        let oldest = offer.transfer.0.saturating_sub(offer.oldest_open.into());
        let nobody = Source { addr: Addr::new(0.into(), 0), key: KeyId(0) };
        let range =
            (TransferId(oldest.saturating_sub(REACH)), nobody)..(TransferId(oldest), nobody);
        let keys = self.transfers.range(range).map(|(key, _)| *key);
        for key in keys.filter(|key| key.1 == from).collect::<Vec<_>>() {
            self.end(key, None);
        }
    }

    fn end(&mut self, key: Key, refusal: Option<Refusal>) {
        self.forget(key);
        if key.1.key.may_write() {
            self.ended.insert(key, refusal);
        }
    }

    fn forget(&mut self, key: Key) {
        let Some(mut inbound) = self.transfers.remove(&key) else { return };
        self.host.timers.set(key, &mut inbound.timer, Time::NEVER);
        self.host.set_flowing(key.1, &mut inbound, false);
        match inbound.state {
            State::Receiving { .. } => self.host.assembling_bytes -= inbound.chunk.size as usize,
            State::Handed { ticket, .. } => _ = self.host.tickets.remove(&ticket),
        }
    }
}

impl Host {
    fn held_bytes(&self) -> usize {
        self.assembling_bytes + self.backlog.bytes()
    }

    fn allowance(&self) -> Allowance {
        let room = self.config.socket_bytes / 2 / self.flowing.max(2);
        Allowance { room, share: self.port.share() }
    }

    fn refusal_for(&self, now: Time, writer: Source) -> Option<Refusal> {
        if !writer.key.may_write() {
            return Some(Refusal::Denied);
        }
        let held = self.held_bytes();
        let full = self.wanted_bytes > 0
            && held > 0
            && held + self.wanted_bytes > self.config.memory_bytes;
        let behind = self.backlog.longest_wait(now) > MAX_DISK_WAIT;
        self.refusal.or((full || behind).then_some(Refusal::Busy))
    }

    fn report(&self, now: Time, writer: Source, echo: Option<Stamp>) -> Report {
        Report {
            server: self.config.me,
            echo,
            arrived: self.arrivals.of(writer).map(|(stamp, _)| stamp),
            refusal: self.refusal_for(now, writer),
            share_kb_s: to_kb_s(self.port.share()),
            capacity_kb_s: to_kb_s(self.port.capacity()),
            load_percent: (self.port.load().max(self.strain.level(now)) * 100.0) as u8,
            disk_us: self.backlog.expected_wait(now).as_micros().try_into().unwrap_or(u32::MAX),
        }
    }

    /// Does what any change to a transfer may call for. `echo` is set if the writer asked.
    fn follow_up(
        &mut self,
        now: Time,
        key: Key,
        inbound: &mut Inbound,
        echo: Option<Stamp>,
        net: &mut NetOut,
    ) {
        self.set_flowing(key.1, inbound, inbound.expects_data());
        let whole = inbound.is_ready_to_keep();
        if whole {
            self.hand_over(now, key, inbound);
        }
        if echo.is_some() || (whole && inbound.talkative) || inbound.owes_credit(self.port.share())
        {
            self.send_status(now, key, inbound, echo, net);
        }
        let wake_at = inbound.wake_at();
        self.timers.hasten(key, &mut inbound.timer, wake_at);
    }

    fn set_flowing(&mut self, writer: Source, inbound: &mut Inbound, flowing: bool) {
        if std::mem::replace(&mut inbound.flowing, flowing) == flowing {
            return;
        }
        let of_writer = self.writers.entry(writer).or_default();
        for count in [&mut *of_writer, &mut self.flowing] {
            *count = if flowing { *count + 1 } else { *count - 1 };
        }
        if *of_writer == 0 {
            self.writers.remove(&writer);
        }
        self.port.set_writers(self.writers.len());
    }

    fn hand_over(&mut self, now: Time, key: Key, inbound: &mut Inbound) {
        self.tickets_issued += 1;
        let (ticket, chunk) = (Ticket(self.tickets_issued), inbound.chunk.clone());
        let handed = State::Handed { ticket, stage: None };
        if let State::Receiving { assembly, .. } = std::mem::replace(&mut inbound.state, handed) {
            self.assembling_bytes -= chunk.size as usize;
            self.backlog.add(now, ticket, chunk.size as usize);
            self.tickets.insert(ticket, key);
            self.keeps.push_back(Keep {
                ticket,
                chunk,
                bytes: assembly.finish(),
                suspects: inbound.suspects,
            });
        }
    }

    fn send_status(
        &self,
        now: Time,
        (transfer, writer): Key,
        inbound: &mut Inbound,
        echo: Option<Stamp>,
        net: &mut NetOut,
    ) {
        let (progress, report) = (inbound.grant(self.allowance()), self.report(now, writer, echo));
        let status = Status { transfer, serial: inbound.serial, progress, report };
        net.control(writer.addr, writer.key, Control::Status(status));
    }
}
