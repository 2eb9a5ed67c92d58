//! The data path: chunks' bytes on their way from writers to the disks, and from the disks to readers.
//!
//! It knows nothing of the log, the session, scrubbing or recovery. The rest of the core sees only
//! whole chunks, and never a packet.
//!
//! ```text
//!            events                                    effects
//! packets    on_pieces, on_control ────►┌──────────┐─► next_received    a chunk to store and claim
//! the core   on_stage, poll's refusal ─►│ DataPath │─► submit_jobs      parts to write, chunks to read
//! readers    queue_read, on_reply_sent ►│          │─► poll             statuses and NACKs
//! the disks  on_read, on_written_ahead ►└──────────┘─► on_read          a reader's reply
//! ```

mod metrics;
mod reads;
mod write_ahead;

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use chunkcast_store::{Done, Failure, Job, PartialRecord};
use chunkcast_transfer::{ArrivalId, Keep, Receiver, ReceiverConfig, Ticket};
use chunkcast_wire::{
    Assembler, BeamlineVitals, Chunk, ClusterMap, Coalescing, Control, Destination, Digest,
    DiskClass, Grant, Ingest, KeyId, Message, NetOut, Offer, Pieces, Refusal, Reply, Source, Stage,
    StreamId, Suspects, Time, TransferId,
};

use self::metrics::Metrics;
pub use self::metrics::WriteTimes;
use self::reads::ReadQueue;
use self::write_ahead::WriteAhead;
use super::config::ServerConfig;
use super::jobs::{Jobs, Purpose, Read};

/// Over this range of chunks received a second, the server goes from answering each event at once
/// to gathering them into batches.
const COALESCE_CHUNKS_PER_S: Range<f64> = 400.0..1400.0;
/// The same for the bytes that it hears, from a rate that lone writes do not reach. Data waits no
/// longer than [`LONGEST_GATHERING_OF_BYTES`], by when a turn's own cost is small.
const COALESCE_BYTES_PER_S: Range<f64> = 0.8e9..2.0e9;
const LONGEST_GATHERING_OF_BYTES: Duration = Duration::from_micros(300);

/// A whole chunk of which this server is a keeper. Its bytes are **not yet verified**: the store
/// hashes what it writes.
pub struct Received {
    pub key: KeyId,
    pub chunk: Chunk,
    pub bytes: Bytes,
    /// For [`DataPath::on_stage`]. The bytes count against memory until the first stage.
    pub ticket: Ticket,
    pub suspects: Option<Suspects>,
    /// What has been written ahead.
    pub partial: Option<PartialRecord>,
    /// See [`Keep::turn`].
    pub turn: u64,
}

/// Events may come in any order. After each batch of them, drain [`Self::next_received`], then call
/// [`Self::submit_jobs`], and last [`Self::poll`].
pub struct DataPath {
    receiver: Receiver,
    write_ahead: WriteAhead,
    reads: ReadQueue,
    coalescing: Coalescing,
    /// The chunks received that `coalescing` has yet to count.
    newly_received: u64,
    byte_coalescing: Coalescing,
    metrics: Metrics,
}

impl DataPath {
    /// It refuses writes until [`Self::poll`] is told otherwise.
    pub fn new(config: &ServerConfig, assembler: Assembler) -> DataPath {
        let ServerConfig { location, memory_bytes, socket_bytes, link_bits, seed, .. } = *config;
        let read_bytes = memory_bytes - config.write_memory_bytes();
        let (me, memory_bytes) = (location.server, memory_bytes - read_bytes);
        let receiving = ReceiverConfig { me, memory_bytes, socket_bytes, link_bits, seed };
        let mut receiver = Receiver::new(receiving, assembler);
        receiver.set_refusal(Some(Refusal::Unavailable));
        DataPath {
            receiver,
            write_ahead: WriteAhead::default(),
            reads: ReadQueue::new(read_bytes),
            coalescing: Coalescing::new(COALESCE_CHUNKS_PER_S),
            newly_received: 0,
            byte_coalescing: Coalescing::new(COALESCE_BYTES_PER_S),
            metrics: Metrics::default(),
        }
    }

    /// A run of authenticated packets of one transfer.
    pub fn on_pieces(&mut self, now: Time, from: Source, pieces: &Pieces<'_>) {
        self.metrics.on_pieces(pieces.indexes.len() as u64, pieces.repair);
        self.byte_coalescing.count(now, pieces.bytes() as u64);
        self.receiver.on_pieces(now, from, pieces);
    }

    /// See [`chunkcast_wire::Core::destination`].
    pub fn destination(&self, from: Source, transfer: TransferId) -> Option<Destination> {
        self.receiver.destination(from, transfer)
    }

    /// A control datagram. Those that concern no transfer are ignored.
    pub fn on_control(&mut self, now: Time, from: Source, control: Control) {
        self.receiver.on_control(now, from, control);
    }

    /// Takes an offer that the key may make. If it is of a chain, tells the driver where its data goes on to.
    pub fn on_offer(
        &mut self,
        now: Time,
        from: Source,
        offer: Offer,
        map: &ClusterMap,
        net: &mut NetOut,
    ) {
        let (key, is_chained) = ((from, offer.transfer), offer.chained);
        self.receiver.on_control(now, from, Control::Offer(offer));
        if is_chained {
            let addr_of = |server| Some(map.location(server)?.addr);
            net.onward.push((key, self.receiver.onward(key, addr_of)));
        }
    }

    pub fn refuse(&mut self, from: Source, offer: &Offer, refusal: Refusal) {
        self.count_refusal(from);
        self.receiver.refuse(from, offer, refusal);
    }

    pub fn set_log_is_behind(&mut self, is_behind: bool) {
        self.receiver.set_log_is_behind(is_behind);
    }

    pub fn count_refusal(&mut self, from: Source) {
        self.metrics.of(from.key.beamline()).refused += 1;
    }

    /// See [`chunkcast_wire::Core::on_receive_time`].
    pub fn on_receive_time(&mut self, now: Time, busy: Duration, host_load: f64) {
        self.receiver.on_receive_time(now, busy, host_load);
    }

    /// How far a received chunk has come, for its writer.
    pub fn on_stage(&mut self, now: Time, ticket: Ticket, stage: Stage) {
        self.metrics.on_stage(now, ticket, stage);
        self.receiver.report(now, ticket, stage);
    }

    pub fn set_disk_class(&mut self, class: DiskClass) {
        self.receiver.set_disk_class(class);
    }

    /// See [`Receiver::retract_verdicts`].
    pub fn retract_verdicts(&mut self, now: Time, is_lost: impl Fn(&Digest) -> bool) {
        self.receiver.retract_verdicts(now, is_lost);
    }

    /// A job for [`Purpose::WriteAhead`] has ended, well or not.
    pub fn on_written_ahead(&mut self, arrival: ArrivalId) {
        self.write_ahead.on_job_done(arrival);
    }

    /// False if the reader has too many reads waiting.
    pub fn queue_read(&mut self, read: Read) -> bool {
        self.reads.push(read)
    }

    /// A job for [`Purpose::Read`] has ended. Returns what to reply, unless the stream has closed.
    /// The bytes go out only if the copy has a note, or [`Read::committed`] is set.
    pub fn on_read(
        &mut self,
        now: Time,
        read: &Read,
        result: Result<Done, Failure>,
    ) -> Option<Result<Reply, Failure>> {
        let (stream, size) = (read.from.stream, read.slice.encoded_bytes());
        if !self.reads.on_read(now, read) {
            return None;
        }
        let reply = result.map(|done| match done {
            Done::Read { bytes, noted } if noted || read.committed => Reply::Bytes(bytes),
            _ => Reply::Undecided,
        });
        match &reply {
            Ok(Reply::Bytes(bytes)) => {
                self.metrics.served_bytes += bytes.len() as u64;
                self.metrics.of(read.from.key.beamline()).served_bytes += bytes.len() as u64;
            }
            _ => self.reads.release(now, stream, size),
        }
        Some(reply)
    }

    /// A reply with `size` bytes of a chunk has left the send queue, which frees its memory.
    pub fn on_reply_sent(&mut self, now: Time, stream: StreamId, size: usize) {
        self.reads.release(now, stream, size);
    }

    pub fn on_reply_leaving(&mut self, now: Time, stream: StreamId) {
        self.reads.on_leaving(now, stream);
    }

    pub fn on_stream_closed(&mut self, stream: StreamId) {
        self.reads.on_closed(stream);
    }

    /// Call a few times a second, and then close each [`Self::stalled_reader`].
    pub fn on_tick(&mut self, now: Time) {
        self.write_ahead.measure_rate(now, self.metrics.ingest.kept_bytes);
        self.write_ahead.on_tick(now);
        self.reads.on_tick(now);
    }

    /// A stream that holds memory and takes no replies. It is named until it is closed.
    pub fn stalled_reader(&self, now: Time) -> Option<StreamId> {
        self.reads.stalled_stream(now)
    }

    pub fn next_received(&mut self, now: Time) -> Option<Received> {
        let Keep { ticket, key, chunk, bytes, suspects, offered_at, arrival, turn } =
            self.receiver.next_keep()?;
        self.newly_received += 1;
        self.metrics.on_keep(offered_at..now, ticket, chunk.size, key.beamline());
        let partial = arrival.and_then(|id| self.write_ahead.take(id));
        Some(Received { key, chunk, bytes, ticket, suspects, partial, turn })
    }

    /// Writes ahead if the disks have no queue, and starts the reads that there is memory for.
    pub fn submit_jobs(&mut self, now: Time, jobs: &mut Jobs) {
        self.coalescing.count(now, std::mem::take(&mut self.newly_received));
        self.byte_coalescing.count(now, 0);
        self.write_ahead.wants_large_parts = !self.byte_coalescing.gathering().is_zero();
        while let Some((id, arrival)) = self.receiver.next_arrival() {
            self.write_ahead.on_arrival(now, id, arrival, jobs);
        }
        while let Some(read) = self.reads.start_next(now, |key| self.receiver.outranks(key)) {
            jobs.submit(Job::read(read.chunk.clone(), read.slice), Purpose::Read(read));
        }
    }

    /// Sends the statuses, NACKs and refusals of reads that are due, and returns when to call again. New transfers get
    /// the `refusal`, if there is one, and open ones go on.
    pub fn poll(&mut self, now: Time, refusal: Option<Refusal>, net: &mut NetOut) -> Time {
        while let Some(Read { from, number, .. }) = self.reads.next_refused() {
            net.send(from.stream, Message::Reply { number, reply: Reply::Refused(Refusal::Busy) });
        }
        self.receiver.set_refusal(refusal);
        let sent = net.transmits.len();
        let wake = self.receiver.poll(now, net);
        self.metrics.on_sent(&net.transmits[sent..]);
        wake
    }

    /// See [`chunkcast_wire::Core::gather_for`].
    pub fn gather_for(&self) -> Duration {
        let for_bytes = self.byte_coalescing.gathering().min(LONGEST_GATHERING_OF_BYTES);
        let for_chunks = self.coalescing.gathering();
        // The data of a chain waits at each of its three servers.
        let longest =
            if self.receiver.has_chains() { LONGEST_GATHERING_OF_BYTES } else { for_chunks };
        for_chunks.min(longest).max(for_bytes)
    }

    /// Whether ingest uses most of the port, the memory or the disk, so that healing should yield.
    pub fn is_busy(&self) -> bool {
        self.receiver.is_busy()
    }

    /// The memory that incoming chunks take.
    pub fn held_bytes(&self) -> usize {
        self.receiver.held_bytes()
    }

    pub fn ingest(&self) -> Ingest {
        self.metrics.ingest
    }

    /// Gives a beamline's name, for its counts.
    pub fn on_grant(&mut self, grant: &Grant) {
        self.metrics.on_grant(grant);
    }

    pub fn beamlines(&self) -> Vec<BeamlineVitals> {
        self.metrics.beamlines()
    }

    pub fn write_times(&self) -> WriteTimes {
        WriteTimes { any_under_way: self.held_bytes() > 0, ..self.metrics.write_times }
    }

    pub fn served_bytes(&self) -> u64 {
        self.metrics.served_bytes
    }
}
