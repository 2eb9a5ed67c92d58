//! The ID under which each message is stored.
//!
//! A Stream V2 message names itself. Stream V1 has only a series number, which starts again when the
//! detector does, so the receiver makes up a unique ID for each series. Receivers that share a
//! detector cannot agree on one, since only one of them gets the header, and use the bare number.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{SystemTime, UNIX_EPOCH};

use chunkcast_client::{ChunkId, Run};

use crate::counters::Counters;
use crate::header::{Header, Kind};
use crate::message::short_hash;
use crate::resumed::RESUMED_SUFFIX;
use crate::series::{MALFORMED_FOLDER, Pending, Tracker};

pub struct Naming<'a> {
    pub tracker: &'a Tracker,
    pub counters: &'a Counters,
    pub is_shared: bool,
}

impl Naming<'_> {
    /// Whether the message may belong to a series whose ID an earlier receiver made up.
    pub fn needs_notes(&self, header: &Header) -> bool {
        let is_start = matches!(header.kind, Kind::Start { .. });
        !(header.is_unique || self.is_shared || is_start || self.tracker.has_moved_on())
    }

    pub fn knows(&self, header: &Header) -> bool {
        self.made_up_for(header).is_some()
    }

    pub fn name(&self, header: &Header) -> (ChunkId, Pending) {
        let series = self.series_of(header);
        let resumes = matches!(header.kind, Kind::Image { .. })
            && !header.is_unique
            && self.tracker.spans_a_break(&series);
        let name = header.name() + if resumes { RESUMED_SUFFIX } else { "" };
        if header.kind == (Kind::Start { images: None }) {
            tracing::warn!(
                "{series} announces no number of images, so it cannot be called complete; \
                 set the stream's `header_detail` to `basic` or `all`"
            );
        }
        (id_in(&series, &name), self.tracker.hear(&series, &header.kind))
    }

    pub fn name_malformed(&self, name: &str, why: &dyn std::fmt::Display) -> (ChunkId, Pending) {
        let id = id_in(&format!("{}/{MALFORMED_FOLDER}", self.tracker.run.stem()), name);
        tracing::warn!("a message is malformed, and is kept as {id}: {why}");
        self.counters.malformed.fetch_add(1, Relaxed);
        (id, Pending::default())
    }

    /// The ID that the message's series has been given already.
    fn made_up_for(&self, Header { series, kind, .. }: &Header) -> Option<String> {
        let prefix = format!("{}/{series}-", self.tracker.run.stem());
        let ended = || self.tracker.ended_with_prefix(&prefix).filter(|_| *kind == Kind::End);
        self.tracker.open_with_prefix(&prefix, kind).or_else(ended)
    }

    fn series_of(&self, header: &Header) -> String {
        let (tracker, is_start) = (self.tracker, matches!(header.kind, Kind::Start { .. }));
        let stated = format!("{}/{}", tracker.run.stem(), header.series);
        if is_start {
            tracker.close_made_up(|_| true);
        }
        if header.is_unique || self.is_shared {
            return stated;
        }
        if let Some(series) = self.made_up_for(header) {
            return series;
        }
        let series = format!("{stated}-{}", unique_id());
        if !is_start {
            // A stray of an earlier series leaves the one that is under way alone.
            tracker.close_made_up(|other| number_of(other) <= number_of(&series));
            tracing::warn!(
                "no header is known to be that of {series}; if other receivers share this \
                 Stream V1 detector, start them all with --shared"
            );
        }
        series
    }
}

/// The series of an ID, or the run of a series.
pub fn parent(name: &str) -> &str {
    name.rsplit_once('/').map_or("", |(parent, _)| parent)
}

fn number_of(series: &str) -> Option<u64> {
    series.rsplit('/').next()?.split('-').next()?.parse().ok()
}

fn id_in(folder: &str, name: &str) -> ChunkId {
    ChunkId::new(&format!("{folder}/{name}")).expect("the run's name leaves room for it")
}

/// The time makes a later series sort last, and the random digits make it unique.
fn unique_id() -> String {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    format!("{:08x}{:08x}", now.as_secs() as u32, rand::random::<u32>())
}

/// For a message whose series takes no more. Each minute has a run of its own, as these get sealed too.
/// A message from outside the run gets no such name, since the run's keys could then read it.
pub fn late(run: &Run, id: &ChunkId, message: &[u8]) -> Option<ChunkId> {
    let minute = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / 60 * 60;
    let folder = format!("{}/late-{minute}", run.stem());
    let (rest, hash) = (id.as_str().strip_prefix(run.prefix())?, short_hash(message));
    Some(ChunkId::new(&format!("{folder}/{rest}.{hash}")).unwrap_or_else(|_| id_in(&folder, &hash)))
}
