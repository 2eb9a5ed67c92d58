//! Walking over every copy on the disk: to find rot, or to claim them all again after a lapse.

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_store::{Copy, Job};
use chunkcast_wire::{Chunk, Time};

use super::copies::{Copies, Want};
use super::jobs::{Jobs, Purpose};
use super::pace::Pace;

const PAGE_COPIES: usize = 256;
const MAX_OPEN: usize = 64;
const MAX_OPEN_BYTES: u64 = 16 << 20;
const REST_BETWEEN_ROUTINE_WALKS: Duration = Duration::from_secs(60);
const REST_WHILE_DRAINING: Duration = Duration::from_secs(2);

/// Why the disk is walked. A later variant does all that an earlier one does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Errand {
    /// Verify slowly.
    Routine,
    /// Verify at the rate of healing: an admin asked, or damage was found, which seldom comes alone.
    Urgent,
    /// Verify and claim, on a draining server, so that the log releases the copies that have moved.
    Release,
    /// Verify and claim. This also frees the copies that were rebuilt elsewhere meanwhile.
    Reclaim { lapses: u32 },
    /// Verify and claim, and free even the committed copies that the log has no record of. Only an
    /// admin asks for this.
    Discard,
}

impl Errand {
    pub fn claims_every_copy(self) -> bool {
        matches!(self, Errand::Reclaim { .. } | Errand::Discard)
    }
}

#[derive(Clone, Copy)]
pub struct Rates {
    pub routine_bytes_per_s: u64,
    pub urgent_bytes_per_s: u64,
}

pub struct Patrol {
    walk: Option<Walk>,
    /// Whether a page has been asked for. A new walk waits for it, so as not to take it for its own.
    listing: bool,
    wanted: Option<Errand>,
    routine_at: Time,
    is_draining: bool,
    pace: Pace,
    walks_begun: u64,
}

struct Walk {
    errand: Errand,
    after: Option<Chunk>,
    page: VecDeque<Chunk>,
    listed_all: bool,
    open: Vec<Chunk>,
}

impl Patrol {
    pub fn new(now: Time) -> Patrol {
        Patrol {
            walk: None,
            listing: false,
            wanted: None,
            routine_at: now + REST_BETWEEN_ROUTINE_WALKS,
            is_draining: false,
            pace: Pace::default(),
            walks_begun: 0,
        }
    }

    /// The errand of the walk under way.
    pub fn errand(&self) -> Option<Errand> {
        self.walk.as_ref().map(|walk| walk.errand)
    }

    /// Asks for a whole walk that begins after now. Returns the least number that it can have.
    pub fn request(&mut self, errand: Errand) -> u64 {
        self.wanted = self.wanted.max(Some(errand));
        self.walks_begun + 1
    }

    /// Nobody tells a server that one of its copies has moved, so it keeps asking while it drains,
    /// and once more when the drain is called off.
    pub fn set_draining(&mut self, is_draining: bool) {
        if std::mem::replace(&mut self.is_draining, is_draining) != is_draining {
            self.request(Errand::Release);
        }
    }

    /// `None` if the list could not be read.
    pub fn on_listed(&mut self, copies: Option<Vec<Copy>>) {
        self.listing = false;
        let Some((walk, copies)) = self.walk.as_mut().zip(copies) else {
            self.walk = None;
            return;
        };
        walk.listed_all = copies.is_empty();
        walk.after = copies.last().map(|copy| copy.chunk.clone());
        // A copy with no note has just been verified. After a lapse it is claimed again all the same,
        // because the verdict that it is about to note may be from before the lapse.
        let reclaiming = matches!(walk.errand, Errand::Reclaim { .. });
        let wanted = copies.into_iter().filter(|copy| reclaiming || copy.noted.is_some());
        walk.page.extend(wanted.map(|copy| copy.chunk));
    }

    /// The errand and number of the walk, if it has just ended.
    pub fn take_finished(&mut self, now: Time, copies: &Copies) -> Option<(Errand, u64)> {
        let walk = self.walk.as_mut()?;
        walk.open.retain(|chunk| copies.in_progress(chunk));
        let walk = self.walk.take_if(|walk| walk.listed_all && walk.open.is_empty())?;
        let rest = if self.is_draining { REST_WHILE_DRAINING } else { REST_BETWEEN_ROUTINE_WALKS };
        self.routine_at = now + rest;
        Some((walk.errand, self.walks_begun))
    }

    /// Returns when the rate allows more.
    pub fn poll(&mut self, now: Time, rates: Rates, copies: &mut Copies, jobs: &mut Jobs) -> Time {
        if self.listing {
            return Time::NEVER;
        }
        self.begin_if_due(now, copies);
        copies.may_discard = self.errand() == Some(Errand::Discard);
        let Some(walk) = &mut self.walk else { return self.routine_at };
        while walk.has_room() && now >= self.pace.ready_at() {
            let Some(chunk) = walk.page.pop_front() else { break };
            let (want, rate) = match walk.errand {
                Errand::Routine => (Want::Inspect, rates.routine_bytes_per_s),
                Errand::Urgent => (Want::Inspect, rates.urgent_bytes_per_s),
                Errand::Release | Errand::Reclaim { .. } | Errand::Discard => {
                    (Want::Reclaim, rates.urgent_bytes_per_s)
                }
            };
            self.pace.charge(now, chunk.size, rate);
            walk.open.push(chunk.clone());
            copies.want(chunk, want, jobs);
        }
        if walk.page.is_empty() && !walk.listed_all {
            self.listing = true;
            jobs.submit(
                Job::List { after: walk.after.take(), limit: PAGE_COPIES },
                Purpose::Patrol,
            );
        }
        if walk.has_room() && !walk.page.is_empty() { self.pace.ready_at() } else { Time::NEVER }
    }

    fn begin_if_due(&mut self, now: Time, copies: &mut Copies) {
        if self.walk.is_none() && now >= self.routine_at {
            self.request(if self.is_draining { Errand::Release } else { Errand::Routine });
        }
        // A weightier errand starts over. Any other waits for the end of this walk.
        let under_way = self.errand();
        let Some(errand) = self.wanted.take_if(|&mut wanted| Some(wanted) > under_way) else {
            return;
        };
        if errand.claims_every_copy() {
            // The walk meets each of them again.
            copies.unexplained = 0;
        }
        self.walks_begun += 1;
        self.routine_at = now + REST_BETWEEN_ROUTINE_WALKS;
        self.pace = Pace::default();
        let (page, open) = (VecDeque::new(), Vec::new());
        self.walk = Some(Walk { errand, after: None, page, listed_all: false, open });
    }
}

impl Walk {
    fn has_room(&self) -> bool {
        let bytes: u64 = self.open.iter().map(|chunk| u64::from(chunk.size)).sum();
        self.open.len() < MAX_OPEN && bytes < MAX_OPEN_BYTES
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_store::Done;

    use super::*;
    use crate::core::tests::{chunk, placement};

    #[test]
    fn a_walk_ends_only_when_its_last_copy_is_verified() {
        let (copies, jobs) = (&mut Copies::default(), &mut Jobs::default());
        let rates = Rates { routine_bytes_per_s: 1, urgent_bytes_per_s: u64::MAX };
        let (mut patrol, now) = (Patrol::new(Time::ZERO), Time::ZERO);
        let number = patrol.request(Errand::Urgent);
        patrol.poll(now, rates, copies, jobs);
        patrol.on_listed(Some(vec![Copy { chunk: chunk(1), noted: Some(placement()) }]));
        patrol.poll(now, rates, copies, jobs);
        patrol.on_listed(Some(vec![]));
        assert!(patrol.request(Errand::Urgent) > number, "too late for this walk");
        assert_eq!(patrol.take_finished(now, copies), None);
        copies.on_done(chunk(1), 0, Ok(Done::Saved), jobs);
        assert_eq!(patrol.take_finished(now, copies), Some((Errand::Urgent, number)));
    }
}
