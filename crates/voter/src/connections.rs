//! The streams that others opened to this voter, and what each is owed.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use chunkcast_placement::{MapHistory, Notice, StateMachine};
use chunkcast_wire::{
    Chunk, Founding, KeyFingerprint, LeaderStatus, LogPosition, MAX_PAGE_SITES, Message, NetOut,
    Role, ServerId, ServerMap, ServerSites, Session, StreamId, Time, timeouts,
};

use crate::outcomes::Outcomes;
use crate::receipts::Receipts;
use crate::voter_message::LogIdentity;

const MAX_CONNECTIONS: usize = 16_384;
/// When hundreds of servers register at once, each connection gets a few updates, not hundreds.
const MAP_PUSH_GAP: Duration = Duration::from_millis(50);

struct Connection {
    role: Role,
    key: KeyFingerprint,
    heard: Time,
    /// The version that it has, once it has attached.
    map_version: Option<u64>,
    /// The log that the version is of.
    founding: Option<Founding>,
    /// It has attached and uses this voter, so it is told of changes unasked.
    active: bool,
    /// Of a voter, once it has said.
    log_identity: Option<LogIdentity>,
    /// A voter that has gone back.
    is_behind: bool,
    /// What a server has said of itself since it last became active.
    shown: Option<Shown>,
    /// The last that it was sent since it became active.
    voucher: Option<Bytes>,
    /// A server has been sent so many of the changes of sites.
    site_changes: u64,
}

struct Shown {
    session: Option<Session>,
    position: Option<LogPosition>,
    /// The log's position when the server was last told of it.
    told: Option<LogPosition>,
}

pub(crate) struct Connections {
    streams: BTreeMap<StreamId, Connection>,
    /// The active stream of each server that uses this voter.
    servers: ServerMap<StreamId>,
    outcomes: BTreeMap<ServerId, Outcomes>,
    /// Since when some of those have waited.
    owed_since: Option<Time>,
    replaced: BTreeMap<ServerId, Vec<Chunk>>,
    /// These leave before the outcomes.
    positions: BTreeMap<ServerId, Vec<LogPosition>>,
    /// So do these.
    pub receipts: Receipts,
    /// The number of pings that each stream has sent during this turn.
    owed_pongs: BTreeMap<StreamId, usize>,
    status: LeaderStatus,
    pushed_version: u64,
    next_push: Time,
    /// The log's, each with the count of changes at which it came.
    sites: BTreeMap<ServerId, (u64, ServerSites)>,
    site_changes: u64,
    /// A server has registered, or time has passed, since the sites were last shared.
    pub sites_are_due: bool,
    /// Servers that have just shown a disk of another founding, and whether it succeeds this one.
    pub foreign: BTreeMap<ServerId, bool>,
}

impl Connections {
    pub fn new(receipts: Receipts) -> Connections {
        Connections {
            streams: BTreeMap::new(),
            servers: ServerMap::new(),
            outcomes: BTreeMap::new(),
            owed_since: None,
            replaced: BTreeMap::new(),
            positions: BTreeMap::new(),
            receipts,
            owed_pongs: BTreeMap::new(),
            status: LeaderStatus::default(),
            pushed_version: 0,
            next_push: Time::ZERO,
            sites: BTreeMap::new(),
            site_changes: 0,
            sites_are_due: false,
            foreign: BTreeMap::new(),
        }
    }

    pub fn arrive(
        &mut self,
        now: Time,
        stream: StreamId,
        role: Role,
        key: KeyFingerprint,
        net: &mut NetOut,
    ) {
        if self.streams.len() < MAX_CONNECTIONS {
            self.streams.insert(
                stream,
                Connection {
                    role,
                    key,
                    heard: now,
                    map_version: None,
                    founding: None,
                    active: false,
                    log_identity: None,
                    is_behind: false,
                    shown: None,
                    voucher: None,
                    site_changes: 0,
                },
            );
        } else {
            net.close(stream);
        }
    }

    /// Returns the server that was using the stream, if one was.
    pub fn leave(&mut self, stream: StreamId) -> Option<ServerId> {
        let Role::Server(server) = self.streams.remove(&stream)?.role else { return None };
        let was_in_use = self.servers.get(&server) == Some(&stream);
        was_in_use.then(|| self.servers.remove(&server)).and(Some(server))
    }

    pub fn is_open(&self, stream: StreamId) -> bool {
        self.streams.contains_key(&stream)
    }

    pub fn heard_at(&self, stream: StreamId) -> Option<Time> {
        self.streams.get(&stream).map(|it| it.heard)
    }

    /// Whether its peer uses this voter, if it is open.
    pub fn is_active(&self, stream: StreamId) -> Option<bool> {
        self.streams.get(&stream).map(|it| it.active)
    }

    pub fn expel(&mut self, stream: StreamId, net: &mut NetOut) {
        self.leave(stream);
        net.close(stream);
    }

    /// Notes a sign of life, and says whose it is.
    pub fn hear(&mut self, now: Time, stream: StreamId) -> Option<(Role, KeyFingerprint)> {
        let connection = self.streams.get_mut(&stream)?;
        connection.heard = now;
        Some((connection.role, connection.key))
    }

    pub fn log_identity(&self, stream: StreamId) -> Option<LogIdentity> {
        self.streams.get(&stream)?.log_identity
    }

    pub fn set_log_identity(&mut self, stream: StreamId, log_identity: LogIdentity) {
        self.streams
            .entry(stream)
            .and_modify(|connection| connection.log_identity = Some(log_identity));
    }

    pub fn is_behind(&self, stream: StreamId) -> bool {
        self.streams.get(&stream).is_some_and(|connection| connection.is_behind)
    }

    pub fn set_behind(&mut self, stream: StreamId) {
        self.streams.entry(stream).and_modify(|connection| connection.is_behind = true);
    }

    pub fn attach(
        &mut self,
        stream: StreamId,
        map_version: u64,
        founding: Option<Founding>,
        net: &mut NetOut,
    ) {
        let Some(connection) = self.streams.get_mut(&stream) else { return };
        connection.map_version = Some(map_version);
        connection.founding = founding;
        if let Role::Server(server) = connection.role
            && let Some(&old) = self.servers.get(&server).filter(|&&old| old != stream)
        {
            self.expel(old, net);
        }
        self.set_active(stream, true);
        self.ping(stream);
    }

    pub fn set_active(&mut self, stream: StreamId, active: bool) {
        let Some(connection) = self.streams.get_mut(&stream) else { return };
        connection.active = active && connection.map_version.is_some();
        connection.shown.take_if(|_| !active);
        connection.voucher = None;
        let Role::Server(server) = connection.role else { return };
        if connection.active {
            self.servers.insert(server, stream);
        } else if self.servers.get(&server) == Some(&stream) {
            self.servers.remove(&server);
        }
    }

    /// The answer waits for [`Self::flush`], so that a voter just woken from a pause does not repeat
    /// what it believed before.
    pub fn ping(&mut self, stream: StreamId) {
        *self.owed_pongs.entry(stream).or_default() += 1;
    }

    pub fn servers_heard_within(&self, now: Time, span: Duration) -> Vec<ServerId> {
        let lately = |stream| {
            self.streams.get(stream).is_some_and(|connection| now - connection.heard <= span)
        };
        self.servers
            .iter()
            .filter(|(_, stream)| lately(stream))
            .map(|(server, _)| *server)
            .collect()
    }

    pub fn on_progress(
        &mut self,
        stream: StreamId,
        session: Option<Session>,
        position: Option<LogPosition>,
    ) {
        if let Some(connection) = self.streams.get_mut(&stream) {
            connection.shown = Some(Shown { session, position, told: None });
        }
    }

    /// The session of the process at the other end.
    pub fn session_on(&self, stream: StreamId) -> Option<Session> {
        self.streams.get(&stream)?.shown.as_ref()?.session
    }

    pub fn session_of(&self, server: ServerId) -> Option<Session> {
        self.session_on(*self.servers.get(&server)?)
    }

    /// Has the server told how far the log has come, before it is told anything else.
    pub fn update_position(&mut self, server: ServerId, state_machine: &StateMachine) {
        let connection = self.servers.get(&server).and_then(|stream| self.streams.get_mut(stream));
        if let Some(shown) = connection.and_then(|connection| connection.shown.as_mut())
            && shown.told != state_machine.position()
        {
            shown.told = state_machine.position();
            self.positions.insert(server, state_machine.positions_from(shown.position));
        }
    }

    pub fn servers(&self) -> impl ExactSizeIterator<Item = ServerId> {
        self.servers.keys().copied()
    }

    /// In order.
    pub fn attached_servers(&self) -> Vec<ServerId> {
        self.servers().collect()
    }

    pub fn tell_writers(&self, message: &Message, net: &mut NetOut) {
        for (&stream, connection) in &self.streams {
            if connection.active && matches!(connection.role, Role::Writer | Role::Admin) {
                net.send(stream, message.clone());
            }
        }
    }

    /// Passes a decision on, if its server is attached here. `held` is the chunk to sign for.
    pub fn notify(
        &mut self,
        notice: &Notice,
        held: Option<&Chunk>,
        state_machine: &StateMachine,
        net: &mut NetOut,
    ) {
        match *notice {
            Notice::Outcome { server, session, number, outcome } => {
                if !self.servers.contains_key(&server) {
                    return;
                }
                let owed = match self.outcomes.get_mut(&server) {
                    Some(owed) if owed.session == session => owed,
                    other => {
                        if other.is_some() {
                            self.send_outcomes(server, net);
                        }
                        self.outcomes.entry(server).or_insert(Outcomes::new(session))
                    }
                };
                owed.add(number, outcome);
                if std::mem::replace(&mut owed.index, state_machine.index()) != owed.index {
                    self.update_position(server, state_machine);
                }
                if let Some(chunk) = held {
                    self.receipts.owe(server, number, chunk.clone(), state_machine.map());
                }
            }
            Notice::Admitted { server, nonce, ref admission } => {
                self.sites_are_due = true;
                if let Some(&stream) = self.servers.get(&server) {
                    self.update_map(stream, state_machine.map_history(), net);
                }
                self.update_position(server, state_machine);
                let marks = state_machine.claimed_marks(server).to_vec();
                // Until the server is welcome, the marks are of the disks that it had before.
                let is_welcome = matches!(admission, chunkcast_wire::Admission::Welcome { .. });
                if is_welcome && marks.iter().any(|mark| mark.pages() > 0) {
                    self.tell(server, Message::ClaimedMarks { nonce, marks }, net);
                }
                self.tell(server, Message::Admitted { nonce, admission: admission.clone() }, net);
            }
            Notice::SessionEnded { server, session } => {
                self.tell(server, Message::SessionEnded { session }, net);
            }
            Notice::Replaced { server, ref chunk } => {
                if self.servers.contains_key(&server) {
                    self.replaced.entry(server).or_default().push(chunk.clone());
                }
            }
            Notice::Changed { .. } | Notice::Retired(_) => {}
        }
    }

    pub fn tell(&mut self, server: ServerId, message: Message, net: &mut NetOut) {
        self.send_outcomes(server, net);
        if let Some(&stream) = self.servers.get(&server) {
            net.send(stream, message);
        }
    }

    pub fn send_outcomes(&mut self, server: ServerId, net: &mut NetOut) {
        if let Some(positions) = self.positions.remove(&server).filter(|it| !it.is_empty())
            && let Some(&stream) = self.servers.get(&server)
        {
            net.send(stream, Message::Positions(positions));
        }
        if let Some(branches) = self.receipts.take(server)
            && let Some(&stream) = self.servers.get(&server)
            && let Some(connection) = self.streams.get_mut(&stream)
        {
            let voucher =
                Some(self.receipts.voucher()).filter(|&it| connection.voucher.as_ref() != Some(it));
            connection.voucher = voucher.cloned().or(connection.voucher.take());
            net.send(stream, Message::Receipts { voucher: voucher.cloned(), branches });
        }
        if let Some(outcomes) = self.outcomes.remove(&server)
            && let Some(&stream) = self.servers.get(&server)
        {
            net.send(stream, outcomes.message());
        }
    }

    fn update_map(&mut self, stream: StreamId, map_history: &MapHistory, net: &mut NetOut) {
        let Some(Connection { map_version: Some(version), founding, role, .. }) =
            self.streams.get_mut(&stream)
        else {
            return;
        };
        let Some(ours) = map_history.map().founding else { return };
        if let Role::Server(server) = *role
            && !ours.continues(*founding)
        {
            self.foreign.insert(server, founding.is_some_and(|it| it.succeeds(ours)));
        }
        // A connection of another founding hangs up when it sees this map.
        let since = if founding.replace(ours) == Some(ours) { *version } else { 0 };
        if let Some(update) = map_history.update_since(since) {
            *version = update.version;
            net.send(stream, Message::Map(update));
        }
    }

    /// Sends each server the sites that it lacks, so that they outlast the voters' disks.
    pub fn share_sites(&mut self, state_machine: &StateMachine, net: &mut NetOut) {
        for (server, by_disk) in state_machine.sites() {
            let session = state_machine.session(server).0;
            let known = self.sites.get(&server);
            if known.is_none_or(|(_, it)| it.session != session || it.by_disk != by_disk) {
                self.site_changes += 1;
                let sites = ServerSites { server, session, by_disk: by_disk.into() };
                self.sites.insert(server, (self.site_changes, sites));
            }
        }
        for stream in self.servers.values() {
            if let Some(connection) = self.streams.get_mut(stream)
                && connection.founding == state_machine.founding()
                && connection.site_changes < self.site_changes
            {
                let sent = std::mem::replace(&mut connection.site_changes, self.site_changes);
                let news = self.sites.values().filter(|(change, _)| *change > sent);
                for page in Vec::from_iter(news.map(|(_, it)| it.clone())).chunks(MAX_PAGE_SITES) {
                    net.send(*stream, Message::Sites(page.into()));
                }
            }
        }
    }

    fn attached(&self) -> Vec<StreamId> {
        let attached = self.streams.iter().filter(|(_, connection)| connection.active);
        attached.map(|(stream, _)| *stream).collect()
    }

    /// Sends all that is owed, but for outcomes that have waited less than `patience`. `map_history`
    /// is `None` until this voter has a map from the log.
    pub fn flush(
        &mut self,
        now: Time,
        status: LeaderStatus,
        majority_age: Option<Duration>,
        map_history: Option<&MapHistory>,
        patience: Duration,
        net: &mut NetOut,
    ) -> Time {
        let mut wake = Time::NEVER;
        if let Some(map_history) =
            map_history.filter(|map_history| map_history.map().version != self.pushed_version)
        {
            if now < self.next_push {
                wake = self.next_push;
            } else {
                (self.pushed_version, self.next_push) =
                    (map_history.map().version, now + MAP_PUSH_GAP);
                self.attached()
                    .into_iter()
                    .for_each(|stream| self.update_map(stream, map_history, net));
            }
        }
        let since = self.owed_since.take().unwrap_or(now);
        if now < since + patience && status == self.status && !self.outcomes.is_empty() {
            (self.owed_since, wake) = (Some(since), wake.min(since + patience));
        } else {
            while let Some(&server) = self.outcomes.keys().chain(self.positions.keys()).next() {
                self.send_outcomes(server, net);
            }
        }
        for (server, chunks) in std::mem::take(&mut self.replaced) {
            self.tell(server, Message::Replaced(chunks), net);
        }
        let mut unasked = Vec::new();
        if std::mem::replace(&mut self.status, status) != status {
            unasked = self.attached();
            unasked.retain(|stream| !self.owed_pongs.contains_key(stream));
        }
        let majority_age_ms = majority_age.and_then(|age| age.as_millis().try_into().ok());
        let answers = std::mem::take(&mut self.owed_pongs).into_iter();
        let answers = answers.flat_map(|(stream, pings)| std::iter::repeat_n(stream, pings));
        let answers = answers.map(|stream| (stream, Message::Pong { status, majority_age_ms }));
        let news = unasked.into_iter().map(|stream| (stream, Message::StatusChanged(status)));
        for (stream, message) in answers.chain(news) {
            if let Some(map_history) = map_history {
                self.update_map(stream, map_history, net);
            }
            net.send(stream, message);
        }
        wake
    }

    pub fn expel_silent(&mut self, now: Time, net: &mut NetOut) {
        let silent = self
            .streams
            .iter()
            .filter(|(_, connection)| now - connection.heard > timeouts::IDLE_CONNECTION);
        for stream in silent.map(|(stream, _)| *stream).collect::<Vec<_>>() {
            self.expel(stream, net);
        }
    }
}
