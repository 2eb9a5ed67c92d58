//! The commit numbers that the log has passed over.
//!
//! A log that was put back with all its servers cannot tell how far it had come, and followers may hold
//! cursors of the part that is gone. So at each roll call its numbers *jump* further than that part can have
//! reached, and by a random amount, since one backup may be put back twice.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use chunkcast_disk::View;
use chunkcast_wire::{Founding, codec};

use crate::rows::damaged;

const KEY: &[u8] = b"\0jumps";
/// That is 80 days at 10,000 commits a second. A jump is up to twice as long.
const SHORTEST_JUMP: u64 = 1 << 36;
/// After a thousand or so, jumps shrink to this part of the numbers that are left, which never run out.
const SHARE_OF_ROOM: u64 = 1024;
/// A cursor that lies so close behind a commit is taken to have been counted on from there.
const NEAR: u64 = 1 << 24;

/// Oldest first. It is `None` until a leader of a release with jumps has begun an epoch.
#[derive(Clone, Default)]
pub(crate) struct Jumps(Option<Arc<Vec<Range<u64>>>>);

/// The number of the next commit after a jump.
pub(crate) fn jump_from(number: u64, random: u64) -> u64 {
    let per_log = Founding { recoveries: 1, ..Founding::LEGACY }.cursor_base();
    let shortest = SHORTEST_JUMP.min((per_log - number % per_log) / SHARE_OF_ROOM);
    number + shortest + random.checked_rem(shortest).unwrap_or(0)
}

impl Jumps {
    pub fn load(table: &dyn View) -> io::Result<Jumps> {
        let saved = table.get(KEY)?.map(|row| codec::decode(&row).map_err(damaged));
        Ok(Jumps(saved.transpose()?.map(Arc::new)))
    }

    pub fn row(&self) -> Option<(Vec<u8>, Option<Vec<u8>>)> {
        self.0.as_deref().map(|all| (KEY.to_vec(), Some(codec::encode(all))))
    }

    pub fn have_begun(&self) -> bool {
        self.0.is_some()
    }

    pub fn add(&mut self, numbers: Range<u64>) {
        let all = Arc::make_mut(self.0.get_or_insert_default());
        all.extend((!numbers.is_empty()).then_some(numbers));
    }

    fn all(&self) -> &[Range<u64>] {
        self.0.as_deref().map_or(&[], |all| all)
    }

    /// How many of the numbers from `first` on were passed over.
    pub fn length_from(&self, first: u64) -> u64 {
        self.all().iter().filter(|it| it.start >= first).map(|it| it.end - it.start).sum()
    }

    pub fn over(&self, number: u64) -> Option<&Range<u64>> {
        let next = self.all().get(self.all().partition_point(|it| it.end <= number));
        next.filter(|it| it.contains(&number))
    }

    /// Whether only another history can have given out this cursor.
    pub fn disown(&self, cursor: u64) -> bool {
        self.over(cursor).is_some_and(|jump| jump.start < cursor)
    }

    /// Where to go on from a cursor of an earlier log, which would be `shared` if no log had jumped.
    /// A history with jumps of its own may have parted from this one at any roll call.
    pub fn last_shared(&self, cursor: u64, shared: u64) -> u64 {
        let shared = self.over(shared).map_or(shared, |jump| jump.start);
        let first = self.all().first().filter(|_| cursor - shared > NEAR);
        first.map_or(shared, |jump| shared.min(jump.start))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jumps_never_reach_the_numbers_of_the_next_log() {
        let last = (0..100_000).fold(0, |number, _| jump_from(number, u64::MAX));
        assert_eq!(Founding::cursor_base_of(last), 0);
    }

    #[test]
    fn a_cursor_of_another_history_goes_back_to_where_they_may_have_parted() {
        let (mut jumps, far) = (Jumps::default(), SHORTEST_JUMP);
        jumps.add(5..far);
        jumps.add(far + 9..3 * far);
        for (cursor, shared) in
            [(4, 4), (25, 5), (far + 3, far + 3), (far + 20, far + 9), (2 * far, 5)]
        {
            assert_eq!(jumps.last_shared(cursor, cursor), shared);
            assert_eq!(jumps.disown(cursor), shared < cursor);
        }
    }
}
