//! What the log remembers of each server, beyond what the map shows.

use chunkcast_wire::{
    DiskNumber, DiskState, Incarnation, Incarnations, MAX_DISKS, Mark, Marks, Session,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Account {
    /// The newest session; 0 before the first.
    pub session: Session,
    /// Whether claims in `session` count.
    pub open: bool,
    /// Of the registration that opened `session`.
    pub nonce: u64,
    /// The highest claim number seen in `session`.
    pub claimed: Option<u64>,
    /// The highest mark on which a claim of each disk's present incarnation rests.
    pub marks: Marks,
    pub last_incarnation: Incarnation,
    pub expiries: u32,
}

impl Account {
    /// Whether a claim with this number is new. It is so only once.
    pub fn accept(&mut self, number: u64) -> bool {
        let new = Some(number) > self.claimed;
        self.claimed = self.claimed.max(Some(number));
        new
    }

    /// Notes how far the disk has come. A server saves its session before it claims, so a disk
    /// that lacks the session is old whatever mark the claims carried.
    pub fn witness(&mut self, disk: DiskNumber, mark: Mark) {
        let known = &mut self.marks.0[usize::from(disk)];
        *known = mark.max(*known).max(Mark { session: self.session, writes: 0 });
    }

    /// Gives each disk its incarnation: the `old` one that it names, if it is as new as all that
    /// was claimed from it, and otherwise a new one. Disks may have changed places.
    pub fn admit(&mut self, mut old: Incarnations, disks: &[Option<DiskState>]) -> Incarnations {
        let (first_time, last_before) = (old.is_empty(), self.last_incarnation);
        let old_marks = std::mem::take(&mut self.marks).0;
        let mut new = Incarnations::default();
        for (place, disk) in disks.iter().take(MAX_DISKS).enumerate() {
            let Some(DiskState { incarnation, mark }) = *disk else { continue };
            let was = old.0.iter().position(|&known| known != 0 && known == incarnation);
            if let Some(was) = was.filter(|&was| mark >= old_marks[was]) {
                // Taken, so that a folder and a copy of it never share an incarnation.
                (new.0[place], self.marks.0[place]) =
                    (std::mem::take(&mut old.0[was]), old_marks[was]);
            } else {
                self.last_incarnation += 1;
                new.0[place] = self.last_incarnation;
            }
        }
        self.expiries += u32::from(!first_time && self.last_incarnation != last_before);
        new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn disk(incarnation: Incarnation, writes: u64) -> Option<DiskState> {
        Some(DiskState { incarnation, mark: Mark { session: 1, writes } })
    }

    /// Two disks, from which copies were claimed at 10 and at 20 writes.
    fn readmit(disks: &[Option<DiskState>]) -> ([Incarnation; 2], u32) {
        let mut account = Account { session: 1, ..Account::default() };
        let old = account.admit(Incarnations::default(), &[Some(DiskState::default()); 2]);
        account.witness(0, Mark { session: 1, writes: 10 });
        account.witness(1, Mark { session: 1, writes: 20 });
        let new = account.admit(old, disks);
        ([new.0[0], new.0[1]], account.expiries)
    }

    #[test]
    fn each_disk_is_judged_by_its_own_history() {
        assert_eq!(readmit(&[disk(2, 20), disk(1, 10)]), ([2, 1], 0), "swapped");
        assert_eq!(readmit(&[None, disk(2, 20)]), ([0, 2], 0), "one has failed");
        assert_eq!(readmit(&[disk(1, 99), disk(2, 19)]), ([1, 3], 1), "one is an old copy");
        assert_eq!(readmit(&[disk(1, 10), disk(1, 10)]), ([1, 3], 1), "one is the other's copy");
    }
}
