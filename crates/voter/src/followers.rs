//! Holding the requests of followers that have seen every commit, until there is another for them.
//!
//! This decides only when a request starts. It is then answered like any other, with a majority's word.

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_wire::{Cursor, Request, Time, timeouts};

use crate::applier::Applier;
use crate::queries::{Asker, Queries};

/// After looking for news, the voter pauses this long for each follower that it looked at, and for
/// each that had some. So haste takes a few percent of its time, however many followers there are.
const PAUSE_PER_LOOK: Duration = Duration::from_micros(50);
const PAUSE_PER_EARLY_ANSWER: Duration = Duration::from_millis(1);

/// [`Queries`] counts these requests, and so bounds them.
#[derive(Default)]
pub(crate) struct Followers {
    /// Oldest first.
    held: VecDeque<Held>,
    look_at: Time,
}

struct Held {
    asker: Asker,
    prefix: String,
    from: u64,
    /// No commit from `from` up to this one is under the prefix.
    seen: u64,
    /// It is set at the next poll.
    until: Option<Time>,
}

impl Held {
    fn request(&self) -> Request {
        Request::Follow { prefix: self.prefix.clone(), from: Cursor::At(self.from), after: None }
    }
}

impl Followers {
    pub fn hold(&mut self, asker: Asker, prefix: String, from: u64, queries: &mut Queries) {
        let held = Held { asker, prefix, from, seen: from, until: None };
        queries.count(asker, &held.request());
        self.held.push_back(held);
    }

    /// Returns when to call again, which is `now` if a request has started.
    pub fn poll(&mut self, now: Time, applier: &Applier, queries: &mut Queries) -> Time {
        let new = self.held.iter_mut().rev().take_while(|it| it.until.is_none());
        new.for_each(|it| it.until = Some(now + timeouts::FOLLOWER_HELD));
        let newest = applier.records.newest_cursor(&applier.state_machine.commit_numbers());
        let count = self.held.len();
        if now >= self.look_at {
            self.look_at = now;
            self.held.retain_mut(|held| {
                self.look_at += PAUSE_PER_LOOK;
                held.seen = applier.records.skip_other_commits(&held.prefix, held.seen);
                if held.seen < newest {
                    self.look_at += PAUSE_PER_EARLY_ANSWER;
                    queries.await_majority_counted(held.asker, held.request());
                }
                held.seen >= newest
            });
        }
        while let Some(held) = self.held.pop_front_if(|it| it.until <= Some(now)) {
            queries.await_majority_counted(held.asker, held.request());
        }
        if self.held.len() < count {
            return now;
        }
        // Those between have seen as much as the oldest, or came in the same pause as the newest.
        let ends = [self.held.front(), self.held.back()].into_iter().flatten();
        let may_have_news = ends.clone().any(|it| it.seen < newest);
        let times = ends.filter_map(|it| it.until).chain(may_have_news.then_some(self.look_at));
        times.min().unwrap_or(Time::NEVER)
    }
}
