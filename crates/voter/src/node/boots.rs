//! Noticing that this voter was resumed from a snapshot of its memory, by the [counts](crate::counts)
//! that the voters keep of each other.

use std::io;

use chunkcast_disk::Disk;
use chunkcast_wire::{ServerId, Time};

use super::VoterCore;
use crate::counts::{Boot, Counts};

pub(super) struct Boots {
    pub counts: Counts,
    /// Whether the note has these, and those in `peers`.
    pub counts_are_saved: bool,
    /// When the counts may next be written to disk. A failed write is repeated on the next tick.
    pub next_filing: Time,
    /// The version of the seats whose boots come first in the gossip.
    pub gossip_is_for: u64,
    /// It began by doubting its disk, and has heard no voter yet, so it relies on nothing that is old.
    has_heard_nothing: bool,
    /// Who has shown that this voter was resumed from a snapshot.
    pub went_back_says: Option<String>,
}

impl Boots {
    pub fn new(now: Time, me: ServerId, doubts_its_disk: bool) -> Boots {
        Boots {
            counts: Counts::new(me),
            counts_are_saved: false,
            next_filing: now,
            gossip_is_for: 0,
            has_heard_nothing: doubts_its_disk,
            went_back_says: None,
        }
    }
}

impl VoterCore {
    /// A voter that takes its note's word for its disk must go on with that note's counts, by which
    /// the others see whether both came from a snapshot.
    pub(super) fn take_over_counts(&mut self, now: Time, disk: &dyn Disk) -> io::Result<()> {
        self.boots.counts.load_file(now, disk)?;
        let noted =
            self.config.note.as_deref().and_then(|note| self.boots.counts.load_note(now, note));
        if let Some(own) = noted
            && !self.replica.is_recovering()
            && !self.replica.rests_on_trust()
        {
            self.peers.counts = own;
        }
        self.gather_gossip();
        self.save_counts()
    }

    pub(super) fn on_gossip(&mut self, now: Time, from: ServerId, boots: Vec<Boot>) {
        let may_be_behind = std::mem::take(&mut self.boots.has_heard_nothing);
        let has_missed_boots = !may_be_behind && self.boots.counts.has_missed_boots(&boots);
        if has_missed_boots || self.peers.counts.went_back(self.config.me, &boots) {
            self.boots.went_back_says = Some(from.to_string());
        }
        // A resumed voter must not learn of the boots that it missed while its note is still valid:
        // killed and restarted, it would then know them, and no longer look resumed.
        if !has_missed_boots || self.replica.is_recovering() {
            self.boots.counts.merge(now, boots);
            self.boots.counts_are_saved = false;
        }
    }

    pub(super) fn gather_gossip(&mut self) {
        self.boots.counts.tidy(&self.other_seats());
        self.peers.gossip = self.boots.counts.gossip();
        self.boots.gossip_is_for = self.replica.seats().version;
    }

    pub(super) fn save_counts(&mut self) -> io::Result<()> {
        self.boots.counts_are_saved = true;
        let Some(note) = &self.config.note else { return Ok(()) };
        self.boots.counts.save_note(&self.peers.counts, &**note)
    }
}
