//! What is remembered of packets outside any open transfer.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use chunkcast_wire::timeouts::EARLY_DATA_LIFE;
use chunkcast_wire::{Data, Refusal, Stamp, Time};

use super::inbound::Key;
use crate::MIN_PIECE_BYTES;

/// Two batches that went unasked.
const MAX_EARLY_BYTES: usize = 512 << 10;
/// More transfers than end while a late packet is on its way.
const MAX_ENDED: usize = 4096;

pub struct EarlyPiece {
    key: Key,
    at: Time,
    pub index: u32,
    pub stamp: Stamp,
    pub payload: Vec<u8>,
}

/// Data whose offer was lost or overtaken. The oldest makes way, and can be repaired.
#[derive(Default)]
pub struct Early {
    pieces: VecDeque<EarlyPiece>,
    bytes: usize,
}

impl Early {
    pub fn hold(&mut self, at: Time, key: Key, data: Data<'_>) {
        let (index, stamp, payload) = (data.index, data.stamp, data.payload.to_vec());
        self.bytes += payload.len();
        self.pieces.push_back(EarlyPiece { key, at, index, stamp, payload });
        self.trim(at);
    }

    pub fn take(&mut self, now: Time, key: Key) -> VecDeque<EarlyPiece> {
        self.trim(now);
        if !self.pieces.iter().any(|piece| piece.key == key) {
            return VecDeque::new();
        }
        let taken: VecDeque<EarlyPiece>;
        (taken, self.pieces) = self.pieces.drain(..).partition(|piece| piece.key == key);
        self.bytes -= taken.iter().map(|piece| piece.payload.len()).sum::<usize>();
        taken
    }

    fn trim(&mut self, now: Time) {
        while let Some(oldest) = self.pieces.front()
            && (self.pieces.len() > MAX_EARLY_BYTES / MIN_PIECE_BYTES
                || self.bytes > MAX_EARLY_BYTES
                || now - oldest.at > EARLY_DATA_LIFE)
        {
            self.bytes -= oldest.payload.len();
            self.pieces.pop_front();
        }
    }
}

/// The latest transfers that ended here, so that their late packets do not start them again.
#[derive(Default)]
pub struct Ended {
    endings: BTreeMap<Key, Ending>,
    order: VecDeque<Key>,
}

struct Ending {
    refusal: Option<Refusal>,
    /// The highest piece that has come since.
    highest: Option<u32>,
}

impl Ended {
    pub fn insert(&mut self, key: Key, refusal: Option<Refusal>) {
        let new = || {
            self.order.push_back(key);
            Ending { refusal, highest: None }
        };
        self.endings.entry(key).or_insert_with(new).refusal = refusal;
        if self.order.len() > MAX_ENDED
            && let Some(oldest) = self.order.pop_front()
        {
            self.endings.remove(&oldest);
        }
    }

    /// Whether the transfer has ended, and if so, the refusal that the writer may yet need to hear.
    pub fn get(&self, key: Key) -> Option<Option<Refusal>> {
        self.endings.get(&key).map(|ending| ending.refusal)
    }

    /// If the transfer has ended, how many pieces this run skipped. Behind a long queue all data
    /// comes after its release, and these gaps are the only sign that the port is overrun.
    pub fn on_run(&mut self, key: Key, run: &Range<u32>) -> Option<u32> {
        let highest = self.endings.get_mut(&key)?.highest.get_or_insert(run.start);
        let skipped = run.start.saturating_sub(*highest).saturating_sub(1);
        *highest = run.end.saturating_sub(1).max(*highest);
        Some(skipped)
    }
}
