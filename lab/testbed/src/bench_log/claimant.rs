//! A server as the log sees it: it registers, pings, claims, and says that it has the catalogue.

use std::collections::BTreeMap;

use chunkcast_links::{Attachment, ClaimWindow, Heard};
use chunkcast_wire::{
    Admission, CatalogueSynced, Chunk, Claim, ClaimKind, Claims, ClusterMap, Core, DiskState,
    Location, LogPosition, Mark, Message, NetOut, Outbox, Outcome, Registration, ServerId,
    ServerProgress, Session, StreamEvent, StreamId, Time,
};

/// Chunks to claim, with the dealer's numbers. The dealer bounds those that are undecided.
pub type Hand = Vec<(u64, Chunk)>;

pub struct News {
    pub server: ServerId,
    /// Whether a real server would now refuse writes as busy.
    pub overloaded: bool,
    /// Final outcomes, by the dealer's numbers.
    pub outcomes: Vec<(u64, Outcome)>,
}

pub struct Claimant {
    attachment: Attachment,
    registration: Registration,
    session: Option<Session>,
    /// The route and the session by which the open claims were sent.
    claimed_by: (u64, Option<Session>),
    /// All claim in the dealer's order, so the oldest chunk always gets its three claims.
    unsent: BTreeMap<u64, Chunk>,
    /// By claim number, with when each was sent.
    open: BTreeMap<u64, (Time, (u64, Chunk))>,
    last_number: u64,
    position: Option<LogPosition>,
    position_to_confirm: Option<LogPosition>,
    /// The length of the catalogue, and whether the log has yet to hear that this server has it.
    catalogue: (u64, bool),
    window: ClaimWindow,
    overloaded: bool,
    outcomes: Vec<(u64, Outcome)>,
}

impl Claimant {
    pub fn new(location: Location, map: ClusterMap, now: Time) -> Claimant {
        let disks = vec![Some(DiskState::default())];
        Claimant {
            attachment: Attachment::new(map, Some(location.server), location.server.0.into(), now),
            registration: Registration { location, nonce: 1, replaces: 0, disks },
            session: None,
            claimed_by: (0, None),
            unsent: BTreeMap::new(),
            open: BTreeMap::new(),
            last_number: 0,
            position: None,
            position_to_confirm: None,
            catalogue: (0, false),
            window: ClaimWindow::default(),
            overloaded: false,
            outcomes: Vec::new(),
        }
    }

    fn on_voter(&mut self, now: Time, message: Message) {
        match message {
            Message::Admitted {
                nonce,
                admission: Admission::Welcome { session, incarnations, .. },
            } if nonce == self.registration.nonce => {
                self.session = Some(session);
                let (incarnation, mark) = (incarnations.first(), Mark { session, writes: 0 });
                let (nonce, disks) = (nonce + 1, vec![Some(DiskState { incarnation, mark })]);
                self.registration =
                    Registration { nonce, replaces: session, disks, ..self.registration };
            }
            Message::Positions(positions) => self.position = positions.last().copied(),
            Message::SavePosition { .. } => self.position_to_confirm = self.position,
            Message::Catalogue(news) if news.position.length > self.catalogue.0 => {
                self.catalogue = (news.position.length, true);
            }
            // It does not remember which are pending, so it repeats all, as on a new route.
            Message::RepeatPendingClaims => self.claimed_by = Default::default(),
            Message::SessionEnded { session } => _ = self.session.take_if(|own| *own == session),
            Message::Outcomes { session, outcomes } if Some(session) == self.session => {
                for (number, outcome) in outcomes {
                    if outcome != Outcome::Pending
                        && let Some((_, (dealt, _))) = self.open.remove(&number)
                    {
                        self.window.on_answer(now);
                        self.outcomes.push((dealt, outcome));
                    }
                }
            }
            _ => {}
        }
    }

    fn talk_to_log(&mut self, now: Time, net: &mut NetOut) {
        let by = (self.attachment.route_changes(), self.session);
        let rerouted = std::mem::replace(&mut self.claimed_by, by) != by;
        if rerouted {
            self.unsent
                .extend(std::mem::take(&mut self.open).into_values().map(|(_, dealt)| dealt));
        }
        let Some(route) = self.attachment.route() else { return };
        let Some(session) = self.session else {
            if rerouted {
                net.send(
                    route,
                    Message::Register(
                        self.registration.clone(),
                        Vec::new(),
                        chunkcast_wire::Build::own(),
                    ),
                );
            }
            return;
        };
        if rerouted {
            let (session, last_claim) = (Some(session), self.last_number);
            let progress = ServerProgress { session, last_claim, ..ServerProgress::default() };
            net.send(route, Message::Progress(progress));
        }
        if let Some(position) = self.position_to_confirm.take() {
            net.send(route, Message::PositionSaved(position));
        }
        if std::mem::take(&mut self.catalogue.1) || rerouted {
            let names = vec![u64::from(self.registration.location.server.0) + 1];
            let synced = CatalogueSynced { session, names, length: self.catalogue.0 };
            net.send(route, Message::Synced(synced));
        }
        let (server, mark) = (self.registration.location.server, Mark { session, writes: 0 });
        let mut claims = Vec::new();
        while self.open.len() < self.window.limit(now)
            && let Some((dealt, chunk)) = self.unsent.pop_first()
        {
            self.last_number += 1;
            self.open.insert(self.last_number, (now, (dealt, chunk.clone())));
            claims.push(Claim { number: self.last_number, chunk, kind: ClaimKind::Holds });
        }
        if !claims.is_empty() {
            net.send(route, Message::Claims(Claims { server, session, disk: 0, mark, claims }));
        }
    }
}

impl Core for Claimant {
    type Input = Hand;
    type Effect = News;

    fn on_input(&mut self, _: Time, hand: Hand, _: &mut Outbox<News>) {
        self.unsent.extend(hand);
    }

    fn on_stream(&mut self, now: Time, id: StreamId, event: StreamEvent, out: &mut Outbox<News>) {
        if let Heard::FromVoter(message) = self.attachment.on_stream(now, id, event, &mut out.net) {
            self.on_voter(now, message);
        }
    }

    fn poll(&mut self, now: Time, out: &mut Outbox<News>) -> Time {
        self.talk_to_log(now, &mut out.net);
        let oldest = self.open.values().next().map(|&(sent_at, _)| sent_at);
        let overloaded = self.attachment.status().overloaded
            || self.window.is_backed_up(now, self.open.len() + self.unsent.len(), oldest);
        let changed = std::mem::replace(&mut self.overloaded, overloaded) != overloaded;
        if changed || !self.outcomes.is_empty() {
            let outcomes = std::mem::take(&mut self.outcomes);
            let server = self.registration.location.server;
            out.effects.push(News { server, overloaded, outcomes });
        }
        self.attachment.poll(now, !self.open.is_empty(), &mut out.net)
    }
}
