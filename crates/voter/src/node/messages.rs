//! What arrives on streams, and who may say what.

use std::collections::BTreeSet;

use chunkcast_placement::Command;
use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::timeouts::{LIVENESS_REPORT_COVERS, VOTER_ABSENT};
use chunkcast_wire::{
    ClusterStatus, Healing, Message, NetOut, RecoveryRequest, Refusal, Reply, Request, Requester,
    Role, ServerId, ServerStatus, StreamEvent, StreamId, Time,
};

use super::VoterCore;
use crate::council::{Allegiance, Council, Lane};
use crate::queries::Asker;

/// How many replaced copies a server is reminded of in answer to one ping.
const REMINDERS_PER_PING: usize = 64;

impl VoterCore {
    /// On a stream that this voter opened. Only answers to its probes and counts come back on those.
    pub(super) fn on_peer_event(
        &mut self,
        now: Time,
        stream: StreamId,
        event: StreamEvent,
        net: &mut NetOut,
    ) {
        let Some((server, lane)) = self.peers.owner(stream) else { return };
        match event {
            StreamEvent::Up { peer, .. } if peer != Role::Server(server) => {
                tracing::warn!(%server, ?peer, "somebody else answers at a voter's address");
                net.close(stream);
                self.peers.on_closed(now, server, lane);
            }
            StreamEvent::Up { .. } => {
                self.peers.on_up(now, server, lane);
                if lane == Lane::Bulk
                    && let Some(boots) = self.counts.history()
                {
                    net.send(stream, Council::Hearsay(boots).message());
                }
            }
            StreamEvent::Message(Message::Council(bytes)) => match Council::decode(&bytes) {
                Some(Council::Echo { floor }) => {
                    let can_vote = floor.is_some_and(|floor| self.replica.last_entry() >= floor);
                    let trial = self.peers.on_echo(now, server, lane, can_vote);
                    self.counts_are_saved = false;
                    if let Some(took) = trial {
                        self.on_trial_ended(now, server, took, net);
                    }
                }
                Some(Council::WentBack) if self.is_voter(server) => {
                    self.went_back_says = Some(server.to_string());
                }
                _ => {}
            },
            StreamEvent::Closed { .. } => {
                if self.peers.on_closed(now, server, lane) && lane == Lane::Control {
                    self.replica.on_peer_lost(now, server);
                    if let Some(office) = &mut self.office {
                        office.liveness.on_voter_lost(server);
                    }
                }
                self.on_stream_to_peer_lost(now, server, lane);
            }
            StreamEvent::Message(_) | StreamEvent::BytesSent(_) => {}
        }
    }

    pub(super) fn on_guest_event(
        &mut self,
        now: Time,
        stream: StreamId,
        event: StreamEvent,
        net: &mut NetOut,
    ) {
        match event {
            StreamEvent::Up { peer, key } => self.guests.arrive(now, stream, peer, key, net),
            StreamEvent::Closed { .. } => {
                if let Some(server) = self.guests.leave(stream) {
                    self.report_sessions(now, vec![(server, None)], net);
                }
                self.watchers.on_closed(stream);
            }
            StreamEvent::BytesSent(_) => {}
            StreamEvent::Message(message) => {
                if let Some((role, key)) = self.guests.hear(now, stream)
                    && !self.on_message(now, Requester { key, stream }, role, message, net)
                {
                    tracing::warn!(?role, "closed a stream whose peer said what it may not");
                    self.guests.expel(stream, net);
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
        if let (Message::Attach { .. } | Message::Activate, Role::Writer | Role::Admin) =
            (&message, role)
        {
            net.send(stream, Message::FullServers(self.spaces.full().to_vec()));
        }
        match (message, role) {
            (Message::Attach { map_version, founding }, _) => {
                self.guests.attach(stream, map_version, founding, net);
            }
            (Message::Standby, _) => self.guests.set_active(stream, false),
            (Message::Activate, _) => {
                self.guests.set_active(stream, true);
                self.guests.ping(stream);
            }
            (Message::Ping, _) => {
                self.guests.ping(stream);
                // The server may have been attached elsewhere, or nowhere, when it was fenced.
                if let Role::Server(server) = role
                    && let (session @ 1.., false) = self.machine.ledger.session(server)
                {
                    self.guests.tell(server, Message::SessionEnded { session }, net);
                }
                // Another process may have registered under its name.
                if let Role::Server(server) = role
                    && let Some(session) = self.guests.session_on(stream)
                    && session < self.machine.ledger.session(server).0
                {
                    net.send(stream, Message::SessionEnded { session });
                }
                // It may also have missed the word that some of its copies were replaced.
                if let Role::Server(server) = role {
                    self.guests.update_position(server, &self.machine.ledger);
                    let replaced = self.machine.ledger.replaced_copies(server);
                    let chunks: Vec<_> = replaced.take(REMINDERS_PER_PING).cloned().collect();
                    if !chunks.is_empty() {
                        self.guests.tell(server, Message::Replaced(chunks), net);
                    }
                }
            }
            (Message::Request { number, request }, _) => {
                self.on_request(Asker { from, number }, role, request, net);
            }
            (Message::Register(request), Role::Server(server))
                if request.location.server == server =>
            {
                self.intake.push(&Command::Register(request));
            }
            (Message::RegisterAt(request, mut sites), Role::Server(server))
                if request.location.server == server =>
            {
                sites.truncate(chunkcast_wire::MAX_DISKS);
                self.intake.push(&Command::RegisterAt(request, sites));
            }
            (Message::Progress(progress), Role::Server(server)) => {
                self.on_progress(now, (stream, server), progress, net);
            }
            (Message::Claims(claims), Role::Server(server)) if claims.server == server => {
                self.intake.push_claims(claims);
            }
            (Message::Unexplained { copies }, Role::Server(server)) => {
                if self.machine.ledger.unexplained_copies(server) != copies {
                    self.intake.push(&Command::Unexplained { server, copies });
                }
            }
            (Message::Space(space), Role::Server(server)) => {
                let was_full = self.spaces.get(server).is_some_and(|it| it.is_full());
                self.spaces.on_report(server, space);
                // Writes may be waiting for this. The leader still gathers such news until its tick.
                if was_full && !space.is_full() && self.office.is_none() {
                    self.share_spaces(now, net);
                }
            }
            (Message::Reported { session, complete, strangers, sites }, Role::Server(server)) => {
                self.on_reported((server, session), complete, strangers, &sites, net)
            }
            (Message::Proof(chunk, receipt), Role::Server(server)) => {
                self.on_proof(now, server, chunk, &receipt)
            }
            (Message::SeatIsEmpty, Role::Server(server)) => self.replica.on_empty_folder(server),
            (Message::Council(bytes), Role::Server(server)) => match Council::decode(&bytes) {
                Some(Council::Warrants(founding, warrants)) => {
                    if !self.is_voter(server) {
                        self.warrants.on_shown(self.machine.ledger.map(), founding, &warrants);
                    }
                    return self.is_voter(server);
                }
                Some(council) if self.is_voter(server) => {
                    self.on_council(now, stream, server, council, net)
                }
                _ => return false,
            },
            _ => return false,
        }
        true
    }

    /// Whether the server is known to have a seat, or to have had one. No other is heard in council.
    fn is_voter(&self, server: ServerId) -> bool {
        self.replica.seats().all().any(|(_, seated)| seated == server)
            || self.warrants.is_voter(self.machine.ledger.map(), server)
    }

    fn on_request(&mut self, asker: Asker, role: Role, request: Request, net: &mut NetOut) {
        let refusal = match request {
            Request::Recovery(RecoveryRequest::Inherit(page))
                if let Role::Server(server) = role
                    && self.queries.has_room(asker) =>
            {
                return self.on_archive_page(asker, server, page, net);
            }
            Request::Drain { .. }
            | Request::Retire(_)
            | Request::RetireEvenIfAbsent(_)
            | Request::FindRetirable(_)
            | Request::Recovery(_)
                if role != Role::Admin =>
            {
                Refusal::Denied
            }
            Request::Suspect(..) if !matches!(role, Role::Writer | Role::Admin) => Refusal::Denied,
            Request::Retirements { from } if matches!(role, Role::Server(_)) => {
                return self.watchers.watch(asker, from);
            }
            _ if !self.queries.has_room(asker) => Refusal::Busy,
            Request::Retire(ref it) | Request::RetireEvenIfAbsent(ref it)
                if !self.config.verifier.verify(it) =>
            {
                Refusal::Denied
            }
            Request::Retirements { .. } => Refusal::Denied,
            Request::Recovery(request) => return self.on_recovery_request(asker, request, net),
            Request::Locate(_) if planted(Flaw::NotFoundFromLaggingVoter) => {
                return self.queries.skip_majority(asker, request);
            }
            Request::Locate(_)
            | Request::List { .. }
            | Request::Runs { .. }
            | Request::Follow { .. }
            | Request::Drain { .. }
            | Request::FindRetirable(_)
            | Request::Retire(_)
            | Request::RetireEvenIfAbsent(_) => {
                return self.queries.await_majority(asker, request);
            }
            // A voter that may be on an old disk answers nothing until it has caught up.
            Request::Lookup(_) if !self.can_serve() || self.replica.is_recovering() => {
                return asker.reply(Reply::Unconfirmed(Vec::new()), net);
            }
            // These need no majority, but are large, so they too wait for their turn.
            Request::Status | Request::Lookup(_) => {
                return self.queries.skip_majority(asker, request);
            }
            Request::Suspect(..) => return self.queries.skip_majority(asker, request),
            Request::Map if self.can_serve() => return self.queries.skip_majority(asker, request),
            Request::Map
            | Request::Read(_)
            | Request::ReadCommitted(_)
            | Request::Scrub
            | Request::Discard
            | Request::HasReceipts(_)
            | Request::Vitals => Refusal::Unavailable,
        };
        asker.reply(Reply::Refused(refusal), net);
    }

    /// Passes a request for the status on to the leader, or answers it if there is no other.
    pub(super) fn answer_status(&mut self, now: Time, asker: Asker, net: &mut NetOut) {
        let leader = self.other_leader().filter(|_| self.replica.leader_in_touch().is_some());
        let Some(leader) = leader else { return asker.reply(Reply::Status(self.status(now)), net) };
        match self.queries.await_status(now, asker) {
            Some(token) => self.say(now, leader, &Council::AskStatus(token), net),
            None => asker.reply(Reply::Refused(Refusal::Busy), net),
        }
    }

    /// A voter that does not know its log's identity yet may follow this one. But if it leads, or
    /// wants to, with less than this one has applied, then it is of a new log.
    fn is_of_another_log(&self, stream: StreamId, council: &Council) -> bool {
        let ledger = &self.machine.ledger;
        match (ledger.founding(), self.guests.allegiance(stream), council) {
            (Some(ours), Some(Allegiance::To(theirs)), _) => ours != theirs,
            (Some(_), Some(Allegiance::Unknown { last_index }), Council::Raft(message)) => {
                last_index < ledger.index() && message.claims_the_lead()
            }
            _ => false,
        }
    }

    fn on_council(
        &mut self,
        now: Time,
        stream: StreamId,
        from: ServerId,
        council: Council,
        net: &mut NetOut,
    ) {
        let leads = self.replica.leader() == Some(from);
        let seated = leads || self.replica.seats().all().any(|(_, server)| server == from);
        if let Council::Belongs(allegiance, _) = council {
            self.guests.set_allegiance(stream, allegiance);
        }
        match council {
            _ if self.is_of_another_log(stream, &council) || self.guests.is_behind(stream) => {}
            Council::Belongs(_, count) | Council::Probe(count)
                if self.counts.is_behind(now, from, count) =>
            {
                self.guests.set_behind(stream);
                net.send(stream, Council::WentBack.message());
            }
            Council::Hearsay(boots) => self.on_hearsay(now, from, boots),
            Council::Hello(addr, lane) => {
                self.peers.on_hello(from, addr);
                if lane == Lane::Control {
                    net.prioritize(stream);
                }
            }
            Council::Probe(_) => {
                self.counts_are_saved = false;
                let floor = self.replica.floor().filter(|_| !self.unheard.contains(&from));
                net.send(stream, Council::Echo { floor }.message());
            }
            // The replica checks the seat itself, and tells a removed one that it was.
            Council::Raft(message) => {
                self.unheard.remove(&from);
                self.replica.on_message(now, from, message);
            }
            // Old disks can elect a second leader for a term, and Raft cannot tell the two apart.
            Council::RaftInDoubt(_, Some((at, closed)), _)
                if self.machine.ledger.has_diverged_from(at, closed) =>
            {
                self.unheard.insert(from);
            }
            Council::RaftInDoubt(doubts, position, message) => {
                if position.is_some_and(|(_, closed)| closed) {
                    self.doubts.on_closed_log_heard(self.queries.last_token());
                }
                self.doubts.add(doubts);
                self.on_council(now, stream, from, Council::Raft(message), net);
            }
            Council::Sessions(sessions) if seated => {
                if let Some(office) = &mut self.office {
                    office.liveness.on_sessions(from, &sessions);
                }
            }
            Council::Forward(batch) if seated && self.replica.is_leader() => {
                // Closing the stream is how the sender learns that its commands were dropped.
                let queued = self.intake.push_batch(&batch);
                if !queued {
                    self.guests.expel(stream, net);
                }
            }
            Council::Retire(ref retirement) | Council::Inherit(ref retirement)
                if seated && self.replica.is_leader() =>
            {
                if self.config.verifier.verify(retirement) {
                    self.pass_on_retirement(now, council, net);
                } else {
                    tracing::error!(%from, "a voter passed on a retirement that no admin signed");
                }
            }
            Council::Alive(servers) if seated => {
                if let Some(office) = &mut self.office {
                    office.liveness.on_report(now, from, &servers);
                }
            }
            Council::Spaces(reports) if seated && self.replica.is_leader() => {
                reports
                    .into_iter()
                    .for_each(|(server, space)| self.spaces.on_report(server, space));
            }
            Council::FullServers(full) if leads => self.on_full_servers(full, net),
            Council::TableDamaged(seat) if self.replica.seats().server(seat) == Some(from) => {
                if let Some(office) = &mut self.office {
                    office.seating.on_damaged(seat);
                }
            }
            // A learner that has no snapshot yet knows no seats, and clients ask it too.
            Council::Awaiting(servers) => self.awaited = (now, servers),
            Council::Hindered(hindrance) if seated => {
                if let Some(office) = &mut self.office {
                    office.hindrances.on_report(now, from, hindrance);
                    self.watch_progress(now, net);
                }
            }
            Council::Crawling(pace) if leads => self.on_crawl(now, from, pace),
            Council::Delayed(delay) if leads => self.on_delay(now, from, delay, net),
            Council::AskStatus(token) if seated => {
                self.say(now, from, &Council::Status(token, self.status(now)), net);
            }
            Council::PageStored { transfer, next } => {
                self.outbound.on_stored(now, from, transfer, next)
            }
            Council::ShortOfSpace if seated => self.headroom.on_report(now, from),
            Council::HasRoom => self.headroom.on_room_reported(from),
            Council::Beacon { committed, overloaded, full } if leads => {
                self.headroom.log_is_full = full;
                self.gauge.on_beacon(committed, overloaded);
            }
            Council::Status(token, status) if leads => self.queries.on_status(token, status, net),
            Council::Advice(server, records) if leads => {
                self.guests.tell(server, Message::Rebuild(records), net);
            }
            Council::ShowReceipts(server, ids) if seated => {
                self.guests.tell(server, Message::ShowReceipts(ids), net);
            }
            Council::Page { transfer, number, rows, last } if leads => {
                self.inbound.on_page(now, from, transfer, number, (rows, last));
            }
            _ => {}
        }
    }

    pub(super) fn status(&self, now: Time) -> Box<ClusterStatus> {
        let (ledger, counters) = (&self.machine.ledger, self.machine.ledger.counters());
        let in_touch = self.replica.leader_in_touch().is_some();
        let attached = self.guests.servers_heard_within(now, LIVENESS_REPORT_COVERS);
        let heard = |server| {
            attached.binary_search(&server).is_ok()
                || self.office.as_ref().is_some_and(|o| o.liveness.route(now, server).is_some())
        };
        // A process that has not registered may have other disks than those that the log counts.
        let is_up = |server| {
            let (newest, is_open) = ledger.session(server);
            let here = attached.binary_search(&server).ok().and(self.guests.session_of(server));
            let reported = self.office.as_ref().and_then(|it| it.liveness.session(now, server));
            is_open && [here, reported].contains(&Some(newest))
        };
        let servers = ledger.map().members.iter().map(|(&server, &member)| ServerStatus {
            member,
            up: is_up(server),
            session: ledger.session(server).0,
            space: self.spaces.get(server).filter(|_| heard(server)),
        });
        let unknown = Healing { rebuilt: counters.rebuilt, ..Healing::default() };
        let office = self.office.as_ref().filter(|_| in_touch);
        let peers = self.replica.peers().into_iter();
        let absent = peers.filter(|peer| !peer.caught_up || peer.silent_for >= VOTER_ABSENT);
        let damaged = office.map(|office| office.seating.damaged()).unwrap_or_default();
        let damaged = damaged.into_iter().filter_map(|seat| self.replica.seats().server(seat));
        let absent: BTreeSet<ServerId> = absent.map(|peer| peer.server).chain(damaged).collect();
        Box::new(ClusterStatus {
            leader: self.replica.leader().filter(|_| in_touch),
            term: self.replica.term(),
            seats: ledger.map().seats.clone(),
            absent_voters: absent.into_iter().collect(),
            awaited_voters: self.awaited_voters(now).to_vec(),
            voters_short_of_space: self.headroom.short_voters(now, self.config.me),
            log_is_full: self.headroom.log_is_full,
            servers: servers.collect(),
            groups: ledger.map().groups.len() as u32,
            chunks: counters.chunks,
            bytes: counters.bytes,
            commits: counters.commits,
            pending_claims: ledger.pending_claims() as u64,
            batches: counters.batches,
            leaders: counters.leaders,
            healing: office.map_or(unknown, |office| office.healer.report(&self.machine)),
            custody: ledger.custody_status(),
        })
    }
}
