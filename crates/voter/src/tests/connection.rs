//! The least that a server or client must do toward its voter. It holds no bytes.

use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_wire::*;

pub struct Connection {
    /// `None` for a client.
    location: Option<Location>,
    pub map: ClusterMap,
    pub session: Option<Session>,
    pub incarnation: Incarnation,
    pub open_claims: BTreeMap<u64, Claim>,
    pub outcomes: Vec<(ChunkId, Outcome)>,
    pub advised: Vec<ChunkId>,
    pub follows_advice: bool,
    pub frees_replaced_copies: bool,
    pub receipts_demanded: Vec<ChunkId>,
    /// The numbers of the claims that have earned a receipt.
    pub signed: Vec<u64>,
    pub saw_overload: bool,
    pub log_is_full: bool,
    pub position: Option<LogPosition>,
    /// Whether a voter has said that this server has gone back.
    pub went_back: bool,
    /// The process stays attached, but asks for no session.
    pub holds_back: bool,
    /// Its disk's, which a test changes to wipe it.
    pub name: DiskName,
    /// It takes no further entry of the catalogue.
    pub lags: bool,
    pub catalogue: Option<CatalogueNews>,
    synced: u64,
    /// Where its store lies, if it says so.
    pub site: Option<Site>,
    /// What it says that it runs, if not this build.
    pub build: Option<Build>,
    /// The first event after `Up` on each stream but the attached one.
    pub aside: BTreeMap<StreamId, StreamEvent>,
    net: NetOut,
    stream: Option<StreamId>,
    attempts: usize,
    newest: Session,
    last_number: u64,
    sent_through: u64,
    leave_at: Time,
    ping_at: Time,
    repeat_at: Time,
    status: LeaderStatus,
    shown: Option<(StreamId, LeaderStatus, Option<Session>, Option<u64>)>,
}

impl Connection {
    pub fn new(location: Option<Location>, map: ClusterMap) -> Connection {
        Connection {
            location,
            map,
            session: None,
            incarnation: 0,
            open_claims: BTreeMap::new(),
            outcomes: Vec::new(),
            advised: Vec::new(),
            follows_advice: true,
            frees_replaced_copies: false,
            receipts_demanded: Vec::new(),
            signed: Vec::new(),
            saw_overload: false,
            log_is_full: false,
            position: None,
            went_back: false,
            holds_back: false,
            name: 1,
            lags: false,
            catalogue: None,
            synced: 0,
            site: None,
            build: None,
            aside: BTreeMap::new(),
            net: NetOut::default(),
            stream: None,
            attempts: location.map_or(0, |location| location.server.0.into()),
            newest: 0,
            last_number: 0,
            sent_through: 0,
            leave_at: Time::ZERO,
            ping_at: Time::ZERO,
            repeat_at: Time::ZERO,
            status: LeaderStatus::default(),
            shown: None,
        }
    }

    pub fn claim(&mut self, chunk: Chunk, kind: ClaimKind) {
        self.last_number += 1;
        self.open_claims.insert(self.last_number, Claim { number: self.last_number, chunk, kind });
    }

    pub fn say_aside(&mut self, to: Addr, message: Message) -> StreamId {
        let stream = self.net.open(to);
        self.net.send(stream, message);
        stream
    }

    pub fn flood(&mut self, to: Addr, message: Message, times: usize) {
        let stream = self.net.open(to);
        (0..times).for_each(|_| self.net.send(stream, message.clone()));
    }

    pub fn on_stream(&mut self, now: Time, stream: StreamId, event: StreamEvent) {
        match event {
            StreamEvent::Up { .. } => {}
            event if Some(stream) != self.stream => drop(self.aside.entry(stream).or_insert(event)),
            StreamEvent::Message(message) => self.on_message(now, message),
            _ => self.leave_at = now,
        }
    }

    fn on_message(&mut self, now: Time, message: Message) {
        match message {
            Message::Map(update) if !self.map.is_continued_by(&update) => self.leave_at = now,
            Message::Map(update) => assert!(self.map.apply(update)),
            Message::Pong { status, .. } | Message::StatusChanged(status) => {
                self.saw_overload |= status.overloaded;
                self.log_is_full = status.full;
                self.status = status;
                if status.leader_term.is_some() {
                    self.leave_at = now + Duration::from_secs(1);
                }
            }
            Message::Admitted { admission, .. } if self.session.is_none() => match admission {
                Admission::Outdated { newest } => self.newest = newest,
                Admission::NotMounted { .. } => unreachable!("no guest loses a mount"),
                Admission::Unsupported { .. } => {}
                Admission::Empty { .. } | Admission::Barred { .. } => {
                    unreachable!("each takes the mark that the log names")
                }
                Admission::Welcome { session, incarnations, .. } => {
                    let incarnation = incarnations.first();
                    (self.session, self.newest, self.incarnation) =
                        (Some(session), session, incarnation);
                }
            },
            Message::SessionEnded { session } => {
                self.session.take_if(|mine| *mine == session);
            }
            Message::Outcomes { session, outcomes } if Some(session) == self.session => {
                for (number, outcome) in
                    outcomes.into_iter().filter(|(_, o)| *o != Outcome::Pending)
                {
                    self.outcomes
                        .extend(self.open_claims.remove(&number).map(|c| (c.chunk.id, outcome)));
                }
            }
            Message::Positions(positions)
                if self.position.is_none_or(|own| positions.iter().any(|it| it.covers(own))) =>
            {
                self.position = positions.last().copied();
            }
            Message::SavePosition { .. } => {
                if let Some((stream, position)) = self.stream.zip(self.position) {
                    self.net.send(stream, Message::PositionSaved(position));
                }
            }
            Message::Catalogue(news) => {
                let earlier = self.catalogue.replace(news).map(|it| it.position);
                if earlier != Some(news.position) {
                    self.sync();
                }
            }
            Message::Receipts { branches, .. } => {
                let voucher = Default::default();
                let receipts = branches.iter().flat_map(|it| it.receipts(&voucher));
                self.signed.extend(receipts.map(|(number, _)| number));
            }
            Message::WentBack { .. } => self.went_back = true,
            Message::ShowReceipts(ids) => self.receipts_demanded.extend(ids),
            Message::Replaced(chunks) if self.frees_replaced_copies => {
                chunks.into_iter().for_each(|chunk| self.claim(chunk, ClaimKind::Absent));
            }
            Message::Rebuild(records) => {
                for Record { chunk, .. } in records {
                    self.advised.push(chunk.id.clone());
                    if self.follows_advice {
                        self.claim(chunk, ClaimKind::Holds);
                    }
                }
            }
            _ => {}
        }
    }

    fn sync(&mut self) {
        let news =
            self.catalogue.filter(|it| !self.lags && Some(it.position.epoch) == self.map.founding);
        self.synced = news.map_or(self.synced, |it| it.position.length);
        if let Some((stream, session)) = self.stream.zip(self.session) {
            let synced = CatalogueSynced { session, names: vec![self.name], length: self.synced };
            self.net.send(stream, Message::Synced(synced));
        }
    }

    /// Its memory goes back to before its first claim, which also breaks its stream.
    pub fn resume_from_snapshot(&mut self) {
        (self.last_number, self.sent_through, self.leave_at) = (0, 0, Time::ZERO);
    }

    /// Stops repeating its claims, as a server does once they are counted.
    pub fn be_patient(&mut self) {
        self.repeat_at = Time::NEVER;
    }

    fn repeat_claims(&mut self) {
        let claims = std::mem::take(&mut self.open_claims);
        claims.into_values().for_each(|it| self.claim(it.chunk, it.kind));
    }

    pub fn switch_voter(&mut self) {
        self.leave_at = Time::ZERO;
        self.repeat_claims();
    }

    pub fn poll(&mut self, now: Time) -> Vec<(StreamId, StreamOp)> {
        if now >= self.leave_at {
            self.stream.inspect(|&stream| self.net.close(stream));
            self.attempts += 1;
            let voter = self.map.seats[self.attempts % self.map.seats.len()].server;
            let attach =
                Message::Attach { map_version: self.map.version, founding: self.map.founding };
            self.stream =
                Some(self.say_aside(self.map.location(voter).unwrap().voter_addr(), attach));
            self.leave_at = now + Duration::from_secs(1);
        }
        let stream = self.stream.unwrap();
        let mark = Mark { session: self.newest, writes: 0 };
        let (session, position) = (self.session, self.position);
        // As for a real server, only these two make a new route.
        let LeaderStatus { leader_term, losses, .. } = self.status;
        let route = LeaderStatus { leader_term, losses, ..LeaderStatus::default() };
        let news = (stream, route, session, position.map(|it| it.epoch));
        if self.location.is_some() && self.shown.replace(news) != Some(news) {
            let (last_claim, marks) = (self.sent_through, vec![mark]);
            let progress = ServerProgress { number: 0, session, position, last_claim, marks };
            self.net.send(stream, Message::Progress(progress));
        }
        if now >= self.ping_at {
            self.ping_at = now + Duration::from_millis(250);
            self.net.send(stream, Message::Ping);
            self.sync();
            if let Some(location) = self.location.filter(|_| session.is_none() && !self.holds_back)
            {
                let (replaces, incarnation) = (self.newest, self.incarnation);
                let request = Registration {
                    location,
                    nonce: now.0,
                    replaces,
                    disks: vec![Some(DiskState { incarnation, mark })],
                };
                let message = Message::Register(
                    request,
                    Vec::from_iter(self.site.map(Some)),
                    self.build.unwrap_or(Build::own()),
                );
                self.net.send(stream, message);
            }
        }
        if now >= self.repeat_at {
            self.repeat_at = now + Duration::from_secs(1);
            self.repeat_claims();
        }
        if let (Some(location), Some(session)) = (self.location, self.session)
            && self.sent_through < self.last_number
        {
            let claims =
                self.open_claims.range(self.sent_through + 1..).map(|(_, c)| c.clone()).collect();
            self.net.send(
                stream,
                Message::Claims(Claims { server: location.server, session, disk: 0, mark, claims }),
            );
            self.sent_through = self.last_number;
        }
        std::mem::take(&mut self.net.stream_ops)
    }
}
