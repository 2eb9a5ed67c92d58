//! The rules by which a server passes a writer's data on to the next keeper, where there is no multicast.
//!
//! The driver and the simulator both forward by these rules. A server's core sees no forwarded byte. It
//! only names, for each offer that it accepts, the [`Onward`] way of that transfer.
//!
//! A server passes a piece on only while the transfer is open there, only to the member that follows it
//! in the offer, and only once. A piece makes [`MAX_HOPS`] such hops at most.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use crate::timeouts::EARLY_DATA_LIFE;
use crate::{Addr, Burst, REPLICAS, Source, Stamp, Time, TransferId};

/// So one packet from a writer becomes three at most, as in a multicast to a trio.
pub const MAX_HOPS: u8 = REPLICAS as u8 - 1;
/// Bounds the data that waits for its offer. Receiving lanes read up to half as much ahead of the core.
pub const MAX_WAITING_BYTES: usize = 8 << 20;
/// A run that waits counts as at least so many bytes.
const LEAST_RUN_BYTES: usize = 4 << 10;

/// How many servers have passed a packet on, and how many more should.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Hops {
    pub passed: u8,
    pub left: u8,
    /// The piece before it never reached the last of those servers, so the next port has not lost that.
    pub follows_gap: bool,
}

impl Hops {
    /// For a packet that stays with the first that gets it.
    pub const NONE: Hops = Hops::of(0);

    /// For a packet as its writer sends it.
    pub const fn of(left: u8) -> Hops {
        Hops { passed: 0, left, follows_gap: false }
    }

    /// What the writer asked for.
    pub fn total(self) -> u8 {
        self.passed + self.left
    }
}

/// The pieces of one transfer that a server has passed on. Its core holds this while the transfer is open.
#[derive(Debug)]
pub struct Passed {
    size: usize,
    piece_bytes: usize,
    words: Box<[AtomicU64]>,
    /// See [`Passed::set_floor`]. A value beyond `i32` stands for none.
    floors: [AtomicI64; MAX_HOPS as usize],
}

impl Passed {
    pub fn new(size: usize, piece_bytes: usize) -> Passed {
        let words = (0..size.div_ceil(piece_bytes).div_ceil(64)).map(|_| AtomicU64::new(0));
        let floors = [i64::MAX; MAX_HOPS as usize].map(AtomicI64::new);
        Passed { size, piece_bytes, words: words.collect(), floors }
    }

    /// Notes by how much the server's clock is ahead of the stamp of a packet that meets no queue and no busy
    /// host, on its way here through so many `forwarders`.
    pub fn set_floor(&self, forwarders: u8, offset_us: i32) {
        if let Some(floor) = self.floors.get(usize::from(forwarders)) {
            floor.store(offset_us.into(), Ordering::Relaxed);
        }
    }
}

/// Where one transfer's pieces go from this server.
#[derive(Clone, Debug)]
pub struct Onward {
    pub to: Addr,
    pub passed: Weak<Passed>,
}

/// How a server names a transfer.
pub type TransferKey = (Source, TransferId);

/// An [`Onward`] way whose transfer is still open.
pub struct Passage {
    pub to: Addr,
    passed: Arc<Passed>,
}

impl Passage {
    /// The hops with which a piece of so many `bytes` goes on. It must fit the offer, and not have gone before.
    pub fn admit(&self, index: u32, bytes: usize, hops: Hops) -> Option<Hops> {
        let Passed { size, piece_bytes, ref words, .. } = *self.passed;
        let (offset, left) = (index as usize * piece_bytes, hops.left.checked_sub(1)?);
        let (word, bit) = (|of: u32| &words[of as usize / 64], |of: u32| 1 << (of % 64));
        let goes = offset < size
            && bytes == piece_bytes.min(size - offset)
            && word(index).fetch_or(bit(index), Ordering::Relaxed) & bit(index) == 0;
        let is_missing = |before| word(before).load(Ordering::Relaxed) & bit(before) == 0;
        goes.then(|| {
            let follows_gap = index.checked_sub(1).is_some_and(is_missing);
            Hops { passed: hops.passed + 1, left, follows_gap }
        })
    }

    /// How late a packet with this `stamp` and these `hops` is, which has spent `in_hosts` in hosts so far. That
    /// includes its queues up to here, or else the next keeper would take them for its own port's.
    pub fn lateness(&self, now: Time, stamp: Stamp, hops: Hops, in_hosts: Duration) -> Duration {
        let floor = self.passed.floors[usize::from(hops.passed)].load(Ordering::Relaxed);
        let late_us =
            i32::try_from(floor).map_or(0, |it| Stamp::of(now).since(stamp).wrapping_sub(it));
        in_hosts.max(Duration::from_micros(late_us.max(0) as u64))
    }

    /// What to pass on of those `packets` of a burst, counted from its first. It is for drivers that have
    /// no datagrams.
    pub fn pass(&self, burst: &Burst, packets: Range<u32>) -> Vec<Burst> {
        let offset = |n: u32| burst.payload.len().min(n as usize * usize::from(burst.piece_bytes));
        let admit = |n| {
            Some((n, self.admit(burst.first_index + n, offset(n + 1) - offset(n), burst.hops)?))
        };
        let onward = |run: &[(u32, Hops)]| {
            let (first, hops) = run[0];
            let payload = burst.payload.slice(offset(first)..offset(first + run.len() as u32));
            Burst { first_index: burst.first_index + first, payload, hops, ..*burst }
        };
        Vec::from_iter(packets.filter_map(admit))
            .chunk_by(|a, b| a.0 + 1 == b.0)
            .map(onward)
            .collect()
    }
}

/// The onward ways of a server's open transfers, and the runs `R` that have come before their offers.
pub struct Passages<R> {
    /// The core's bound on its transfers bounds this, as ended ones are dropped when it has doubled.
    ways: BTreeMap<TransferKey, Onward>,
    open_at_sweep: usize,
    waiting: VecDeque<Waiting<R>>,
    waiting_bytes: usize,
}

struct Waiting<R> {
    key: TransferKey,
    since: Time,
    bytes: usize,
    run: R,
}

impl<R> Default for Passages<R> {
    fn default() -> Passages<R> {
        let (ways, waiting) = Default::default();
        Passages { ways, open_at_sweep: 0, waiting, waiting_bytes: 0 }
    }
}

impl<R> Passages<R> {
    pub fn of(&self, key: TransferKey) -> Option<Passage> {
        let onward = self.ways.get(&key)?;
        Some(Passage { to: onward.to, passed: onward.passed.upgrade()? })
    }

    /// Takes the core's word after an offer. Returns the runs that were waiting for that, oldest first.
    pub fn set(&mut self, now: Time, key: TransferKey, onward: Option<Onward>) -> Vec<R> {
        if self.ways.len() > 2 * self.open_at_sweep {
            self.ways.retain(|_, onward| onward.passed.strong_count() > 0);
            self.open_at_sweep = self.ways.len();
        }
        match onward {
            Some(onward) => self.ways.insert(key, onward),
            None => self.ways.remove(&key),
        };
        self.trim(now);
        if self.waiting.iter().all(|it| it.key != key) {
            return Vec::new();
        }
        let own: VecDeque<_>;
        (own, self.waiting) = self.waiting.drain(..).partition(|it| it.key == key);
        self.waiting_bytes -= own.iter().map(|it| it.bytes).sum::<usize>();
        own.into_iter().map(|it| it.run).collect()
    }

    /// Keeps a run whose transfer has no passage yet. The oldest makes way, and its writer repairs that.
    pub fn hold(&mut self, now: Time, key: TransferKey, bytes: usize, run: R) {
        let bytes = bytes.max(LEAST_RUN_BYTES);
        self.waiting.push_back(Waiting { key, since: now, bytes, run });
        self.waiting_bytes += bytes;
        self.trim(now);
    }

    fn trim(&mut self, now: Time) {
        while let Some(oldest) = self.waiting.pop_front_if(|oldest| {
            self.waiting_bytes > MAX_WAITING_BYTES || now - oldest.since > EARLY_DATA_LIFE
        }) {
            self.waiting_bytes -= oldest.bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::KeyId;

    const NEXT: Addr = Addr::new(std::net::Ipv4Addr::LOCALHOST, 2);

    fn key(transfer: u64) -> TransferKey {
        (Source { addr: NEXT, key: KeyId::new(1, true) }, TransferId(transfer))
    }

    fn onward(passed: &Arc<Passed>) -> Option<Onward> {
        Some(Onward { to: NEXT, passed: Arc::downgrade(passed) })
    }

    #[test]
    fn a_piece_passes_once_if_it_fits_and_only_while_its_transfer_is_open() {
        let (mut passages, passed) = (Passages::<()>::default(), Arc::new(Passed::new(2500, 1000)));
        passages.set(Time::ZERO, key(1), onward(&passed));
        let admits =
            |index, bytes| passages.of(key(1)).unwrap().admit(index, bytes, Hops::of(1)).is_some();
        assert!(!admits(0, 999) && !admits(2, 1000) && !admits(3, 0) && !admits(u32::MAX, 1000));
        assert!(admits(0, 1000) && admits(2, 500) && !admits(0, 1000));
        passages.set(Time::ZERO, key(1), onward(&passed));
        assert!(
            passages.of(key(1)).unwrap().admit(2, 500, Hops::of(1)).is_none(),
            "a new offer allows no more"
        );
        assert!(passages.of(key(2)).is_none());
        drop(passed);
        assert!(passages.of(key(1)).is_none());
    }

    #[test]
    fn what_waits_for_an_offer_and_what_ended_transfers_leave_is_bounded() {
        let mut passages = Passages::default();
        for transfer in 0..10_000 {
            passages.hold(Time::ZERO, key(0), 1, transfer);
            passages.set(Time::ZERO, key(transfer + 1), onward(&Arc::new(Passed::new(1, 1))));
        }
        assert!(passages.ways.len() < 4);
        let newest = 10_000 - (MAX_WAITING_BYTES / LEAST_RUN_BYTES) as u64..10_000;
        assert_eq!(passages.set(Time::ZERO, key(0), None), Vec::from_iter(newest));
        passages.hold(Time::ZERO, key(0), 1, 0);
        assert_eq!(passages.set(Time::ZERO + 2 * EARLY_DATA_LIFE, key(0), None), []);
    }
}
