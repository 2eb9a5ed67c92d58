//! Picking out the records that need work, which are few among many.

use std::io;
use std::ops::ControlFlow;

use chunkcast_disk::View;
use chunkcast_wire::{ClusterMap, Digest, Incarnations, Placement};

use crate::Condition;
use crate::entry::{DAMAGE_BITS, IN_FEED_BIT};
use crate::rows::{FIRST_RECORD_KEY, decode_entry};

/// Judges records by one map.
pub struct Sieve {
    map: ClusterMap,
    /// By the server's number, the disks whose copies can stay where they are.
    settled: Vec<Incarnations>,
}

impl Sieve {
    pub fn new(map: ClusterMap) -> Sieve {
        let mut settled = Vec::new();
        for (server, member) in map.members.iter().filter(|(_, it)| !it.fenced && !it.draining) {
            settled.resize(server.0.into(), Incarnations::default());
            settled.push(member.incarnations);
        }
        Sieve { map, settled }
    }

    pub fn map_version(&self) -> u64 {
        self.map.version
    }

    /// Shows `visit` the key of each record in this range that is not settled, until it breaks.
    pub fn scan(
        &self,
        table: &dyn View,
        (from, until): (&[u8], Option<&[u8]>),
        mut visit: impl FnMut(&[u8], Condition) -> ControlFlow<()>,
    ) -> io::Result<()> {
        let mut outcome = Ok(());
        table.scan_range(from.max(FIRST_RECORD_KEY.as_bytes()), until, &mut |key, row| {
            if self.is_surely_settled(row) {
                return ControlFlow::Continue(());
            }
            match decode_entry(row).map(|entry| entry.condition(&self.map)) {
                Ok(Condition::Settled) => ControlFlow::Continue(()),
                Ok(condition) => visit(key, condition),
                Err(error) => {
                    outcome = Err(error);
                    ControlFlow::Break(())
                }
            }
        })?;
        outcome
    }

    /// Decodes only the fields of an [`Entry`](crate::Entry) that follow its digest.
    fn is_surely_settled(&self, row: &[u8]) -> bool {
        let fields =
            row.get(size_of::<Digest>()..).map(postcard::take_from_bytes::<(u32, Placement, u8)>);
        let Some(Ok(((_size, placement, flags), _))) = fields else { return false };
        flags & DAMAGE_BITS & !IN_FEED_BIT == 0
            && placement.holders.iter().all(|holder| {
                let disks = self.settled.get(usize::from(holder.server.0));
                disks.is_some_and(|disks| disks.contains(holder.incarnation))
            })
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{Addr, Holder, Location, ServerId};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::Entry;
    use crate::rows::record_row;

    #[test]
    fn the_short_cut_passes_exactly_the_settled_records() {
        let at =
            |n| Location { server: ServerId(n), rack: n, addr: Addr::new([10, 0, 0, 1].into(), n) };
        let mut map =
            ClusterMap::seed("239.1.0.0:1".parse().unwrap(), &[1, 2, 3, 4, 300].map(at), &[]);
        for (ServerId(number), member) in &mut map.members {
            member.incarnations.0[..2].copy_from_slice(&[1, 200]);
            (member.fenced, member.draining) = (*number == 2, *number == 3);
        }
        let (sieve, mut rng, mut settled) = (Sieve::new(map), SmallRng::seed_from_u64(1), 0);
        for _ in 0..100_000 {
            let holders = std::array::from_fn(|_| Holder {
                server: ServerId([0, 1, 2, 3, 4, 300, 301][rng.random_range(0..7)]),
                incarnation: [0, 1, 2, 200][rng.random_range(0..4)],
            });
            let placement = Placement { generation: rng.random(), holders };
            let mut entry = Entry::new(Digest(rng.random()), rng.random(), placement);
            entry.damaged = [0, 0, 64, 1, 2, 4][rng.random_range(0..6)];
            entry.is_in_feed = rng.random();
            let is_settled = entry.condition(&sieve.map) == Condition::Settled;
            let row = record_row("a", &entry).1.unwrap();
            assert_eq!(sieve.is_surely_settled(&row), is_settled, "{entry:?}");
            settled += u32::from(is_settled);
        }
        assert!(settled > 100);
    }
}
