//! What a server answers without the log: reads, `Ask`s, its map, and requests to scrub.

use std::collections::{BTreeMap, BTreeSet};

use chunkcast_store::{Done, Failure, Job};
use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{
    Chunk, ChunkId, Control, DiskNumber, Grant, Holder, Holding, KeyFingerprint, MAX_CHUNK_BYTES,
    Message, NetOut, Receipt, Record, Refusal, Reply, Request, Requester, Role, Slice, Source,
    StreamEvent, StreamId, Time, timeouts,
};

use super::ServerCore;
use super::jobs::{Purpose, Read};
use super::lookups::Lookups;
use super::scrubber::ScrubReason;

/// How many `Ask`s wait for the disks at once. Further clients are told to wait.
const MAX_OPEN_ANSWERS: usize = 1024;
/// How many copies are read at once for writers. Further writers are told to wait.
const MAX_OPEN_VERIFICATIONS: usize = 64;
const MAX_SCRUB_REQUESTS: usize = 16;

/// The requests that are being answered.
#[derive(Default)]
pub struct Serving {
    pub lookups: Lookups,
    /// The streams that readers, admins and other servers have opened.
    connections: BTreeMap<StreamId, Connection>,
    scrub_requests: Vec<ScrubRequest>,
    /// The IDs that are being looked up to answer an `Ask`.
    answering: BTreeSet<(ChunkId, Source)>,
    /// When a copy that a reader found missing may next be looked up.
    locate_missing_at: Time,
    /// The copies that are being read to answer a writer's `Verify`.
    verifying: BTreeSet<(Chunk, Source)>,
    /// A receipt can take milliseconds to check, so a key may show only one false one in a tick.
    pub forgers: BTreeSet<KeyFingerprint>,
}

/// A request to scrub, which is answered when a walk with at least this number ends.
struct ScrubRequest {
    stream: StreamId,
    number: u64,
    walk: u64,
    scrub_reason: ScrubReason,
}

struct Connection {
    role: Role,
    key: KeyFingerprint,
    grant: Option<Box<Grant>>,
    /// A map is large and a request for it is not, so each stream gets only one.
    has_map: bool,
    /// The chunk whose receipt came just before the next request.
    proven: Option<Chunk>,
}

impl ServerCore {
    pub(super) fn on_accepted_stream(
        &mut self,
        now: Time,
        stream: StreamId,
        event: StreamEvent,
        net: &mut NetOut,
    ) {
        match event {
            StreamEvent::Up { peer, key, grant } => {
                grant.as_ref().inspect(|grant| self.data_path.on_grant(grant));
                self.serving.connections.insert(
                    stream,
                    Connection { role: peer, key, grant, has_map: false, proven: None },
                );
            }
            StreamEvent::Message(Message::Map(update)) => {
                match self.serving.connections.get(&stream).map(|it| it.role) {
                    Some(Role::Server(from)) => self.on_announced(now, from, update, net),
                    _ => self.close_stream(stream, net),
                }
            }
            StreamEvent::Message(Message::Request { number, request }) => {
                if let Some(reply) = self.on_request(now, stream, number, request, net) {
                    net.send(stream, Message::Reply { number, reply });
                }
            }
            StreamEvent::Message(Message::Proof(chunk, receipt)) => {
                self.on_proof(stream, chunk, &receipt)
            }
            StreamEvent::Message(Message::Ping) => {
                let status = self.attachment.status();
                net.send(stream, Message::Pong { status, majority_age_ms: None });
            }
            StreamEvent::BytesSent(size) => self.data_path.on_reply_sent(now, stream, size),
            StreamEvent::Message(_) | StreamEvent::Closed { .. } => self.close_stream(stream, net),
        }
    }

    fn on_proof(&mut self, stream: StreamId, chunk: Chunk, receipt: &Receipt) {
        let Serving { connections, forgers, .. } = &mut self.serving;
        let Some(connection) = connections.get_mut(&stream).filter(|it| !forgers.contains(&it.key))
        else {
            return;
        };
        let (trust, map) = (self.attachment.trust(), self.attachment.map());
        if trust.is_some_and(|trust| trust.is_committed(map, &chunk, receipt)) {
            connection.proven = Some(chunk);
        } else {
            forgers.insert(connection.key);
        }
    }

    pub(super) fn close_stream(&mut self, stream: StreamId, net: &mut NetOut) {
        net.close(stream);
        self.serving.connections.remove(&stream);
        self.data_path.on_stream_closed(stream);
        self.serving.scrub_requests.retain(|request| request.stream != stream);
    }

    /// The reply, unless it comes later.
    fn on_request(
        &mut self,
        now: Time,
        stream: StreamId,
        number: u64,
        request: Request,
        net: &mut NetOut,
    ) -> Option<Reply> {
        let busy = Reply::Refused(Refusal::Busy);
        let connection = self.serving.connections.get_mut(&stream)?;
        let (from, is_admin) =
            (Requester { key: connection.key, stream }, connection.role == Role::Admin);
        let may_read_any = matches!(connection.role, Role::Admin | Role::Server(_));
        let proven = connection.proven.take();
        let committed = match &request {
            Request::ReadCommitted(chunk) | Request::ReadSlice { chunk, committed: true, .. } => {
                may_read_any || proven.as_ref() == Some(chunk)
            }
            _ => false,
        };
        match request {
            Request::Read(chunk) | Request::ReadCommitted(chunk) => {
                let slice = Slice::whole(&chunk);
                self.queue_read(Read { from, number, chunk, slice, committed })
            }
            Request::ReadSlice { chunk, range, .. } => {
                let slice = Slice::covering(&chunk, &range);
                self.queue_read(Read { from, number, chunk, slice, committed })
            }
            Request::Lookup(ids) if self.serving.lookups.start(from, number, ids.len()) => {
                for id in ids {
                    let Some(record) = self.copies.unnoted_record(&id) else {
                        self.jobs.submit(Job::Lookup(id), Purpose::Lookup(from));
                        continue;
                    };
                    if let Some(reply) =
                        self.serving.lookups.on_done(from, Some(record.clone()), true)
                    {
                        net.send(stream, reply);
                    }
                }
                None
            }
            Request::Lookup(_) => Some(busy),
            Request::Map if self.rights.is_usurped => Some(Reply::Refused(Refusal::Unavailable)),
            Request::Map if std::mem::replace(&mut connection.has_map, true) => Some(busy),
            Request::Map => Some(Reply::Map(self.attachment.map().whole())),
            Request::Vitals => {
                let grant = connection.grant.clone();
                Some(Reply::Vitals(self.vitals_for(now, grant.as_deref())))
            }
            Request::Beamlines => Some(Reply::Beamlines(self.beamlines())),
            Request::HasReceipts(founders) => {
                Some(Reply::HasReceipts(self.has_receipts(&founders)))
            }
            Request::Scrub | Request::Discard if !is_admin => Some(Reply::Refused(Refusal::Denied)),
            Request::Scrub | Request::Discard
                if self.serving.scrub_requests.len() >= MAX_SCRUB_REQUESTS =>
            {
                Some(busy)
            }
            // Only the log that the disks belong to can say which copies it has no record of.
            Request::Discard
                if self.session_manager.session().is_none()
                    || self.custody.log_bindings.owes_report() =>
            {
                Some(Reply::Refused(Refusal::Unavailable))
            }
            Request::Scrub | Request::Discard => {
                let scrub_reason = if request == Request::Scrub {
                    ScrubReason::Urgent
                } else {
                    ScrubReason::Discard
                };
                let walk = self.healing.scrubber.request(scrub_reason);
                self.serving.scrub_requests.push(ScrubRequest {
                    stream,
                    number,
                    walk,
                    scrub_reason,
                });
                None
            }
            Request::Recovery(request) if is_admin => {
                self.on_recovery_request(now, (stream, number), request, net)
            }
            _ => Some(Reply::Refused(Refusal::Denied)),
        }
    }

    /// The refusal, if there is one.
    fn queue_read(&mut self, read: Read) -> Option<Reply> {
        if read.chunk.size as usize > MAX_CHUNK_BYTES {
            return Some(Reply::Refused(Refusal::Unavailable));
        }
        (!self.data_path.queue_read(read)).then_some(Reply::Refused(Refusal::Busy))
    }

    pub(super) fn answer_scrub_requests(
        &mut self,
        scrub_reason: ScrubReason,
        walk: u64,
        net: &mut NetOut,
    ) {
        let is_done = |request: &mut ScrubRequest| {
            request.walk <= walk
                && (request.scrub_reason == scrub_reason
                    || request.scrub_reason == ScrubReason::Urgent)
                && request.scrub_reason <= scrub_reason
        };
        for request in self.serving.scrub_requests.extract_if(.., is_done) {
            net.send(request.stream, Message::Reply { number: request.number, reply: Reply::Done });
        }
    }

    /// No walk ends on a server with no working disk.
    pub(super) fn refuse_scrub_requests(&mut self, net: &mut NetOut) {
        for ScrubRequest { stream, number, .. } in self.serving.scrub_requests.drain(..) {
            net.send(
                stream,
                Message::Reply { number, reply: Reply::Refused(Refusal::Unavailable) },
            );
        }
    }

    pub(super) fn on_read(
        &mut self,
        now: Time,
        mut read: Read,
        result: Result<Done, Failure>,
        net: &mut NetOut,
    ) {
        // The log's verdict may be known before the disk has its note.
        let record = self.copies.unnoted_record(&read.chunk.id);
        read.committed |=
            record.is_some_and(|it| it.chunk == read.chunk) || planted(Flaw::ServeBeforeCommit);
        let Some(reply) = self.data_path.on_read(now, &read, result) else { return };
        let reply = reply.unwrap_or_else(|failure| {
            match failure {
                Failure::Missing => self.ask_about_missing_copy(now, read.chunk.id, net),
                _ => self.on_unreadable(read.chunk, &failure),
            }
            Reply::Refused(Refusal::Unavailable)
        });
        // Servers read only to heal.
        let role = self.serving.connections.get(&read.from.stream).map(|it| it.role);
        if let (Reply::Bytes(bytes), false) = (&reply, matches!(role, Some(Role::Server(_)))) {
            self.gauges.on_read(read.from.key, bytes.len());
        }
        net.send(read.from.stream, Message::Reply { number: read.number, reply });
    }

    /// If the log sent the reader here, the log must learn that the copy is gone. But a reader can name
    /// any chunk, so its request alone never becomes a claim. The server looks the chunk up instead,
    /// which adds nothing to the log, and does so at a bounded rate.
    fn ask_about_missing_copy(&mut self, now: Time, id: ChunkId, net: &mut NetOut) {
        // A voter takes any message for a sign of life, and a broken server must be fenced.
        let may_ask = now >= self.serving.locate_missing_at && !self.disks.is_broken();
        if let Some(route) = self.attachment.route().filter(|_| may_ask) {
            self.serving.locate_missing_at = now + timeouts::MISSING_COPY_LOOKUP;
            net.send(route, Message::Request { number: 0, request: Request::Locate(id) });
        }
    }

    /// The voter's answer to [`Self::ask_about_missing_copy`].
    pub(super) fn on_located(&mut self, record: Record) {
        let me = self.config.location.server;
        let Some(member) = self.attachment.map().members.get(&me) else { return };
        let is_me = |it: &Holder| it.server == me && member.incarnations.contains(it.incarnation);
        if record.placement.holders.iter().any(is_me) {
            self.copies.inspect(record.chunk, &mut self.jobs);
        }
    }

    /// A job for a reader or a writer could not read the copy.
    fn on_unreadable(&mut self, chunk: Chunk, failure: &Failure) {
        match failure {
            Failure::Damaged => self.copies.on_damaged(chunk, &mut self.jobs),
            _ => self.copies.inspect(chunk, &mut self.jobs),
        }
    }

    /// If the disk is slow, the repeats of the question show the writer that the server is alive.
    pub(super) fn on_ask(&mut self, now: Time, from: Source, id: ChunkId, net: &mut NetOut) {
        if self.serving.answering.len() >= MAX_OPEN_ANSWERS
            || !self.serving.answering.insert((id.clone(), from))
        {
            return self.send_answer(from, id, Holding::Expecting, net);
        }
        // Judged now, not after the lookup: a copy that is at rest now has its note in the index.
        let otherwise = match self.copies.note_expected(&id) {
            Some(true) if self.in_touch(now) => Holding::Expecting,
            Some(_) => Holding::Undecided,
            None => Holding::Nothing,
        };
        // A writer that is told to wait asks again, so no search of all disks is needed for that.
        let only = self.disks.likeliest_for(&id).filter(|_| otherwise == Holding::Expecting);
        self.jobs.submit_to(
            only,
            Job::Lookup(id.clone()),
            Purpose::Answer { to: from, id, otherwise },
        );
    }

    /// A note outlives its copy, so a copy that may have been found damaged is read first.
    pub(super) fn answer_from_note(
        &mut self,
        now: Time,
        to: Source,
        (disk, record): (DiskNumber, Record),
        net: &mut NetOut,
    ) {
        let id = record.chunk.id.clone();
        if to.key.may_write()
            && (!self.disks.is_working(disk) || self.copies.may_be_damaged(&record.chunk))
        {
            self.serving.answering.remove(&(id, to));
            return self.on_verify(now, to, record.chunk, net);
        }
        // A receipt may not fit in a datagram, and a writer asks a voter anyway.
        self.answer(to, id, Holding::Noted(Record { receipt: None, ..record }), net);
    }

    pub(super) fn answer(&mut self, to: Source, id: ChunkId, holding: Holding, net: &mut NetOut) {
        self.serving.answering.remove(&(id.clone(), to));
        self.send_answer(to, id, holding, net);
    }

    /// A writer that has no verdict from this holder wants proof of this copy before it drops its bytes.
    /// The server answers at once even if it must wait for its disk, to show that it is alive.
    pub(super) fn on_verify(&mut self, now: Time, from: Source, chunk: Chunk, net: &mut NetOut) {
        if !from.key.may_write() {
            return;
        }
        let verdict_is_coming = self.copies.in_progress(&chunk) && self.in_touch(now);
        if !verdict_is_coming
            && self.serving.verifying.len() < MAX_OPEN_VERIFICATIONS
            && self.serving.verifying.insert((chunk.clone(), from))
        {
            self.jobs.submit(Job::Verify(chunk.clone()), Purpose::Verify { to: from, chunk });
        } else {
            self.send_answer(from, chunk.id, Holding::Expecting, net);
        }
    }

    /// The disk with the good copy must have the note too, or the server could not serve the chunk in
    /// a minority.
    pub(super) fn on_verified(
        &mut self,
        to: Source,
        chunk: Chunk,
        good_on: Result<DiskNumber, Failure>,
        net: &mut NetOut,
    ) {
        match good_on {
            Ok(disk) => {
                let lookup = Job::Lookup(chunk.id.clone());
                self.jobs.submit_to(Some(disk), lookup, Purpose::VerifyNote { to, chunk });
            }
            Err(failure) => {
                self.on_unreadable(chunk.clone(), &failure);
                self.answer_verify(to, chunk, Holding::Nothing, net);
            }
        }
    }

    pub(super) fn on_note_found(
        &mut self,
        now: Time,
        (to, chunk): (Source, Chunk),
        result: Result<Done, Failure>,
        net: &mut NetOut,
    ) {
        let is_noted = matches!(result, Ok(Done::Found(Some(note))) if note.chunk == chunk);
        let holding = match is_noted {
            true if !self.copies.is_found_damaged(&chunk) => {
                self.copies.vouched.add(&chunk);
                Holding::Verified(chunk.digest)
            }
            _ if self.copies.in_progress(&chunk) && self.in_touch(now) => Holding::Expecting,
            _ => Holding::Undecided,
        };
        self.answer_verify(to, chunk, holding, net);
    }

    fn answer_verify(&mut self, to: Source, chunk: Chunk, holding: Holding, net: &mut NetOut) {
        self.serving.verifying.remove(&(chunk.clone(), to));
        self.send_answer(to, chunk.id, holding, net);
    }

    pub(super) fn send_answer(&self, to: Source, id: ChunkId, holding: Holding, net: &mut NetOut) {
        let server = self.config.location.server;
        net.control(to.addr, to.key, Control::Answer { id, server, holding });
    }
}
