//! Series as they stand now. The HDF5 file of each state is a node of its own, so an open file never
//! changes, and opening its name again shows more.

use std::sync::{Arc, Mutex};

use chunkcast_client::{CommitTime, Error as ClusterError, Run, RunStage, RunSummary};
use chunkcast_files::Files;
use chunkcast_wire::Founding;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;

use crate::error::{Error, Result};
use crate::flights::Flights;
use crate::form::Codec;
use crate::hdf5::{Layout, Spacing};
use crate::inodes::{Identity, identity};
use crate::lock;
use crate::names::Answer;
use crate::series::{Extent, Frames};

const MAX_BYTES: u64 = 256 << 20;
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
    /// The view holds for as long as these do. One that was made without the voters has no summary.
    summary: Option<RunSummary>,
    founding: Option<Founding>,
}

#[derive(Clone)]
struct ByMemory;

impl Weighter<Run, Arc<View>> for ByMemory {
    fn weight(&self, _: &Run, view: &Arc<View>) -> u64 {
        let packs = view.summary.as_ref().map_or(u64::MAX, chunks_of);
        let packs = if view.version.is_of_detector { 0 } else { packs.saturating_mul(PACK_BYTES) };
        let own = 2 * view.layout.memory_bytes() + view.frames.memory_bytes();
        own as u64 + packs.min(MAX_PACKS_BYTES) + 4096
    }
}

fn chunks_of(summary: &RunSummary) -> u64 {
    summary.chunks.saturating_add(summary.evicted_chunks)
}

pub struct Views {
    files: Files,
    channel: Option<String>,
    known: Arc<Mutex<Cache<Run, Arc<View>, ByMemory>>>,
    surveys: Flights<Run, Option<Arc<View>>>,
}

impl Views {
    pub fn new(files: Files, channel: Option<String>) -> Views {
        let known = Mutex::new(Cache::with_weighter(1024, MAX_BYTES, ByMemory)).into();
        Views { files, channel, known, surveys: Flights::default() }
    }

    fn last(&self, run: &Run) -> Option<Arc<View>> {
        let founding = self.files.client().founding();
        lock(&self.known).get(run).filter(|it| it.founding == founding).cloned()
    }

    /// `None` unless the run is a series. The view has every frame that was acknowledged before the call,
    /// or without the voters' count, every frame up to the series' end.
    pub async fn now(&self, run: &Run) -> Answer<Arc<View>> {
        let summary = match self.files.client().run_state(run.clone()).await.map_err(Error::from) {
            Ok(state) if state.summary.stage == RunStage::Retired => Err(ClusterError::Retired)?,
            Ok(state) => state.summary,
            Err(error) if error.is_transient() => return self.to_the_end(run, error).await,
            Err(error) => return Err(error),
        };
        // A survey that is under way may have begun before this call, but the next has not.
        let mut has_waited = false;
        loop {
            if let Some(view) = self.last(run).filter(|it| it.summary.as_ref() == Some(&summary)) {
                return Ok(Some(view));
            }
            let (survey, is_own) = self.surveys.join(run.clone(), self.survey(summary.clone()));
            let view = survey.await;
            if is_own || has_waited {
                return view;
            }
            has_waited = true;
        }
    }

    fn frames(&self, run: &Run) -> impl Future<Output = Answer<Arc<Frames>>> + use<> {
        let (files, channel, run, last) =
            (self.files.clone(), self.channel.clone(), run.clone(), self.last(run));
        async move {
            match last {
                Some(view) => Ok(Some(view.frames.clone())),
                None => Ok(Frames::open(&files, &run, channel.as_deref()).await?.map(Arc::new)),
            }
        }
    }

    fn survey(&self, summary: RunSummary) -> impl Future<Output = Answer<Arc<View>>> + use<> {
        let (frames, known) = (self.frames(&summary.run), self.known.clone());
        let founding = self.files.client().founding();
        async move {
            let Some(frames) = frames.await? else { return Ok(None) };
            let extent = frames.extent(chunks_of(&summary)).await?;
            let view = Arc::new(View::new(frames, extent, Some(summary), founding)?);
            lock(&known).insert(view.version.run.clone(), view.clone());
            Ok(Some(view))
        }
    }

    /// A finished series, from chunks that are read by their IDs. If that is not enough, it is `error`.
    async fn to_the_end(&self, run: &Run, error: Error) -> Answer<Arc<View>> {
        let Some(frames) = self.frames(run).await? else { return Ok(None) };
        let (end, last) = (frames.stored_end().await?, self.last(run));
        let is_finished =
            |it: &Arc<View>| it.version.is_whole || end.is_some_and(|end| it.version.frames >= end);
        if let Some(view) = last.filter(is_finished) {
            return Ok(Some(view));
        }
        let end = end.ok_or(error)?;
        let (extent, founding) =
            (Extent { frames: end, sizes: None }, self.files.client().founding());
        let view = Arc::new(View::new(frames, extent, None, founding)?);
        lock(&self.known).insert(run.clone(), view.clone());
        Ok(Some(view))
    }

    /// The view of a version that a lookup has given. `None` if that can no longer be made.
    pub async fn of(&self, version: &Version) -> Result<Option<Arc<View>>> {
        let last = lock(&self.known).get(&version.run).cloned();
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
        summary: Option<RunSummary>,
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
            time: summary.as_ref().and_then(|it| it.last_commit),
            is_whole,
            is_of_detector: frames.is_of_detector(),
        };
        Ok(View { version, frames, layout, summary, founding })
    }
}
