//! The ID under which each message is stored.
//!
//! A Stream V2 message names itself. Stream V1 has only a series number, which starts again when the
//! detector does, so the receiver makes up a unique ID for each series. Receivers that share a
//! detector cannot agree on one, since only one of them gets the header, and use the bare number.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{SystemTime, UNIX_EPOCH};

use chunkcast_client::{ChunkId, Run};

use crate::header::{Header, Kind};
use crate::message::short_hash;
use crate::series::{MALFORMED_FOLDER, Tracker};

pub struct Naming {
    run: Run,
    is_shared: bool,
    /// The run of the last series that was given an ID.
    current: Option<String>,
    has_ended: bool,
}

impl Naming {
    pub fn new(run: Run, is_shared: bool) -> Naming {
        Naming { run, is_shared, current: None, has_ended: false }
    }

    pub fn id_of(&mut self, message: &[u8], tracker: &Tracker, malformed: &AtomicU64) -> ChunkId {
        let id = match Header::parse(message) {
            Ok(header) => {
                let series = self.series_of(&header, tracker);
                if header.kind == (Kind::Start { images: None }) {
                    tracing::warn!(
                        "{series} announces no number of images, so it cannot be called complete; \
                         set the stream's `header_detail` to `basic` or `all`"
                    );
                }
                format!("{series}/{}", header.name())
            }
            Err(why) => {
                let id = format!("{}/{MALFORMED_FOLDER}/{}", self.run, short_hash(message));
                tracing::warn!("a message is malformed, and is kept as {id}: {why}");
                malformed.fetch_add(1, Relaxed);
                id
            }
        };
        ChunkId::new(&id).expect("the run's name leaves room for it")
    }

    fn series_of(&mut self, header: &Header, tracker: &Tracker) -> String {
        let stated = format!("{}/{}", self.run, header.series);
        if header.is_unique || self.is_shared {
            return stated;
        }
        let prefix = format!("{stated}-");
        let series = match header.kind {
            Kind::Start { .. } => None,
            // The detector counts from 1 again, and the new header was lost.
            Kind::Image { .. } if self.has_ended => None,
            // An earlier receiver may have left in the middle of this series.
            _ => self.current.take().or_else(|| tracker.last_with_prefix(&prefix)),
        };
        let series = series.filter(|it| it.starts_with(&prefix)).unwrap_or_else(|| {
            let series = format!("{prefix}{}", unique_id());
            if !matches!(header.kind, Kind::Start { .. }) {
                tracing::warn!(
                    "the header of {series} did not come here; if other receivers share this \
                     Stream V1 detector, start them all with --shared"
                );
            }
            series
        });
        self.has_ended = header.kind == Kind::End;
        self.current.insert(series).clone()
    }
}

/// The time makes a later series sort last, and the random digits make it unique.
fn unique_id() -> String {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    format!("{:08x}{:08x}", now.as_secs() as u32, rand::random::<u32>())
}

/// For a message whose series was sealed. Each minute has a run of its own, as these get sealed too.
pub fn late(run: &Run, id: &ChunkId, message: &[u8]) -> ChunkId {
    let minute = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / 60 * 60;
    let folder = format!("{run}/late-{minute}");
    let rest = id.as_str().strip_prefix(run.prefix()).unwrap_or(id.as_str());
    let hash = short_hash(message);
    ChunkId::new(&format!("{folder}/{rest}.{hash}"))
        .or_else(|_| ChunkId::new(&format!("{folder}/{hash}")))
        .expect("a receiver's run leaves room for this")
}
