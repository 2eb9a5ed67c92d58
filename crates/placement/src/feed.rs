//! The IDs in the order of their commits, for followers.
//!
//! The rule numbers the commits from 0, so a number means the same on every voter. They are cut
//! into *segments*, and each run that has a commit in a segment gets one row for it. The row holds
//! the run's own chunks with their numbers, and names the inner runs that have a row too. Commits
//! that do not fill a segment yet wait in the *tail*, so tables do not depend on when they were saved.
//!
//! So a follower of one run reads that run's rows alone, however much else was committed. Like its
//! records, a run's rows are one range of keys, which is cleared when the run is retired.

mod jumps;
mod origin;

use std::collections::BTreeMap;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use ahash::HashMap;
use chunkcast_disk::{Changes, View, prefix_range};
use chunkcast_wire::{ChunkId, codec};
use serde::{Deserialize, Serialize};

pub(crate) use self::jumps::{Jumps, jump_from};
pub(crate) use self::origin::Origin;
use crate::rows::damaged;
use crate::totals::runs_of;

const TAIL_KEY: &[u8] = b"\0tail";
/// A segment is read whole, so these bound the work of one read. The first also bounds the tail.
const MAX_SEGMENT_ID_BYTES: usize = 256 << 10;
const MAX_SEGMENT_ROWS: usize = 1024;
const MAX_UNSAVED_PER_READ: usize = 16_384;
/// A commit copies so many IDs at most, if a reader shares them.
const IDS_PER_PAGE: u64 = 256;

/// The commits under a prefix, from some number up to just below `end`.
pub(crate) struct Excerpt {
    /// In order of their numbers.
    pub commits: Vec<(u64, ChunkId)>,
    pub end: u64,
    /// About how many lookups of a record would have taken as long.
    pub cost: usize,
}

/// So many IDs are looked through in the time of one lookup.
const IDS_PER_LOOKUP: usize = 8;

impl Excerpt {
    /// Of consecutive commits.
    fn of(from: u64, ids: &[ChunkId], prefix: &str) -> Excerpt {
        let wanted = (from..).zip(ids).filter(|(_, id)| id.as_str().starts_with(prefix));
        Excerpt {
            commits: wanted.map(|(number, id)| (number, id.clone())).collect(),
            end: from + ids.len() as u64,
            cost: ids.len() / IDS_PER_LOOKUP,
        }
    }
}

/// One run's part in one segment. Names are relative to the run.
#[derive(Default, Serialize, Deserialize)]
struct Row<'a> {
    #[serde(borrow)]
    inner_runs: Vec<&'a str>,
    chunks: Vec<Step<'a>>,
}

/// How a chunk differs from the one before it in its row. For a frame that takes about four bytes.
#[derive(Serialize, Deserialize)]
struct Step<'a> {
    number_gap: u64,
    shared_bytes: usize,
    rest_of_name: &'a [u8],
}

#[derive(Default)]
struct RowWriter<'a> {
    row: Row<'a>,
    last: (u64, &'a [u8]),
}

impl<'a> RowWriter<'a> {
    fn push(&mut self, number: u64, name: &'a [u8]) {
        let (last_number, last_name) = std::mem::replace(&mut self.last, (number, name));
        let shared_bytes = name.iter().zip(last_name).take_while(|(new, old)| new == old).count();
        let (number_gap, rest_of_name) = (number - last_number, &name[shared_bytes..]);
        self.row.chunks.push(Step { number_gap, shared_bytes, rest_of_name });
    }
}

/// Consecutive commits that are in no segment yet.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Stretch {
    first: u64,
    ids: Vec<ChunkId>,
}

impl Stretch {
    /// `None` unless this stretch has the commit `from`.
    fn read(&self, prefix: &str, from: u64) -> Option<Excerpt> {
        let rest = self.ids.get(usize::try_from(from.checked_sub(self.first)?).ok()?..)?;
        Some(Excerpt::of(from, rest.chunks(MAX_UNSAVED_PER_READ).next()?, prefix))
    }
}

/// The commits since a checkpoint. They are cheap to share with a reader on another thread.
#[derive(Clone, Default)]
pub(crate) struct Unsaved(Vec<Arc<Page>>);

/// Consecutive commits, an ID on each line. No ID has a control character.
#[derive(Clone, Default)]
struct Page {
    first: u64,
    count: u64,
    lines: String,
}

impl Page {
    fn ids(&self) -> impl Iterator<Item = &str> {
        self.lines.split_terminator('\n')
    }
}

fn id_on(line: &str) -> ChunkId {
    ChunkId::new(line).expect("it came from an ID")
}

impl Unsaved {
    pub fn push(&mut self, number: u64, id: &ChunkId) {
        if self
            .0
            .last()
            .is_none_or(|last| last.count == IDS_PER_PAGE || last.first + last.count != number)
        {
            let lines = String::with_capacity(self.0.last().map_or(0, |it| it.lines.len()));
            self.0.push(Arc::new(Page { lines, ..Page::default() }));
        }
        let page = Arc::make_mut(self.0.last_mut().expect("it has one now"));
        (page.first, page.count) = (number - page.count, page.count + 1);
        page.lines.extend([id.as_str(), "\n"]);
    }

    pub fn first(&self) -> Option<u64> {
        self.0.first().map(|page| page.first)
    }

    /// From the first commit to the last, with any jump between them.
    pub fn numbers(&self) -> Option<std::ops::Range<u64>> {
        Some(self.first()?..self.0.last().map(|page| page.first + page.count)?)
    }

    /// The number with which the first page after the commit `from` begins.
    pub fn first_after(&self, from: u64) -> Option<u64> {
        self.0.get(self.0.partition_point(|page| page.first <= from)).map(|page| page.first)
    }

    /// `None` unless the commit `from` is among these.
    pub fn read(&self, prefix: &str, from: u64) -> Option<Excerpt> {
        let page = self.0[..self.0.partition_point(|page| page.first <= from)].last()?;
        let end = Some(page.first + page.count).filter(|&end| from < end)?;
        let commits = (page.first..).zip(page.ids());
        let wanted = commits.filter(|(number, line)| *number >= from && line.starts_with(prefix));
        let commits = wanted.map(|(number, line)| (number, id_on(line))).collect();
        Some(Excerpt { commits, end, cost: (end - from) as usize / IDS_PER_LOOKUP })
    }

    /// What adds these commits to `table`, which has all earlier ones. Runs that are `retired`
    /// get no rows.
    pub fn changes(
        &self,
        table: &dyn View,
        retired: impl Fn(&str) -> io::Result<bool>,
    ) -> io::Result<Changes> {
        let mut changes = Changes::new();
        let Some(first) = self.first() else { return Ok(changes) };
        let tail = read_tail(table)?;
        let new = self.0.iter().flat_map(|page| (page.first..).zip(page.ids()));
        let (mut open, mut segment) = (Vec::new(), Segment::default());
        // A checkpoint that seemed to fail may be written again, and then the table has some of these.
        let old = (tail.first..first).zip(tail.ids.iter().map(ChunkId::as_str));
        let new = new.skip_while(|(number, _)| *number < tail.first);
        for (number, id) in old.chain(new) {
            // Numbers jump at a recovery or a roll call, and an eviction may take one.
            if let Some(&(last, _)) = open.last()
                && (segment.is_full() || number != last + 1)
            {
                std::mem::take(&mut segment).write(last, &retired, &mut changes)?;
                open.clear();
            }
            segment.push(number, id);
            open.push((number, id));
        }
        let tail =
            Stretch { first: open[0].0, ids: open.into_iter().map(|(_, id)| id_on(id)).collect() };
        changes.push((TAIL_KEY.to_vec(), Some(codec::encode(&tail))));
        Ok(changes)
    }
}

#[derive(Default)]
struct Segment<'a> {
    rows: HashMap<&'a str, RowWriter<'a>>,
    id_bytes: usize,
}

impl<'a> Segment<'a> {
    fn push(&mut self, number: u64, id: &'a str) {
        let run = innermost_run(id);
        if !self.rows.contains_key(run) {
            let mut outer = "";
            for inner in runs_of(id) {
                if !self.rows.contains_key(inner) {
                    let inner_runs = &mut self.rows.entry(outer).or_default().row.inner_runs;
                    inner_runs.push(&inner[outer.len()..]);
                }
                outer = inner;
            }
        }
        self.rows.entry(run).or_default().push(number, &id.as_bytes()[run.len()..]);
        self.id_bytes += id.len();
    }

    fn is_full(&self) -> bool {
        self.id_bytes >= MAX_SEGMENT_ID_BYTES || self.rows.len() >= MAX_SEGMENT_ROWS
    }

    fn write(
        self,
        last: u64,
        retired: impl Fn(&str) -> io::Result<bool>,
        changes: &mut Changes,
    ) -> io::Result<()> {
        // Inner runs sort right after the run that they lie in.
        let mut left_out = None;
        for (run, writer) in BTreeMap::from_iter(self.rows) {
            if left_out.is_some_and(|outer| run.starts_with(outer)) {
                continue;
            }
            match retired(run)? {
                true => left_out = Some(run),
                false => changes.push((key(run, last), Some(codec::encode(&writer.row)))),
            }
        }
        Ok(())
    }
}

fn read_tail(table: &dyn View) -> io::Result<Stretch> {
    let row = table.get(TAIL_KEY)?;
    row.map_or(Ok(Stretch::default()), |row| codec::decode(&row).map_err(damaged))
}

/// The next saved commits from `from` on that may be under `prefix`, if there are any.
pub(crate) fn read_saved(table: &dyn View, prefix: &str, from: u64) -> io::Result<Option<Excerpt>> {
    if let Some(excerpt) = read_segment(table, prefix, from)? {
        return Ok(Some(excerpt));
    }
    let tail = read_tail(table)?;
    // A checkpoint may just have made a segment of the tail before this one.
    Ok(read_segment(table, prefix, from)?.or_else(|| tail.read(prefix, from.max(tail.first))))
}

/// Reads the first segment that ends at or after the commit `from` and may have IDs under `prefix`.
fn read_segment(table: &dyn View, prefix: &str, from: u64) -> io::Result<Option<Excerpt>> {
    let run = innermost_run(prefix);
    let (until, mut found) = (prefix_range(&own_keys(run)).end, None);
    table.scan_range(&key(run, from), Some(&until), &mut |key, row| {
        found = key.last_chunk().map(|last| (u64::from_be_bytes(*last), row.to_vec()));
        ControlFlow::Break(())
    })?;
    let Some((last, row)) = found else { return Ok(None) };
    let mut excerpt = Excerpt { commits: Vec::new(), end: last + 1, cost: 0 };
    let mut rows = vec![(run.to_owned(), row)];
    while let Some((run, row)) = rows.pop() {
        let Row { inner_runs, chunks } = postcard::from_bytes(&row).map_err(damaged)?;
        excerpt.cost += 1 + (inner_runs.len() + chunks.len()) / IDS_PER_LOOKUP;
        let inner_runs = inner_runs.into_iter().map(|name| format!("{run}{name}"));
        for inner in inner_runs.filter(|inner| inner.starts_with(prefix)) {
            excerpt.cost += 1;
            // A run that has been retired since has no row.
            rows.extend(table.get(&key(&inner, last))?.map(|row| (inner, row)));
        }
        let (mut number, mut id) = (0_u64, run.clone().into_bytes());
        for Step { number_gap, shared_bytes, rest_of_name } in chunks {
            number = number.saturating_add(number_gap);
            id.truncate(run.len().saturating_add(shared_bytes));
            id.extend(rest_of_name);
            if number >= from && id.starts_with(prefix.as_bytes()) {
                let id = std::str::from_utf8(&id).map_err(damaged)?;
                excerpt.commits.push((number, id.parse().map_err(damaged)?));
            }
        }
    }
    excerpt.commits.sort_unstable_by_key(|(number, _)| *number);
    Ok(Some(excerpt))
}

/// The prefix of the run that an ID or a prefix lies directly in. It is empty if there is none.
fn innermost_run(id: &str) -> &str {
    runs_of(id).last().unwrap_or("")
}

/// What the keys of a run's rows start with, and those of its inner runs.
pub(crate) fn keys(run: &str) -> Vec<u8> {
    [b"\0order", run.as_bytes()].concat()
}

/// No ID has a zero byte.
fn own_keys(run: &str) -> Vec<u8> {
    [keys(run), vec![0]].concat()
}

/// A segment goes by the number of its last commit, so one seek finds the segment of any commit.
fn key(run: &str, last: u64) -> Vec<u8> {
    [&own_keys(run)[..], &last.to_be_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use chunkcast_disk::sim::SimDisk;

    use super::*;

    fn stretch(first: u64, ids: impl Iterator<Item = String>) -> Stretch {
        Stretch { first, ids: ids.map(|id| id.parse().unwrap()).collect() }
    }

    impl Stretch {
        fn unsaved(&self) -> Unsaved {
            let mut unsaved = Unsaved::default();
            (self.first..).zip(&self.ids).for_each(|(number, id)| unsaved.push(number, id));
            unsaved
        }
    }

    #[test]
    fn any_prefix_is_read_in_order_from_any_commit_in_bounded_steps() {
        let table = SimDisk::new(1).shared().table("t", 0).unwrap();
        let all = stretch(
            0,
            (0..40_000).map(|n| match n % 7 {
                0 if n > 30_000 => format!("a/{n}/é"),
                0 => format!("a/é{n}"),
                1 => format!("a/b/è{n}"),
                2 => format!("ab/{n}/"),
                3 if n < 100 => format!("/{n}//x"),
                _ => format!("a{n}"),
            }),
        );
        table.commit(all.unsaved().changes(&*table, |_| Ok(false)).unwrap()).unwrap();
        for prefix in ["", "a", "a/", "a/b", "a/b/", "a/é", "a/3", "ab/9/", "/", "/3/", "z"] {
            for from in [0, 1, 7161, 39_999] {
                let (mut read, mut next) = (Vec::new(), from);
                while let Some(excerpt) = read_saved(&*table, prefix, next).unwrap() {
                    assert!(excerpt.cost < 5000, "{}", excerpt.cost);
                    read.extend(excerpt.commits);
                    next = excerpt.end;
                }
                let expected = Excerpt::of(from, &all.ids[from as usize..], prefix).commits;
                assert!(read == expected, "{prefix} from {from}");
            }
        }
    }

    fn rows_after(checkpoints: &[std::ops::Range<u64>]) -> Vec<(Vec<u8>, Vec<u8>)> {
        let table = SimDisk::new(1).shared().table("t", 0).unwrap();
        for numbers in checkpoints {
            let frames = numbers.clone().map(|n| format!("beam{}/run7/{:06}", n % 10, n / 10));
            let changes = stretch(numbers.start, frames).unsaved().changes(&*table, |_| Ok(false));
            table.commit(changes.unwrap()).unwrap();
        }
        let mut rows = Vec::new();
        let mut visit = |key: &[u8], row: &[u8]| {
            rows.push((key.to_vec(), row.to_vec()));
            ControlFlow::Continue(())
        };
        table.scan(&[], &mut visit).unwrap();
        rows
    }

    #[test]
    fn a_frame_takes_under_five_bytes_in_rows_that_do_not_depend_on_checkpoints() {
        let rows = rows_after(&[0..1, 1..100_000]);
        assert!(rows == rows_after(&[0..9, 9..40_000, 9..40_000, 40_000..40_001, 40_001..100_000]));
        let tail: Stretch = codec::decode(&rows.last().unwrap().1).unwrap();
        let segments = rows.iter().filter(|(key, _)| key != TAIL_KEY);
        let bytes: usize = segments.map(|(key, row)| key.len() + row.len()).sum();
        assert!(bytes < 5 * tail.first as usize, "{bytes} for {}", tail.first);
    }
}
