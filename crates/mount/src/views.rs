//! Series as they stand now. The HDF5 file of each state is a node of its own, so an open file never
//! changes, and opening its name again shows more.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use chunkcast_client::{CommitTime, Error as ClusterError, Run, RunStage, RunSummary};
use chunkcast_files::Files;
use chunkcast_wire::Founding;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use tokio::sync::Semaphore;

use crate::error::{Error, Result};
use crate::form::Codec;
use crate::hdf5::{Layout, Spacing};
use crate::inodes::{Identity, identity};
use crate::series::{Extent, Frames};

const MAX_BYTES: u64 = 256 << 20;
/// Each may hold a detector's `start`, with its masks.
const SURVEYS_AT_ONCE: usize = 4;
/// What a packed series remembers of each pack beside its frames' sizes, and the most in all.
const PACK_BYTES: u64 = 512;
const MAX_PACKS_BYTES: u64 = 64 << 20;

/// One state of a series' HDF5 file.
#[derive(Clone, Debug)]
pub struct Version {
    pub run: Run,
    pub identity: Identity,
    pub frames: u64,
    pub size: u64,
    pub time: Option<CommitTime>,
    /// The series is finished, and lacks no frame.
    pub is_whole: bool,
    pub is_of_detector: bool,
}

pub struct View {
    pub version: Version,
    pub frames: Arc<Frames>,
    pub layout: Layout,
    /// The view holds for as long as these do.
    summary: RunSummary,
    founding: Option<Founding>,
}

#[derive(Clone)]
struct ByMemory;

impl Weighter<Run, Arc<View>> for ByMemory {
    fn weight(&self, _: &Run, view: &Arc<View>) -> u64 {
        let packs = view.summary.chunks.saturating_add(view.summary.evicted_chunks);
        let packs = if view.version.is_of_detector { 0 } else { packs.saturating_mul(PACK_BYTES) };
        2 * view.layout.memory_bytes() as u64 + packs.min(MAX_PACKS_BYTES) + 4096
    }
}

pub struct Views {
    files: Files,
    channel: Option<String>,
    known: Mutex<Cache<Run, Arc<View>, ByMemory>>,
    surveys: Semaphore,
}

impl Views {
    pub fn new(files: Files, channel: Option<String>) -> Views {
        let known = Mutex::new(Cache::with_weighter(1024, MAX_BYTES, ByMemory));
        Views { files, channel, known, surveys: Semaphore::new(SURVEYS_AT_ONCE) }
    }

    fn known(&self) -> MutexGuard<'_, Cache<Run, Arc<View>, ByMemory>> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// `None` unless the run is a series. The view has every frame that was acknowledged before the call.
    pub async fn now(&self, run: &Run) -> Result<Option<Arc<View>>> {
        let summary = self.files.client().run_state(run.clone()).await?.summary;
        if summary.stage == RunStage::Retired {
            return Err(ClusterError::Retired.into());
        }
        let founding = self.files.client().founding();
        let last = || self.known().get(run).filter(|it| it.founding == founding).cloned();
        let current = || last().filter(|it| it.summary == summary);
        if let Some(view) = current() {
            return Ok(Some(view));
        }
        let _turn = self.surveys.acquire().await.map_err(Error::other)?;
        if let Some(view) = current() {
            return Ok(Some(view));
        }
        let frames = match last() {
            Some(view) => view.frames.clone(),
            None => match Frames::open(&self.files, run, self.channel.as_deref()).await? {
                Some(frames) => Arc::new(frames),
                None => return Ok(None),
            },
        };
        let extent = frames.extent().await?;
        let view = Arc::new(View::new(frames, extent, summary, founding)?);
        self.known().insert(run.clone(), view.clone());
        Ok(Some(view))
    }

    /// The view of a version that a lookup has given. `None` if that can no longer be made.
    pub async fn of(&self, version: &Version) -> Result<Option<Arc<View>>> {
        let last = self.known().get(&version.run).cloned();
        let view = match last {
            Some(view) => Some(view),
            None => self.now(&version.run).await?,
        };
        let view = match view {
            Some(it) if it.version.identity != version.identity && !version.is_whole => {
                let extent = Extent { frames: version.frames, sizes: None };
                Some(View::new(it.frames.clone(), extent, it.summary.clone(), it.founding)?.into())
            }
            view => view,
        };
        Ok(view.filter(|it| it.version.identity == version.identity))
    }
}

impl View {
    fn new(
        frames: Arc<Frames>,
        Extent { frames: count, sizes }: Extent,
        summary: RunSummary,
        founding: Option<Founding>,
    ) -> Result<View> {
        let (run, is_whole) = (frames.run().clone(), sizes.is_some());
        // An empty frame is an error when it is read, and so must have a byte to read.
        let add = |end: &mut u64, size: u32| {
            *end += u64::from(size.max(1));
            Some(*end)
        };
        let spacing = match (frames.form.codec, sizes) {
            (Codec::Raw, _) => Spacing::Raw,
            (_, Some(sizes)) => Spacing::Dense(sizes.into_iter().scan(0, add).collect()),
            (_, None) => Spacing::Slots,
        };
        let layout = Layout::new(frames.form.clone(), count, frames.modules(), spacing)
            .ok_or_else(|| Error::other(format_args!("{run} has too many frames for one file")))?;
        let size = layout.size();
        // After `recover`, a name may stand for other bytes.
        let state = format!("{count} {size} {is_whole} {founding:?}");
        let version = Version {
            identity: identity("frames", run.prefix(), state.as_bytes()),
            run,
            frames: count,
            size,
            time: summary.last_commit,
            is_whole,
            is_of_detector: frames.is_of_detector(),
        };
        Ok(View { version, frames, layout, summary, founding })
    }
}
