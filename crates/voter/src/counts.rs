//! Noticing that another voter was resumed from a snapshot of its memory, which it cannot notice itself.
//!
//! A voter counts its round trips to each peer on each lane, and says the count first on each stream
//! and in each probe. Only that peer's echo raises it. So a resumed voter cannot make up for what
//! it has forgotten, and since a lane is in order, no delay makes a sound voter's count fall.
//!
//! Its own counts and those that it has heard are kept in its note, so a restart forgets neither.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::io;

use chunkcast_consensus::{BootNote, NOTED_COUNTS_BYTES};
use chunkcast_wire::{Digest, ServerId, Time, codec};
use serde::{Deserialize, Serialize};

use crate::council::Lane;

/// A snapshot from before so many boots of its voter passes for a new start.
const MAX_BOOTS: usize = 64;
/// The note has those that rose last.
const MAX_NOTED_HEARD: usize = 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Count {
    /// Names the openings of the voter since the last that doubted its disk, or had no counts.
    pub boot: u64,
    pub lane: Lane,
    pub round_trips: u64,
}

/// This voter's side of [`Count`]. Each outlasts its streams, as the peers' memory of it does.
#[derive(Serialize, Deserialize)]
pub(crate) struct OwnCounts {
    pub boot: u64,
    pub round_trips: BTreeMap<(ServerId, Lane), u64>,
}

impl OwnCounts {
    pub fn new(boot: u64) -> OwnCounts {
        OwnCounts { boot, round_trips: BTreeMap::new() }
    }
}

/// From whom, what, and whether that boot has ended.
type NotedHeard = (ServerId, Count, bool);

struct Heard {
    count: Count,
    first_at: Time,
    /// When it first said this count.
    risen_at: Time,
    has_ended: bool,
}

/// The highest count of each boot of each other voter.
#[derive(Default)]
pub(crate) struct Counts(BTreeMap<(ServerId, Lane), VecDeque<Heard>>);

impl Counts {
    /// What [`Counts::save`] last wrote, unless it is lost or torn.
    pub fn load(now: Time, note: &dyn BootNote) -> Option<(OwnCounts, Counts)> {
        let bytes = note.read_counts();
        let (digest, rest) = bytes.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let body = rest.get(..u16::from_le_bytes(*length).into());
        let body = body.filter(|body| Digest::of(body) == Digest(*digest))?;
        let (own, heard): (OwnCounts, Vec<NotedHeard>) = codec::decode(body).ok()?;
        let mut counts = Counts::default();
        for (from, count, has_ended) in heard {
            let boots = counts.0.entry((from, count.lane)).or_default();
            boots.push_front(Heard { count, first_at: now, risen_at: now, has_ended });
        }
        Some((own, counts))
    }

    /// Call before any of `own` is said, or the next process would seem to have gone back.
    pub fn save(&self, own: &OwnCounts, note: &dyn BootNote) -> io::Result<()> {
        let all = self.0.iter().flat_map(|(key, boots)| boots.iter().rev().map(|it| (key.0, it)));
        let mut all = Vec::from_iter(all);
        all.sort_by_key(|(_, it)| (it.has_ended, Reverse(it.risen_at)));
        let newest = all.into_iter().take(MAX_NOTED_HEARD);
        let heard: Vec<NotedHeard> =
            newest.map(|(from, it)| (from, it.count, it.has_ended)).collect();
        let body = codec::encode(&(own, heard));
        let bytes = [&Digest::of(&body).0[..], &(body.len() as u16).to_le_bytes(), &body].concat();
        // None of its own may be left out. With no counts at all, the next process is a new boot.
        let fits = bytes.len() <= NOTED_COUNTS_BYTES;
        note.write_counts(if fits { &bytes } else { &[0; NOTED_COUNTS_BYTES] })
    }

    /// Takes a count, and returns whether its voter has been further on. If not on a stream that the
    /// voter has given up, that shows that it has gone back.
    pub fn is_behind(&mut self, now: Time, from: ServerId, count: Count) -> bool {
        let boots = self.0.entry((from, count.lane)).or_default();
        let Some(heard) = boots.iter_mut().find(|it| it.count.boot == count.boot) else {
            boots.drain(..boots.len().saturating_sub(MAX_BOOTS - 1));
            boots.push_back(Heard { count, first_at: now, risen_at: now, has_ended: false });
            return false;
        };
        if heard.has_ended || count.round_trips < heard.count.round_trips {
            return true;
        }
        if count.round_trips > heard.count.round_trips {
            heard.count = count;
            // It has had an echo that left no sooner than this, so it has outlived the boots that had
            // spoken by then. The order of arrival alone would not show that.
            let alive_at = std::mem::replace(&mut heard.risen_at, now);
            let others = boots.iter_mut().filter(|it| it.count.boot != count.boot);
            others.for_each(|other| other.has_ended |= other.first_at < alive_at);
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_consensus::MemoryNote;

    use super::*;

    #[test]
    fn a_note_gives_back_all_of_a_voters_own_counts_or_none() {
        let (note, mut own) = (MemoryNote::default(), OwnCounts::new(7));
        let loaded = || Counts::load(Time::ZERO, &note).map(|(own, _)| own.round_trips.len());
        for peers in 1..400 {
            own.round_trips.insert((ServerId(peers), Lane::Bulk), u64::MAX);
            Counts::default().save(&own, &note).unwrap();
            assert!(loaded() == Some(peers.into()) || (peers > 100 && loaded().is_none()));
            let mut torn = note.read_counts();
            *torn.last_mut().unwrap() ^= 1;
            let other = MemoryNote::default();
            other.write_counts(&torn).unwrap();
            assert!(Counts::load(Time::ZERO, &other).is_none());
        }
    }

    #[test]
    fn a_late_word_of_a_dead_process_does_not_accuse_the_living_one() {
        let (mut counts, mut now) = (Counts::default(), Time::ZERO);
        let mut is_behind = |boot, round_trips| {
            now.0 += 1;
            counts.is_behind(now, ServerId(1), Count { boot, lane: Lane::Bulk, round_trips })
        };
        assert!(!is_behind(2, 0) && !is_behind(1, 0) && !is_behind(2, 1) && !is_behind(2, 2));
        assert!(is_behind(1, 0) && is_behind(2, 1) && !is_behind(2, 2));
    }
}
