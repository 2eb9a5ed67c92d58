//! What arrives on streams, and who may say what.

use chunkcast_placement::{Command, RunNote};
use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{
    Chunk, Crowd, GroupRequest, Message, NetOut, Receipt, Refusal, Reply, Request, Requester, Role,
    ServerId, StreamEvent, StreamId, Time, timeouts,
};

use super::VoterCore;
use crate::channel::Channel;
use crate::queries::Asker;
use crate::voter_message::{LogIdentity, VoterMessage};

/// How many replaced copies a server is reminded of in answer to one ping.
const REMINDERS_PER_PING: usize = 64;
/// Each server has a few proofs out at a time.
const MAX_POSTPONED: usize = 4096;

/// What only a recovery sends, and is judged by the records before anything else is done with it.
pub(super) enum Postponed {
    Proof(ServerId, Chunk, Box<Receipt>),
}

impl VoterCore {
    /// The store has more rows in memory, or has been replaced.
    pub(super) fn on_fetched(&mut self, now: Time) {
        self.queries.on_fetched();
        for message in std::mem::take(&mut self.postponed) {
            self.handle_once_fetched(now, message);
        }
    }

    fn postpone(&mut self, now: Time, message: Postponed) {
        if self.postponed.len() < MAX_POSTPONED && self.applier.records.has_room_to_fetch() {
            self.handle_once_fetched(now, message);
        }
    }

    fn handle_once_fetched(&mut self, now: Time, message: Postponed) {
        let records = &mut self.applier.records;
        match message {
            Postponed::Proof(server, chunk, receipt) if records.fetch(&chunk.id) => {
                self.on_proof(now, server, chunk, &receipt)
            }
            message => self.postponed.push(message),
        }
    }

    /// On a stream that this voter opened. Only answers to its probes and counts come back on those.
    pub(super) fn on_peer_event(
        &mut self,
        now: Time,
        stream: StreamId,
        event: StreamEvent,
        net: &mut NetOut,
    ) {
        let Some((server, channel)) = self.peers.owner(stream) else { return };
        match event {
            StreamEvent::Up { peer, .. } if peer != Role::Server(server) => {
                tracing::warn!(%server, ?peer, "somebody else answers at a voter's address");
                net.close(stream);
                self.peers.on_closed(now, server, channel);
            }
            StreamEvent::Up { .. } => {
                self.peers.on_up(now, server, channel);
                if channel == Channel::Bulk
                    && let Some(boots) = self.boots.counts.history()
                {
                    net.send(stream, VoterMessage::Gossip(boots).message());
                }
            }
            StreamEvent::Message(Message::Voter(bytes)) => match VoterMessage::decode(&bytes) {
                Some(VoterMessage::Echo { floor }) => {
                    let can_vote = floor.is_some_and(|floor| self.replica.last_entry() >= floor);
                    self.peers.on_echo(now, server, channel, can_vote);
                    self.boots.counts_are_saved = false;
                }
                Some(VoterMessage::WentBack) if self.is_voter(server) => {
                    self.boots.went_back_says = Some(server.to_string());
                }
                _ => {}
            },
            StreamEvent::Closed { .. } => {
                if self.peers.on_closed(now, server, channel) && channel == Channel::Control {
                    self.replica.on_peer_lost(now, server);
                    if let Some(leader_state) = &mut self.leader_state {
                        leader_state.liveness.on_voter_lost(server);
                    }
                }
                self.on_stream_to_peer_lost(now, server, channel);
            }
            StreamEvent::Message(_) | StreamEvent::BytesSent(_) => {}
        }
    }

    pub(super) fn on_connection_event(
        &mut self,
        now: Time,
        stream: StreamId,
        event: StreamEvent,
        net: &mut NetOut,
    ) {
        match event {
            StreamEvent::Up { peer, key, grant } => {
                self.doubts.on_peer(peer);
                self.writer_reports.on_up(stream, grant);
                if let Role::Server(server) = peer {
                    self.silences.on_stream_from(server);
                }
                self.connections.arrive(now, stream, peer, key, net)
            }
            StreamEvent::Closed { .. } => {
                self.release_holds(now, stream);
                if let Some(server) = self.connections.leave(stream) {
                    self.report_sessions(now, vec![(server, None)], net);
                }
            }
            StreamEvent::BytesSent(_) => {}
            StreamEvent::Message(message) => {
                if let Some((role, key)) = self.connections.hear(now, stream)
                    && !self.on_message(now, Requester { key, stream }, role, message, net)
                {
                    tracing::warn!(?role, "closed a stream whose peer said what it may not");
                    self.connections.expel(stream, net);
                }
            }
        }
    }

    /// Returns whether the sender may say this.
    fn on_message(
        &mut self,
        now: Time,
        from: Requester,
        role: Role,
        message: Message,
        net: &mut NetOut,
    ) -> bool {
        let stream = from.stream;
        let crowd = if matches!(role, Role::Server(_)) { Crowd::Servers } else { Crowd::Clients };
        match (&message, role) {
            (Message::Voter(_), _) => {}
            (Message::Claims(_), _) => self.cadence.on_heard(crowd),
            // Outcomes that wait are for the stream that the server used until now, and precede any answer.
            (_, Role::Server(server)) => self.connections.send_outcomes(server, net),
            _ => self.cadence.on_heard(crowd),
        }
        if let (Message::Attach { .. } | Message::Activate, Role::Writer | Role::Admin) =
            (&message, role)
        {
            net.send(stream, Message::FullServers(self.spaces.full().to_vec()));
        }
        match (message, role) {
            (Message::Attach { map_version, founding }, _) => {
                net.gather(stream, crowd);
                self.connections.attach(stream, map_version, founding, net);
            }
            (Message::Holds(holds), Role::Writer | Role::Admin) => {
                let note = self.run_notes.holds.on_holds(now, from, holds);
                return self.pass_on_hold(note);
            }
            (Message::HoldPage(page), Role::Writer | Role::Admin) => {
                let note = self.run_notes.holds.on_page(now, from, *page);
                return self.pass_on_hold(note);
            }
            (Message::WriterReport(report), Role::Writer | Role::Admin) if report.is_valid() => {
                self.writer_reports.on_report(now, from, *report)
            }
            (Message::Standby, _) => {
                self.writer_reports.forget(stream);
                self.connections.set_active(stream, false)
            }
            (Message::Activate, _) => {
                self.connections.set_active(stream, true);
                self.connections.ping(stream);
            }
            (Message::Ping, _) => {
                self.connections.ping(stream);
                // The server may have been attached elsewhere, or nowhere, when it was fenced.
                if let Role::Server(server) = role
                    && let (session @ 1.., false) = self.applier.state_machine.session(server)
                {
                    self.connections.tell(server, Message::SessionEnded { session }, net);
                }
                // Another process may have registered under its name.
                if let Role::Server(server) = role
                    && let Some(session) = self.connections.session_on(stream)
                    && session < self.applier.state_machine.session(server).0
                {
                    net.send(stream, Message::SessionEnded { session });
                }
                // It may also have missed the word that some of its copies were replaced.
                if let Role::Server(server) = role {
                    self.connections.update_position(server, &self.applier.state_machine);
                    let replaced = self.applier.state_machine.replaced_copies(server);
                    let chunks: Vec<_> = replaced.take(REMINDERS_PER_PING).cloned().collect();
                    if !chunks.is_empty() {
                        self.connections.tell(server, Message::Replaced(chunks), net);
                    }
                }
            }
            (Message::Request { number, request }, _) => {
                let asker = Asker { from, number };
                if let (Request::Lookup(_), Role::Writer | Role::Admin) = (&request, role) {
                    self.check_pace.on_check(stream);
                }
                match (&request, role) {
                    (Request::Holds { prefix }, Role::Admin) => {
                        let log = self.applier.state_machine.run_notes();
                        asker.reply(
                            Reply::Holds(self.run_notes.holds.heard_holds(now, log, prefix)),
                            net,
                        )
                    }
                    (&Request::NoteArchive { ref archive, is_damaged }, Role::Admin)
                        if !self.applier.state_machine.runs_version_2() =>
                    {
                        let archive = archive.clone();
                        self.run_notes.findings.apply(RunNote::Archive { archive, is_damaged });
                        asker.reply(Reply::Done, net)
                    }
                    _ => self.on_request(now, asker, role, request, net),
                }
            }
            (Message::Register(request, mut sites, build), Role::Server(server))
                if request.location.server == server =>
            {
                sites.truncate(chunkcast_wire::MAX_DISKS);
                self.intake.push(&Command::RegisterBuild(request, sites, build));
            }
            (Message::Progress(progress), Role::Server(server)) => {
                self.on_progress(now, (stream, server), progress, net);
            }
            (Message::Synced(synced), Role::Server(server)) => self.on_synced(server, synced, net),
            (Message::PositionSaved(position), Role::Server(server)) => {
                if self.applier.state_machine.index_to_save().is_some() {
                    self.intake.push(&Command::Saved { server, position });
                }
            }
            (Message::Claims(claims), Role::Server(server)) if claims.server == server => {
                self.claim_delays.on_claims(now, &claims);
                self.intake.push_claims(claims);
            }
            (Message::Unexplained { copies }, Role::Server(server)) => {
                if self.applier.state_machine.unexplained_copies(server) != copies {
                    self.intake.push(&Command::Unexplained { server, copies });
                }
            }
            (Message::Space(space), Role::Server(server)) => {
                let was_full = self.spaces.get(server).is_some_and(|it| it.is_full());
                self.spaces.on_report(server, space);
                // Writes may be waiting for this. The leader still gathers such news until its tick.
                if was_full && !space.is_full() && self.leader_state.is_none() {
                    self.share_spaces(now, net);
                }
            }
            (Message::Reported { session, complete, sites }, Role::Server(server)) => {
                self.on_reported((server, session), complete, &sites, net)
            }
            (Message::LacksRuns { session, runs, sites }, Role::Server(server)) => {
                if self.takes_word_of((server, session), &sites) {
                    self.on_lacks_runs((server, session), runs);
                }
            }
            (Message::Proof(chunk, receipt), Role::Server(server)) => {
                self.postpone(now, Postponed::Proof(server, chunk, Box::new(receipt)))
            }
            (Message::VoterInShortage, Role::Server(server)) => _ = self.shortages.insert(server),
            (Message::SeatIsEmpty, Role::Server(server)) => self.replica.on_empty_folder(server),
            (Message::Voter(bytes), Role::Server(server)) => match VoterMessage::decode(&bytes) {
                Some(VoterMessage::VoterCertificates(founding, voter_certificates)) => {
                    if !self.is_voter(server) {
                        self.voter_certificates.on_shown(
                            self.applier.state_machine.map(),
                            founding,
                            &voter_certificates,
                        );
                    }
                    return self.is_voter(server);
                }
                Some(voter_message) if self.is_voter(server) => {
                    self.races.on_bytes(server, bytes.len());
                    self.on_voter_message(now, stream, server, voter_message, net)
                }
                _ => return false,
            },
            _ => return false,
        }
        true
    }

    /// Whether the server is known to have a seat, or to have had one. No other is heard as a voter.
    fn is_voter(&self, server: ServerId) -> bool {
        self.replica.seats().all().any(|(_, seated)| seated == server)
            || self.voter_certificates.is_voter(self.applier.state_machine.map(), server)
    }

    fn on_request(
        &mut self,
        now: Time,
        asker: Asker,
        role: Role,
        request: Request,
        net: &mut NetOut,
    ) {
        let refusal = match request {
            Request::DrainAsOf { .. }
            | Request::Retire(_)
            | Request::RetireEvenIfAbsent(_)
            | Request::FindRetirable(_)
            | Request::Recovery(_)
            | Request::Decide { .. }
            | Request::Activate(_)
            | Request::Scrub
                if role != Role::Admin =>
            {
                Refusal::Denied
            }
            Request::Suspect(..) | Request::WhyBarred(_) | Request::Readmit { .. }
                if !matches!(role, Role::Writer | Role::Admin) =>
            {
                Refusal::Denied
            }
            _ if !self.queries.has_room(asker) => Refusal::Busy,
            Request::Catalogue { .. } if matches!(role, Role::Server(_)) => {
                return self.queries.skip_majority(asker, request);
            }
            Request::Retire(ref it) | Request::RetireEvenIfAbsent(ref it)
                if !self.config.verifier.verify(it) =>
            {
                Refusal::Denied
            }
            Request::Catalogue { .. } if role != Role::Admin => Refusal::Denied,
            Request::HeldRuns { .. } | Request::NoteArchive { .. } if role == Role::Admin => {
                return self.queries.await_majority(asker, request);
            }
            Request::Holds { .. } | Request::HeldRuns { .. } | Request::NoteArchive { .. } => {
                Refusal::Denied
            }
            Request::Decide { ref decision, .. }
                if !self.config.verifier.verify_decision(decision) =>
            {
                Refusal::Denied
            }
            Request::Scrub => return self.inspector.on_request(asker, net),
            Request::Recovery(request) => return self.on_recovery_request(asker, request, net),
            Request::FollowWhenNew { prefix, from, hold } => {
                return self.followers.hold(now, asker, (prefix, from), hold, &mut self.queries);
            }
            Request::FollowerGroup(ref it) if !it.is_valid() => Refusal::Denied,
            Request::FollowerGroup(GroupRequest::Peek(_)) => {
                return self.queries.skip_majority(asker, request);
            }
            Request::FollowerGroup(GroupRequest::List { .. }) => {
                return self.queries.await_majority(asker, request);
            }
            Request::FollowerGroup(GroupRequest::Outlook { ref group, patience_beats }) => {
                return asker
                    .reply(self.group_orders.outlook(group, patience_beats, &self.applier), net);
            }
            // Its group could be founded before the catalogue lists any, and be lost.
            Request::FollowerGroup(_)
                if self.applier.state_machine.catalogue().begun().is_none() =>
            {
                Refusal::Busy
            }
            Request::FollowerGroup(order) => {
                return self.group_orders.add(asker, order, &mut self.intake, net);
            }
            Request::Locate(_) if planted(Flaw::NotFoundFromLaggingVoter) => {
                return self.queries.skip_majority(asker, request);
            }
            Request::Locate(_)
            | Request::List { .. }
            | Request::Runs { .. }
            | Request::RetiredRuns { .. }
            | Request::WhyBarred(_)
            | Request::Readmit { .. }
            | Request::Quotas { .. }
            | Request::RunState(_)
            | Request::EvictedRun { .. }
            | Request::ArchivedRun { .. }
            | Request::Catalogue { .. }
            | Request::Damaged { .. }
            | Request::Doubts { .. }
            | Request::ListKnown { .. }
            | Request::Versions
            | Request::Decide { .. }
            | Request::Activate(_)
            | Request::Follow { .. }
            | Request::DrainAsOf { .. }
            | Request::FindRetirable(_)
            | Request::Retire(_)
            | Request::RetireEvenIfAbsent(_) => {
                if matches!(role, Role::Writer | Role::Admin) {
                    self.on_writers_lookup(&request);
                }
                return self.queries.await_majority(asker, request);
            }
            // A voter that may be on an old disk answers nothing until it has caught up.
            Request::Lookup(_) if !self.can_serve() || self.replica.is_recovering() => {
                return asker.reply(Reply::Unconfirmed(Vec::new()), net);
            }
            Request::KnownEviction(_) if !self.can_serve() || self.replica.is_recovering() => {
                return asker.reply(Reply::KnownEviction(None), net);
            }
            Request::KnownEviction(_) => return self.queries.skip_majority(asker, request),
            Request::Receipt(_) if !self.can_serve() || self.replica.is_recovering() => {
                return asker.reply(Reply::Receipt(None), net);
            }
            // A writer checks what holders have told it, so this voter is probably just behind. If it said
            // that it lacks those chunks, the writer would ask a majority about each by itself. A reader that
            // has no majority names one ID, and must not wait.
            Request::Lookup(ref ids)
                if matches!(role, Role::Writer | Role::Admin)
                    && ids.len() > 1
                    && self.replica.leader_in_touch().is_some()
                    && !ids.iter().all(|id| self.applier.records.has_in_memory(id)) =>
            {
                return self.queries.await_majority(asker, request);
            }
            // These need no majority, but are large, so they too wait for their turn.
            Request::Status | Request::Writers | Request::Lookup(_) | Request::Receipt(_) => {
                return self.queries.skip_majority(asker, request);
            }
            Request::Suspect(..) => return self.queries.skip_majority(asker, request),
            Request::Map if self.can_serve() => return self.queries.skip_majority(asker, request),
            Request::Map
            | Request::Read(_)
            | Request::ReadCommitted(_)
            | Request::ReadSlice { .. }
            | Request::Discard
            | Request::HasReceipts(_)
            | Request::Restrict(_)
            | Request::Restrictions
            | Request::StandingOrders
            | Request::Beamlines
            | Request::Vitals => Refusal::Unavailable,
        };
        asker.reply(Reply::Refused(refusal), net);
    }

    /// A voter that does not know its log's identity yet may follow this one. But if it leads, or
    /// wants to, with less than this one has applied, then it is of a new log.
    fn is_of_another_log(&self, stream: StreamId, voter_message: &VoterMessage) -> bool {
        let state_machine = &self.applier.state_machine;
        match (state_machine.founding(), self.connections.log_identity(stream), voter_message) {
            (Some(ours), Some(LogIdentity::To(theirs)), _) => ours != theirs,
            (Some(_), Some(LogIdentity::Unknown { last_index }), VoterMessage::Raft(message)) => {
                last_index < state_machine.index() && message.claims_the_lead()
            }
            _ => false,
        }
    }

    fn on_voter_message(
        &mut self,
        now: Time,
        stream: StreamId,
        from: ServerId,
        voter_message: VoterMessage,
        net: &mut NetOut,
    ) {
        let leads = self.replica.leader() == Some(from);
        let seated = leads || self.replica.seats().all().any(|(_, server)| server == from);
        if let VoterMessage::Belongs(log_identity, _) = voter_message {
            self.connections.set_log_identity(stream, log_identity);
        }
        match voter_message {
            _ if self.is_of_another_log(stream, &voter_message)
                || self.connections.is_behind(stream) => {}
            VoterMessage::Belongs(_, count) | VoterMessage::Probe(count)
                if self.boots.counts.is_behind(now, from, count) =>
            {
                self.connections.set_behind(stream);
                net.send(stream, VoterMessage::WentBack.message());
            }
            VoterMessage::Gossip(boots) => self.on_gossip(now, from, boots),
            VoterMessage::Hello(addr, channel) => {
                self.peers.on_hello(from, addr);
                if channel == Channel::Control {
                    net.prioritize(stream);
                }
            }
            VoterMessage::Moved(moved) if seated => {
                self.peers.on_moved(moved, self.applier.state_machine.map())
            }
            VoterMessage::Probe(_) => {
                self.boots.counts_are_saved = false;
                let floor = self.replica.floor().filter(|_| !self.unheard.contains(&from));
                net.send(stream, VoterMessage::Echo { floor }.message());
            }
            // The replica checks the seat itself, and tells a removed one that it was.
            VoterMessage::Raft(message) => {
                self.unheard.remove(&from);
                let committed = message.commit_index();
                self.replica.on_message(now, from, message);
                if self.replica.leader() == Some(from) {
                    self.gauge.on_leader_heard(now, committed, self.replica.commit_index());
                }
            }
            // Old disks can elect a second leader for a term, and Raft cannot tell the two apart.
            VoterMessage::RaftInDoubt(_, Some((at, closed)), _)
                if self.applier.state_machine.has_diverged_from(at, closed) =>
            {
                self.unheard.insert(from);
            }
            VoterMessage::RaftInDoubt(doubts, position, message) => {
                if position.is_some_and(|(_, closed)| closed) {
                    self.doubts.on_closed_log_heard(self.queries.last_token());
                }
                self.doubts.add(doubts);
                self.on_voter_message(now, stream, from, VoterMessage::Raft(message), net);
            }
            VoterMessage::Sessions(sessions) if seated => {
                if let Some(leader_state) = &mut self.leader_state {
                    leader_state.liveness.on_sessions(from, &sessions);
                }
            }
            VoterMessage::LogQueue { micros } if seated => {
                if let Some(leader_state) = &mut self.leader_state {
                    let delay = std::time::Duration::from_micros(micros.into());
                    leader_state.healer.on_log_queue(now, from, delay);
                }
            }
            VoterMessage::Forward(batch) if seated && self.replica.is_leader() => {
                // Closing the stream is how the sender learns that its commands were dropped.
                let queued = self.may_propose(from, &batch) && self.intake.push_batch(&batch);
                if !queued {
                    self.connections.expel(stream, net);
                }
            }
            VoterMessage::Retire(ref retirement) if seated && self.replica.is_leader() => {
                if self.config.verifier.verify(retirement) {
                    self.pass_on_retirement(now, voter_message, net);
                } else {
                    tracing::error!(%from, "a voter passed on a retirement that no admin signed");
                }
            }
            VoterMessage::Alive(servers) if seated => {
                if let Some(leader_state) = &mut self.leader_state {
                    leader_state.liveness.on_report(now, from, &servers);
                }
            }
            VoterMessage::Shortages(servers) if seated => {
                if let Some(leader_state) = &mut self.leader_state {
                    leader_state.liveness.on_shortages(now, &servers);
                }
            }
            VoterMessage::Spaces(reports) if seated && self.replica.is_leader() => {
                reports
                    .into_iter()
                    .for_each(|(server, space)| self.spaces.on_report(server, space));
            }
            VoterMessage::FullServers(full) if leads => self.on_full_servers(full, net),
            VoterMessage::TableDamaged(seat) if self.replica.seats().server(seat) == Some(from) => {
                if let Some(leader_state) = &mut self.leader_state {
                    leader_state.on_damaged(seat);
                }
            }
            // A learner that has no snapshot yet knows no seats, and clients ask it too.
            VoterMessage::Awaiting(servers) => self.awaited = (now, servers),
            VoterMessage::Hindered(lag_cause) if seated => {
                if let Some(leader_state) = &mut self.leader_state {
                    leader_state.on_lag(now, from, lag_cause);
                    self.watch_progress(now, net);
                }
            }
            VoterMessage::Lap { sent_ns, .. } if seated => {
                self.say(now, from, &VoterMessage::LapBack { sent_ns }, net)
            }
            VoterMessage::LapBack { sent_ns } => self.races.on_lap_back(now, from, Time(sent_ns)),
            VoterMessage::Blame { term } if seated && term == self.replica.term() => {
                self.on_blame(now, from)
            }
            VoterMessage::AskStatus(token) if seated => {
                self.say(now, from, &VoterMessage::Status(token, self.status(now)), net);
            }
            VoterMessage::PageStored { transfer, next } => {
                self.outbound.on_stored(now, from, transfer, next)
            }
            VoterMessage::ShortOfSpace(room) if seated => self.headroom.on_report(now, from, room),
            VoterMessage::HasRoom => self.headroom.on_room_reported(from),
            VoterMessage::Beacon { committed, overloaded, full } if leads => {
                self.headroom.log_is_full = full;
                self.gauge.on_beacon(committed, overloaded);
            }
            VoterMessage::Status(token, status) if leads => {
                self.queries.on_status(token, status, net)
            }
            VoterMessage::Advice(server, records) if leads => {
                self.claim_delays.is_wanted_until = now + timeouts::REBUILD_AGE_MAX;
                self.connections.tell(server, Message::Rebuild(records), net);
            }
            VoterMessage::ShowReceipts(server, ids) if seated => {
                self.connections.tell(server, Message::ShowReceipts(ids), net);
            }
            VoterMessage::AskCopied { transfer } if leads => self.inbound.on_asked(from, transfer),
            VoterMessage::Copied { transfer, copied } => {
                self.outbound.on_copied(now, (from, transfer), copied)
            }
            VoterMessage::Page(page) if leads => self.inbound.on_page(now, from, page),
            _ => {}
        }
    }
}
