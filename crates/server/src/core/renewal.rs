//! Earning receipts for the copies that are older than receipts, than the keys or than the founders.
//!
//! A claim earns one, so a walk looks each copy up and claims those that have none. Nothing is saved:
//! every start walks again, which reads only the index where all is well. A cluster that has had its
//! receipts, keys and founders from the start needs none of this.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use chunkcast_store::{Done, Failure};
use chunkcast_wire::{Chunk, DiskNumber, Placement, Record, ServerId, Time, Trust};

use super::ServerCore;
use super::scrubber::ScrubReason;

/// Beyond this the oldest is checked again when it is next met.
const MAX_VOUCHERS: usize = 64;
/// The pause after a walk that was given up doubles, so that the routine scrub gets its time.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(900);

pub struct Renewal {
    /// The least number of a walk that would leave no copy without a receipt. `None` if there is none.
    owed_walk: Option<u64>,
    retry_at: Time,
    pause: Duration,
    /// The vouchers of receipts that were found valid. Voters are trusted, so the rest of a receipt need not be checked.
    vouchers: VecDeque<Bytes>,
}

impl Renewal {
    pub fn new(now: Time, trust: &Trust) -> Renewal {
        let owed_walk = (!trust.expects_receipts()).then_some(1);
        Renewal { owed_walk, retry_at: now, pause: FIRST_PAUSE, vouchers: VecDeque::new() }
    }

    pub fn on_walk_finished(&mut self, scrub_reason: ScrubReason, walk: u64) {
        if scrub_reason.earns_receipts() && self.owed_walk.take_if(|owed| *owed <= walk).is_some() {
            (self.retry_at, self.pause) = (Time::ZERO, FIRST_PAUSE);
        }
    }
}

impl ServerCore {
    /// Whether every copy has a receipt that a reader with these founders can check.
    pub(super) fn has_receipts(&self, founders: &[ServerId]) -> bool {
        self.healing.renewal.owed_walk.is_none()
            && self.trust().founders() == BTreeSet::from_iter(founders.iter().copied())
    }

    pub(super) fn renew_receipts(&mut self, now: Time) {
        if self.healing.renewal.owed_walk.is_none() {
            return;
        }
        // A successor signs for no lone copy until it is open.
        let log_signs = self.in_touch(now)
            && self.session_manager.session().is_some()
            && !self.attachment.status().shut
            && !self.custody.log_bindings.owes_report();
        self.healing.scrubber.set_yielding(self.log_is_behind(now));
        match self.healing.scrubber.scrub_reason() {
            None | Some(ScrubReason::Routine)
                if log_signs && now >= self.healing.renewal.retry_at =>
            {
                self.healing.scrubber.request(ScrubReason::Receipts);
                self.healing.renewal.pause = LONGEST_PAUSE.min(2 * self.healing.renewal.pause);
                self.healing.renewal.retry_at = now + self.healing.renewal.pause;
            }
            Some(ScrubReason::Receipts) => {
                self.healing.renewal.retry_at = now + self.healing.renewal.pause;
                if self.healing.scrubber.lacks_receipts() && !log_signs {
                    self.healing.scrubber.give_up_receipts();
                }
            }
            _ => {}
        }
    }

    pub(super) fn on_looked_up(
        &mut self,
        chunk: Chunk,
        disk: DiskNumber,
        result: Result<Done, Failure>,
    ) {
        let lacks_receipt = match result {
            Ok(Done::Found(Some(record))) => record.chunk != chunk || !self.has_receipt(&record),
            // It has been freed since it was listed.
            Ok(Done::Found(None)) => false,
            _ => true,
        };
        self.healing.scrubber.on_looked_up(lacks_receipt.then_some(chunk));
        // A full disk keeps its reserve for the notes of new copies, and for frees.
        if lacks_receipt && self.disks.is_disk_full(disk) {
            self.healing.scrubber.give_up_receipts();
        }
    }

    /// Call when any job on a copy ends. A disk may refuse a note, and after new keys a voter may sign
    /// before it has a voter certificate again. No walk that has begun can be relied on to come
    /// back to that copy.
    pub(super) fn check_note(&mut self, chunk: &Chunk, is_saved: bool) {
        let next_walk = Some(self.healing.scrubber.next_walk());
        if !self.trust().expects_receipts()
            && self.healing.renewal.owed_walk != next_walk
            && let Some(record) = self.copies.record_being_noted(chunk).cloned()
            && record.placement != Placement::SUPERSEDED
            && !(is_saved && self.has_receipt(&record))
        {
            self.healing.renewal.owed_walk = next_walk;
            self.healing.scrubber.give_up_receipts();
        }
    }

    fn has_receipt(&mut self, Record { chunk, receipt, .. }: &Record) -> bool {
        let Some(receipt) = receipt else { return false };
        if !self.healing.renewal.vouchers.contains(&receipt.voucher) {
            if !self.trust().is_committed(self.attachment.map(), chunk, receipt) {
                return false;
            }
            self.healing.renewal.vouchers.push_front(receipt.voucher.clone());
            self.healing.renewal.vouchers.truncate(MAX_VOUCHERS);
        }
        true
    }

    fn trust(&self) -> &Trust {
        self.attachment.trust().expect("it was given one at the start")
    }
}
