//! How many chunks and bytes each run has.
//!
//! Retiring a run must take its chunks out of the cluster's counts without looking at them. So the
//! table has a row of totals for every run, and a chunk counts in each run that encloses it.

use std::io;
use std::ops::{AddAssign, Bound, ControlFlow, SubAssign};

use chunkcast_disk::{Changes, Table, View, prefix_range};
use chunkcast_wire::{CommitTime, Retirable, codec};
use serde::{Deserialize, Serialize};

use crate::Entry;
use crate::rows::{damaged, scan_table};

/// A recount writes its rows this many at a time.
const ROWS_PER_COMMIT: usize = 1 << 18;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub chunks: u64,
    pub bytes: u64,
    /// Taking an inner run away leaves these as they were.
    pub first_commit: Option<CommitTime>,
    pub last_commit: Option<CommitTime>,
    /// What is only in archives. In a row these two follow the other fields, unless they are 0.
    #[serde(skip)]
    pub evicted_chunks: u64,
    #[serde(skip)]
    pub evicted_bytes: u64,
    /// How much of those was retired after its eviction. These two come last in a row, unless they are 0.
    ///
    /// The rule must not read them: earlier releases kept no rows within an evicted run, so voters can differ.
    #[serde(skip)]
    pub retired_chunks: u64,
    #[serde(skip)]
    pub retired_bytes: u64,
}

impl Totals {
    pub fn is_empty(&self) -> bool {
        self.chunks == 0 && self.evicted_chunks == 0
    }

    /// What retiring this run adds to the runs around it, if it lies in an evicted one.
    pub(crate) fn as_retired(&self) -> Totals {
        Totals {
            retired_chunks: self
                .chunks
                .wrapping_add(self.evicted_chunks)
                .wrapping_sub(self.retired_chunks),
            retired_bytes: self
                .bytes
                .wrapping_add(self.evicted_bytes)
                .wrapping_sub(self.retired_bytes),
            ..Totals::default()
        }
    }

    pub fn of_chunk(size: u32) -> Totals {
        Totals { chunks: 1, bytes: size.into(), ..Totals::default() }
    }

    pub(crate) fn of_entry(entry: &Entry) -> Totals {
        let time = entry.committed_at;
        Totals { first_commit: time, last_commit: time, ..Totals::of_chunk(entry.counted_size()) }
    }
}

impl AddAssign for Totals {
    fn add_assign(&mut self, other: Totals) {
        self.chunks += other.chunks;
        self.bytes += other.bytes;
        // An admin states these, and no sum may stop the rule.
        self.evicted_chunks = self.evicted_chunks.wrapping_add(other.evicted_chunks);
        self.evicted_bytes = self.evicted_bytes.wrapping_add(other.evicted_bytes);
        self.retired_chunks = self.retired_chunks.wrapping_add(other.retired_chunks);
        self.retired_bytes = self.retired_bytes.wrapping_add(other.retired_bytes);
        self.first_commit = self.first_commit.into_iter().chain(other.first_commit).min();
        self.last_commit = self.last_commit.max(other.last_commit);
    }
}

impl SubAssign for Totals {
    fn sub_assign(&mut self, part: Totals) {
        assert!(part.chunks <= self.chunks && part.bytes <= self.bytes, "{part:?} of {self:?}");
        self.chunks -= part.chunks;
        self.bytes -= part.bytes;
        self.evicted_chunks = self.evicted_chunks.wrapping_sub(part.evicted_chunks);
        self.evicted_bytes = self.evicted_bytes.wrapping_sub(part.evicted_bytes);
        self.retired_chunks = self.retired_chunks.wrapping_sub(part.retired_chunks);
        self.retired_bytes = self.retired_bytes.wrapping_sub(part.retired_bytes);
    }
}

/// The prefixes of the runs that an ID or a run's prefix lies in, outermost first.
pub(crate) fn runs_of(id: &str) -> impl Iterator<Item = &str> {
    Retirable::names_covering(id).filter(|name| is_run(name))
}

/// Whether a [name](Retirable::name) is a run's, and not a single chunk's.
pub(crate) fn is_run(name: &str) -> bool {
    name.len() > 1 && name.ends_with('/')
}

/// The keys of a run's inner runs start with its own.
pub(crate) fn key(run: &str) -> Vec<u8> {
    [b"\0totals", run.as_bytes()].concat()
}

/// A run with no chunks has no row.
pub(crate) fn row(run: &str, totals: Totals) -> (Vec<u8>, Option<Vec<u8>>) {
    let mut row = codec::encode(&totals);
    if totals.evicted_chunks > 0 || totals.retired_chunks > 0 {
        codec::encode_into(&(totals.evicted_chunks, totals.evicted_bytes), &mut row);
    }
    if totals.retired_chunks > 0 {
        codec::encode_into(&(totals.retired_chunks, totals.retired_bytes), &mut row);
    }
    (key(run), (!totals.is_empty()).then_some(row))
}

/// Zeros at the end of a row, and what follows the pair.
fn next_pair(rest: &[u8]) -> io::Result<((u64, u64), &[u8])> {
    if rest.is_empty() {
        Ok(((0, 0), rest))
    } else {
        postcard::take_from_bytes(rest).map_err(damaged)
    }
}

pub(crate) fn read_saved(table: &dyn View, run: &str) -> io::Result<Totals> {
    let Some(row) = table.get(&key(run))? else { return Ok(Totals::default()) };
    let (totals, rest) = postcard::take_from_bytes(&row).map_err(damaged)?;
    let ((evicted_chunks, evicted_bytes), rest) = next_pair(rest)?;
    let ((retired_chunks, retired_bytes), _) = next_pair(rest)?;
    Ok(Totals { evicted_chunks, evicted_bytes, retired_chunks, retired_bytes, ..totals })
}

/// The prefix of the run directly within `outer` that `run` is or lies in. `outer` may be empty.
pub(crate) fn child_of<'a>(outer: &str, run: &'a str) -> Option<&'a str> {
    runs_of(run).find(|it| it.len() > outer.len()).filter(|it| it.starts_with(outer))
}

/// The first `limit` saved runs directly within `outer` that sort after `after`. It seeks past the
/// runs within each, so it reads one row for each run that it returns.
pub(crate) fn saved_children(
    table: &dyn View,
    outer: &str,
    after: &str,
    limit: usize,
) -> io::Result<Vec<String>> {
    let until = prefix_range(&key(outer)).end;
    let mut from = [&key(outer.max(after))[..], &[0]].concat();
    let mut children = Vec::new();
    while children.len() < limit && from < until {
        let mut first = None;
        table.scan_range(&from, Some(&until), &mut |row_key, _| {
            first = Some(String::from_utf8(row_key[key("").len()..].to_vec()));
            ControlFlow::Break(())
        })?;
        let Some(run) = first.transpose().map_err(damaged)? else { break };
        let child = child_of(outer, &run).ok_or_else(|| damaged("a row of totals has no run"))?;
        from = prefix_range(&key(child)).end;
        children.extend((child > after).then(|| child.to_owned()));
    }
    Ok(children)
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
            *totals += Totals::of_entry(&entry);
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
