//! Deciding whether the server takes new writes and rebuilds copies, and if not, why.

use chunkcast_wire::{DiskClass, Refusal, Time, timeouts};

use super::ServerCore;
use super::copies::MAX_COPIES_IN_PROGRESS;

/// A copy on a hard disk is in progress for over a second, so there may be this many times as many.
const MORE_COPIES_ON_HARD_DISKS: usize = 4;

impl ServerCore {
    /// Tells all that judge a wait which class of disks takes the chunks.
    pub(super) fn follow_disks(&mut self) {
        self.ingest_class = self.disks.class_for_ingest();
        self.data_path.set_disk_class(self.ingest_class);
        self.copies.claims.window.follow_disks(self.ingest_class);
        self.copies.vouched.class = self.ingest_class;
    }

    fn has_too_many_copies(&self) -> bool {
        let more = if self.ingest_class == DiskClass::Hard { MORE_COPIES_ON_HARD_DISKS } else { 1 };
        self.copies.len() >= more * MAX_COPIES_IN_PROGRESS
    }

    /// Whether its disks have room for a chunk, and the voters' for the chunk's record.
    pub fn has_room(&self) -> bool {
        !self.disks.is_broken() && !self.disks.is_full() && !self.attachment.status().full
    }

    pub(super) fn in_touch(&self, now: Time) -> bool {
        !self.disks.is_broken() && self.attachment.leaderless_for(now) < timeouts::RIDE_OUT_ELECTION
    }

    pub(super) fn log_is_behind(&self, now: Time) -> bool {
        self.attachment.status().overloaded || self.copies.claims.is_backed_up(now)
    }

    pub(super) fn refusal(&self, now: Time) -> Option<Refusal> {
        self.refusal_if(now, self.log_is_behind(now))
    }

    fn refusal_if(&self, now: Time, log_is_behind: bool) -> Option<Refusal> {
        if self.disks.is_broken() {
            Some(Refusal::NoSpace)
        } else if !self.in_touch(now) {
            Some(if self.attachment.majority_lost(now) {
                Refusal::NoMajority
            } else {
                Refusal::Busy
            })
        } else if !self.has_room() {
            Some(Refusal::NoSpace)
        } else if !self.is_listed() || self.attachment.status().in_doubt {
            Some(Refusal::Unavailable)
        } else if log_is_behind || self.has_too_many_copies() {
            Some(Refusal::Busy)
        } else {
            None
        }
    }

    /// Writers are told that the log is behind well before their offers are refused for that, since
    /// each refusal wastes the bytes that came with the offer.
    pub(super) fn refusal_of_offers(&self, now: Time) -> Option<Refusal> {
        let is_far_behind = self.copies.claims.is_far_backed_up(now);
        self.refusal_if(now, self.attachment.status().overloaded || is_far_behind)
    }

    /// Two reasons to refuse writes do not stop healing. Damaged copies can fill the table, and
    /// rebuilding may be the only way to mend them. And full voters need no new row for a rebuilt copy.
    pub(super) fn may_rebuild(&self, now: Time) -> bool {
        self.in_touch(now) && !self.disks.is_full() && self.is_listed() && !self.log_is_behind(now)
    }
}
