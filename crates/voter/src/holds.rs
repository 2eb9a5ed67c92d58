//! Keeping the log's [holds](chunkcast_wire::Holds) in step with what this voter's clients have told it.
//!
//! The voter that has put a page into the log takes it out when its client has gone. If that voter has
//! gone too, the leader does.

use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_placement::{LoggedPage, RunNote, RunNotes};
use chunkcast_wire::{
    HeardHolds, HoldPage, Holds, KeyFingerprint, MAX_HOLD_PAGES, MAX_PAGE_RECORDS, MAX_TOLD_HOLDS,
    Requester, ServerId, StreamId, Time, codec, timeouts,
};

/// After a longer gap between two ticks, clients may have left the voter for silent.
const LONGEST_GAP: Duration = Duration::from_secs(1);
const REPEAT_AFTER: Duration = Duration::from_millis(500);
/// The limits of a key turn a prefix into those of the key.
const MAX_NAMES_IN_A_PAGE: usize = MAX_TOLD_HOLDS + MAX_TOLD_HOLDS / 2;

/// What this voter knows of a stream.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Usage {
    InUse,
    Standby,
    Closed,
}

struct Heard {
    stream: StreamId,
    page: LoggedPage,
    /// Its client tells every voter, and so does not tell the next one that it uses.
    is_of_version_1: bool,
    repeat_at: Time,
}

pub(crate) struct HoldKeeper {
    me: ServerId,
    /// It differs from one start to the next, as the numbers of streams do not.
    seed: u64,
    heard: BTreeMap<u64, Heard>,
    /// The number that each stream's client has drawn, which bounds its pages.
    clients: BTreeMap<StreamId, u64>,
    /// The log's pages whose clients may have gone: the serial, and when it is due by `led_for`.
    unheard: BTreeMap<u64, (u64, Duration)>,
    /// For so long in all, this voter has run with a leader. Only then can a client tell the log again.
    led_for: Duration,
    /// The first and the last tick of the present time with a leader.
    listening: Option<(Time, Time)>,
    ticked_at: Option<Time>,
    /// The last tick that came late.
    stalled_until: Option<Time>,
}

/// A page's ID in the log. No key can name another's.
fn id_of(key: KeyFingerprint, client: u64, number: u64) -> u64 {
    KeyFingerprint::of(&codec::encode(&(key, client, number))).0
}

impl HoldKeeper {
    pub fn new(me: ServerId, seed: u64) -> HoldKeeper {
        let (heard, clients, unheard, led_for, listening, ticked_at, stalled_until) =
            Default::default();
        HoldKeeper {
            me,
            seed,
            heard,
            clients,
            unheard,
            led_for,
            listening,
            ticked_at,
            stalled_until,
        }
    }

    /// `None` if no client may tell this. Otherwise the caller passes the note on.
    pub fn on_page(&mut self, now: Time, from: Requester, page: HoldPage) -> Option<RunNote> {
        let HoldPage { client, number, serial, holds } = page;
        let is_own = *self.clients.entry(from.stream).or_insert(client) == client;
        let id =
            (is_own && number < MAX_HOLD_PAGES).then(|| id_of(from.key, client, number.into()))?;
        self.hear(now, (from.stream, false), (id, serial), holds)
    }

    /// The same for all the holds of a client that speaks version 1.
    pub fn on_holds(&mut self, now: Time, from: Requester, holds: Holds) -> Option<RunNote> {
        let (StreamId::Opened(number) | StreamId::Accepted(number)) = from.stream;
        let id = id_of(from.key, self.seed, number);
        let serial = self.heard.get(&id).map_or(0, |it| it.page.serial + 1);
        self.hear(now, (from.stream, true), (id, serial), holds)
    }

    fn hear(
        &mut self,
        now: Time,
        (stream, is_of_version_1): (StreamId, bool),
        (id, serial): (u64, u64),
        holds: Holds,
    ) -> Option<RunNote> {
        let page = (holds.count() <= MAX_NAMES_IN_A_PAGE).then_some(LoggedPage {
            serial,
            voter: self.me,
            holds,
        })?;
        if self.heard.get(&id).is_none_or(|it| it.page.serial < serial) {
            let (page, repeat_at) = (page.clone(), now + REPEAT_AFTER);
            self.heard.insert(id, Heard { stream, page, is_of_version_1, repeat_at });
        }
        Some(RunNote::Hold(id, page))
    }

    /// A client that closes a stream which it has just used, with a voter that has been answering, has
    /// gone. One that closes a stream which has stalled may be looking for another, and counts as silent.
    pub fn on_closed(&mut self, now: Time, stream: StreamId, heard_at: Time) -> Vec<RunNote> {
        let was_sound = now - heard_at.min(self.ticked_at.unwrap_or(now)) < LONGEST_GAP
            && self.stalled_until.is_none_or(|at| now - at >= LONGEST_GAP);
        let wait = if was_sound { REPEAT_AFTER } else { timeouts::IDLE_CONNECTION };
        let mut notes = Vec::new();
        for (page, closed) in self.heard.extract_if(.., |_, it| it.stream == stream) {
            self.unheard.insert(page, (closed.page.serial, self.led_for + wait));
            notes
                .extend(was_sound.then_some(RunNote::Release { page, serial: closed.page.serial }));
        }
        notes
    }

    /// Notes that were on their way to the log may not arrive.
    pub fn on_loss(&mut self) {
        self.heard.values_mut().for_each(|it| it.repeat_at = Time::ZERO);
    }

    /// Returns what the log lacks. `leader` is the one in touch, and `is_heard` tells of other voters.
    pub fn tick(
        &mut self,
        now: Time,
        (leader, log): (Option<ServerId>, &RunNotes),
        usage: impl Fn(StreamId) -> Usage,
        is_heard: impl Fn(ServerId) -> bool,
    ) -> Vec<RunNote> {
        let last =
            self.listening.filter(|&(_, last)| leader.is_some() && now - last <= LONGEST_GAP);
        self.led_for += last.map_or(Duration::ZERO, |(_, last)| now - last);
        self.listening = leader.map(|_| (last.map_or(now, |it| it.0), now));

        if self.ticked_at.replace(now).is_some_and(|last| now - last > LONGEST_GAP) {
            self.stalled_until = Some(now);
        }

        self.clients.retain(|&stream, _| usage(stream) != Usage::Closed);
        for (id, closed) in self.heard.extract_if(.., |_, it| usage(it.stream) == Usage::Closed) {
            // This voter has closed it, as after a long silence, which may have been its own.
            let due = self.led_for + timeouts::HOLD_AFTER_CLOSE;
            self.unheard.insert(id, (closed.page.serial, due));
        }
        let counts = |it: &Heard| it.is_of_version_1 || usage(it.stream) == Usage::InUse;
        let mut notes = Vec::new();
        for (&id, heard) in self.heard.iter_mut().filter(|it| counts(it.1) && now >= it.1.repeat_at)
        {
            if leader.is_some()
                && log.pages().get(&id).is_none_or(|it| it.serial < heard.page.serial)
            {
                notes.push(RunNote::Hold(id, heard.page.clone()));
                heard.repeat_at = now + REPEAT_AFTER;
            }
        }

        let mut earlier = std::mem::take(&mut self.unheard);
        for (&id, &LoggedPage { serial, voter, .. }) in log.pages() {
            let before = earlier.remove(&id).filter(|it| it.0 >= serial);
            let is_own = voter == self.me;
            if if is_own { self.heard.get(&id).is_some_and(counts) } else { is_heard(voter) } {
                continue;
            }
            let mut due = before.map_or(self.led_for + timeouts::IDLE_CONNECTION, |it| it.1);
            if self.led_for >= due && (is_own || leader == Some(self.me)) {
                notes.push(RunNote::Release { page: id, serial });
                due = self.led_for + REPEAT_AFTER;
            }
            self.unheard.insert(id, (serial, due));
        }
        // A page may still be on its way to the log.
        let is_soon = |due| self.led_for < due && due <= self.led_for + timeouts::HOLD_AFTER_CLOSE;
        self.unheard.extend(earlier.into_iter().filter(|&(_, (_, due))| is_soon(due)));
        notes
    }

    /// The holds of this voter's streams and of the log that concern runs which start with `prefix`.
    pub fn heard_holds(&self, now: Time, log: &RunNotes, prefix: &str) -> HeardHolds {
        let mut holds = Holds::default();
        let is_current =
            |id, it: &Heard| log.pages().get(id).is_none_or(|of| of.serial < it.page.serial);
        let heard = self.heard.iter().filter(|(id, it)| is_current(*id, it)).map(|it| &it.1.page);
        heard.chain(log.pages().values()).for_each(|it| holds.add(&it.holds));
        holds.narrow(prefix);
        holds.shorten(MAX_PAGE_RECORDS as usize);
        let since = self.listening.filter(|&(_, last)| now - last <= LONGEST_GAP);
        HeardHolds { holds, listened_for: since.map_or(Duration::ZERO, |it| now - it.0) }
    }
}

#[cfg(test)]
mod tests;
