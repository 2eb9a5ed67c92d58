//! Whether a follower's streams with the leader crawl because of the leader's port.
//!
//! A port that loses large packets passes heartbeats, and stops TCP or lets it go on in fits. From that
//! stream alone it looks like a network that is slow for everyone. So while it crawls, the follower
//! times some padding to the other followers, which tells how another leader would do.
//!
//! A port that is merely slow delays heartbeats and entries alike, and steadily. Round trips alone
//! cannot tell that from equally slow links, where only the leader's has a queue. Padding can.

use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_wire::timeouts::PEER_PROBE;
use chunkcast_wire::{ServerId, Time};

use crate::peers::BYTES_PER_PROBE;

/// A path to another follower must be this many times as fast. On equal links it is about four
/// times, because all four followers share the leader's.
const BETTER: u32 = 32;
/// The same for a standing delay. That is counted for bytes to all followers together, while trials
/// that follow each other at once share the links, so on equal links it is less than a trial takes.
const BETTER_THAN_DELAY: u32 = 4;
/// So many trials in a row, so that luck cannot pass for a sound path.
const PASSES_NEEDED: u32 = 10;
/// Trials begin small and double, and pause after a failure, so that they add little to slow links.
const FIRST_TRIAL_BYTES: usize = BYTES_PER_PROBE / 8;
const LEAST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// The fits come seconds apart, and on one stream after another.
const CRAWL_LASTS: Duration = Duration::from_secs(5);

pub(crate) struct Comparison {
    leader: ServerId,
    /// When a stream with the leader was last seen to crawl.
    crawled_at: Time,
    /// The longest that it has lately taken for [`BYTES_PER_PROBE`], and when.
    worst: (Duration, Time),
    trials: BTreeMap<ServerId, Trials>,
    /// When it last crawled although some path had passed its trials.
    blamed_at: Option<Time>,
    /// When the leader last told of a standing queue.
    delayed_at: Option<Time>,
    /// When each other follower last said that it blames the leader too.
    seconded_at: BTreeMap<ServerId, Time>,
}

#[derive(Default)]
struct Trials {
    passes: u32,
    /// The next may begin then. If one is still open by then, it has failed.
    next_at: Time,
    is_open: bool,
}

impl Comparison {
    pub fn new(now: Time, leader: ServerId, pace: Duration) -> Comparison {
        Comparison {
            leader,
            crawled_at: now,
            worst: (pace, now),
            trials: BTreeMap::new(),
            blamed_at: None,
            delayed_at: None,
            seconded_at: BTreeMap::new(),
        }
    }

    pub fn is_current(&self, now: Time, leader: Option<ServerId>) -> bool {
        leader == Some(self.leader) && now - self.crawled_at < CRAWL_LASTS
    }

    pub fn on_crawl(&mut self, now: Time, pace: Duration) {
        self.crawled_at = now;
        if pace >= self.worst.0 || now - self.worst.1 >= CRAWL_LASTS {
            self.worst = (pace, now);
        }
        if self.trials.values().any(|it| it.passes >= PASSES_NEEDED) {
            self.blamed_at = Some(now);
        }
    }

    pub fn on_delay(&mut self, now: Time, delay: Duration) {
        self.delayed_at = Some(now);
        self.on_crawl(now, delay.saturating_mul(BETTER / BETTER_THAN_DELAY));
    }

    /// Whether neither trials nor their verdict should wait for a tick. Fits must be seen to come
    /// again, but a standing queue has lasted already, and writers' buffers are filling.
    pub fn is_urgent(&self, now: Time) -> bool {
        self.delayed_at.is_some_and(|at| now - at < PEER_PROBE * 2) && !self.blames_leader(now)
    }

    pub fn blames_leader(&self, now: Time) -> bool {
        self.blamed_at.is_some_and(|at| now - at < CRAWL_LASTS)
    }

    pub fn quick_followers(&self) -> impl Iterator<Item = ServerId> {
        self.trials.iter().filter(|(_, it)| it.passes > 0).map(|(&server, _)| server)
    }

    pub fn on_seconded(&mut self, now: Time, by: ServerId) {
        self.seconded_at.insert(by, now);
    }

    pub fn is_seconded_by(&self, now: Time, server: ServerId) -> bool {
        self.seconded_at.get(&server).is_some_and(|&at| now - at < PEER_PROBE * 2)
    }

    /// The bytes of padding to send to this voter now, if any.
    pub fn next_trial(&mut self, now: Time, to: ServerId) -> Option<usize> {
        let trials = self.trials.entry(to).or_default();
        if to == self.leader || now < trials.next_at {
            return None;
        }
        if trials.is_open {
            trials.passes = 0;
        }
        (trials.is_open, trials.next_at) = (true, now + LONGEST_PAUSE);
        Some(BYTES_PER_PROBE.min(FIRST_TRIAL_BYTES << trials.passes))
    }

    pub fn on_trial_ended(
        &mut self,
        now: Time,
        with: ServerId,
        (took, stalled): (Duration, Duration),
    ) {
        let Some(trials) = self.trials.get_mut(&with) else { return };
        let (passes, next_at) = match took * BETTER <= self.worst.0 {
            true => (PASSES_NEEDED.min(trials.passes + 1), now),
            // That says nothing of the path.
            false if took.saturating_sub(stalled) * BETTER <= self.worst.0 => (trials.passes, now),
            false => (0, now + (took * 2 * BETTER).clamp(LEAST_PAUSE, LONGEST_PAUSE)),
        };
        tracing::debug!(%with, ?took, pace = ?self.worst.0, passes, "timed a path");
        *trials = Trials { passes, next_at, is_open: false };
        if passes >= PASSES_NEEDED && self.is_urgent(now) {
            self.blamed_at = Some(now);
        }
    }
}
