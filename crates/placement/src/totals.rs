//! How many chunks and bytes each run has.
//!
//! Retiring a run must take its chunks out of the cluster's counts without looking at them. So the
//! table has a row of totals for every run, and a chunk counts in each run that encloses it.

use std::io;
use std::ops::{AddAssign, Bound, ControlFlow, SubAssign};

use chunkcast_disk::{Changes, Table, View};
use chunkcast_wire::{Retirable, codec};
use serde::{Deserialize, Serialize};

use crate::store::{damaged, scan_table};

/// A recount writes its rows this many at a time.
const ROWS_PER_COMMIT: usize = 1 << 18;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub chunks: u64,
    pub bytes: u64,
}

impl Totals {
    pub fn of_chunk(size: u32) -> Totals {
        Totals { chunks: 1, bytes: size.into() }
    }
}

impl AddAssign for Totals {
    fn add_assign(&mut self, other: Totals) {
        self.chunks += other.chunks;
        self.bytes += other.bytes;
    }
}

impl SubAssign for Totals {
    fn sub_assign(&mut self, part: Totals) {
        assert!(part.chunks <= self.chunks && part.bytes <= self.bytes, "{part:?} of {self:?}");
        self.chunks -= part.chunks;
        self.bytes -= part.bytes;
    }
}

/// The prefixes of the runs that an ID or a run's prefix lies in, outermost first.
pub(crate) fn runs_of(id: &str) -> impl Iterator<Item = &str> {
    Retirable::names_covering(id).filter(|name| name.len() > 1 && name.ends_with('/'))
}

/// The keys of a run's inner runs start with its own.
pub(crate) fn key(run: &str) -> Vec<u8> {
    [b"\0totals", run.as_bytes()].concat()
}

/// A run with no chunks has no row.
pub(crate) fn row(run: &str, totals: Totals) -> (Vec<u8>, Option<Vec<u8>>) {
    (key(run), (totals.chunks > 0).then(|| codec::encode(&totals)))
}

pub(crate) fn read_saved(table: &dyn View, run: &str) -> io::Result<Totals> {
    table.get(&key(run))?.map_or(Ok(Totals::default()), |row| codec::decode(&row).map_err(damaged))
}

/// Writes every run's totals from the records themselves, and returns those of the whole table. It
/// is for records that did not come through the rule, and may be repeated.
pub(crate) fn recount(table: &dyn Table) -> io::Result<Totals> {
    let mut all = Totals::default();
    // The runs that the last ID lies in, outermost first. A run's IDs follow one another, so it is
    // complete as soon as an ID lies outside it.
    let mut open: Vec<(String, Totals)> = Vec::new();
    let mut rows = Changes::new();
    let mut written = Ok(());
    scan_table(table, Bound::Unbounded, |id, entry| {
        while let Some((run, totals)) = open.pop_if(|(run, _)| !id.starts_with(&**run)) {
            rows.push(row(&run, totals));
        }
        open.extend(runs_of(id).skip(open.len()).map(|run| (run.into(), Totals::default())));
        for totals in open.iter_mut().map(|(_, totals)| totals).chain([&mut all]) {
            *totals += Totals::of_chunk(entry.size);
        }
        if rows.len() >= ROWS_PER_COMMIT {
            written = table.commit(std::mem::take(&mut rows));
        }
        if written.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    written?;
    rows.extend(open.iter().map(|(run, totals)| row(run, *totals)));
    table.commit(rows)?;
    Ok(all)
}
