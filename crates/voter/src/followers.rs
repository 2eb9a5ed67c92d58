//! Holding the requests of followers that have seen every commit, until there is another for them.
//!
//! This decides only when a request starts. It is then answered like any other, with a majority's word.

use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_wire::timeouts::FOLLOWER_HELD;
use chunkcast_wire::{Cursor, Request, Time};

use crate::applier::Applier;
use crate::queries::{Asker, Queries};

/// After looking for news, the voter pauses this long for each follower that it looked at, and for
/// each that had some. So haste takes a few percent of its time. No pause is longer than the shortest hold.
const PAUSE_PER_LOOK: Duration = Duration::from_micros(50);
const PAUSE_PER_EARLY_ANSWER: Duration = Duration::from_millis(1);

/// [`Queries`] counts these requests, and so bounds them.
#[derive(Default)]
pub(crate) struct Followers {
    /// By the end of the hold, and then by arrival.
    held: BTreeMap<(Time, u64), Held>,
    arrivals: u64,
    /// No follower has seen less.
    seen_by_all: u64,
    /// The length of the catalogue at the last look.
    orders: u64,
    look_at: Time,
}

struct Held {
    asker: Asker,
    prefix: String,
    from: u64,
    /// No commit from `from` up to this one is under the prefix.
    seen: u64,
}

impl Held {
    fn request(&self) -> Request {
        Request::Follow { prefix: self.prefix.clone(), from: Cursor::At(self.from), after: None }
    }
}

impl Followers {
    pub fn hold(
        &mut self,
        now: Time,
        asker: Asker,
        (prefix, from): (String, u64),
        hold: Duration,
        queries: &mut Queries,
    ) {
        let held = Held { asker, prefix, from, seen: from };
        queries.count(asker, &held.request());
        (self.arrivals, self.seen_by_all) = (self.arrivals + 1, self.seen_by_all.min(from));
        self.held.insert((now + hold.clamp(FOLLOWER_HELD.0, FOLLOWER_HELD.1), self.arrivals), held);
    }

    /// Returns when to call again, which is `now` if a request has started.
    pub fn poll(&mut self, now: Time, applier: &Applier, queries: &mut Queries) -> Time {
        let newest = applier.records.newest_cursor(&applier.state_machine.commit_numbers());
        let (count, orders) = (self.held.len(), applier.state_machine.catalogue().length());
        let mut start = |held: &Held| queries.await_majority_counted(held.asker, held.request());
        let may_have_news = |it: &Followers| it.seen_by_all < newest || it.orders != orders;
        if now >= self.look_at && may_have_news(self) {
            // An order may have retired the follower's run.
            let has_order = std::mem::replace(&mut self.orders, orders) != orders;
            let mut pause = Duration::ZERO;
            self.held.retain(|_, held| {
                pause += PAUSE_PER_LOOK;
                held.seen = applier.records.skip_other_commits(&held.prefix, held.seen);
                let has_news = has_order || held.seen < newest;
                if has_news {
                    pause += PAUSE_PER_EARLY_ANSWER;
                    start(held);
                }
                !has_news
            });
            (self.seen_by_all, self.look_at) = (newest, now + pause.min(FOLLOWER_HELD.0));
        }
        while let Some(first) = self.held.first_entry().filter(|it| it.key().0 <= now) {
            start(&first.remove());
        }
        match self.held.first_key_value() {
            _ if self.held.len() < count => now,
            Some((&(until, _), _)) if may_have_news(self) => until.min(self.look_at),
            Some((&(until, _), _)) => until,
            None => Time::NEVER,
        }
    }
}
