use std::collections::BTreeSet;

use chunkcast_wire::Time;

/// A poll serves at most so many deadlines, so that packets do not wait behind a long turn.
pub const MAX_DUE_PER_POLL: usize = 256;

/// One deadline for each key, so that a poll visits only what is due.
///
/// The key's owner keeps the time that is set, starting with [`Time::NEVER`], and lends it here.
pub struct Timers<K>(BTreeSet<(Time, K)>);

impl<K: Ord + Copy> Timers<K> {
    pub fn new() -> Timers<K> {
        Timers(BTreeSet::new())
    }

    pub fn set(&mut self, key: K, armed: &mut Time, at: Time) {
        if *armed != at {
            self.0.remove(&(*armed, key));
            if at != Time::NEVER {
                self.0.insert((at, key));
            }
            *armed = at;
        }
    }

    /// Moves the deadline to `at` if that is sooner.
    pub fn hasten(&mut self, key: K, armed: &mut Time, at: Time) {
        if at < *armed {
            self.set(key, armed, at);
        }
    }

    /// A key that is due. It stays so until its deadline is set again.
    pub fn due(&self, now: Time) -> Option<K> {
        self.0.first().filter(|(at, _)| *at <= now).map(|(_, key)| *key)
    }

    pub fn next(&self) -> Time {
        self.0.first().map_or(Time::NEVER, |(at, _)| *at)
    }
}
