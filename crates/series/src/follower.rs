//! Following frames as they are committed.
//!
//! A commit only says which block to look at again. Bytes are fetched once a frame has all the
//! modules that are followed, so no bytes pile up behind a dead module.
//!
//! No read stays open between calls, but on a thread of its own. Nothing would poll it, and it would
//! keep its place among the client's open reads from all others.

mod retries;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use chunkcast_client::{Commit, Cursor};
use futures_util::future::{join_all, try_join_all};
use tokio::time::Instant;

use self::retries::Retries;
use crate::core::{Block, Slots};
use crate::given::Given;
use crate::{ArchiveOutage, Error, Series};

/// A batch ends with the frame that takes it beyond this size.
const BATCH_BYTES: usize = 16 << 20;
const BATCHES_AHEAD: usize = 8;
/// No more commits are asked for while so many blocks wait to be read.
const MAX_CHANGED_BLOCKS: usize = 4096;

/// A frame, with a part for each module that is followed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    pub number: u64,
    pub modules: Vec<Bytes>,
}

/// Gives each frame once, roughly in order: a late frame comes late, and holds up no other.
pub struct Follower {
    series: Series,
    modules: Range<u16>,
    patience: Duration,
    commits: chunkcast_client::Follower,
    /// Blocks, by their first frames, that have had a commit since they were last read.
    changed: BTreeSet<u64>,
    failed: Retries<Result<Batch, Error>>,
    /// The next call then belongs to the other blocks, or many failed ones would take every call.
    has_retry_failed: bool,
    outage: ArchiveOutage,
    /// Those of which `recover` has given up a pack.
    with_lost_links: BTreeSet<u64>,
    batches: VecDeque<(u64, Result<Batch, Error>)>,
    given: Given,
    end: End,
    ready: VecDeque<Frame>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum End {
    Unknown,
    Committed,
    At(u64),
}

struct Batch {
    slots: Slots,
    frames: Vec<Frame>,
    /// Whether the block has more frames to give.
    more: bool,
    has_lost_link: bool,
    /// Why some of the wanted frames can never be read.
    malformed: Option<Error>,
}

impl Series {
    /// Follows the frames numbered `from` and up. Each comes when it has all its modules.
    pub fn follow(&self, from: u64) -> Follower {
        self.follow_modules(0..self.description().modules, from)
    }

    /// The same for one module's parts alone.
    pub fn follow_module(&self, module: u16, from: u64) -> Result<Follower, Error> {
        self.layout.check_module(module)?;
        Ok(self.follow_modules(module..module + 1, from))
    }

    fn follow_modules(&self, modules: Range<u16>, from: u64) -> Follower {
        Follower {
            series: self.clone(),
            modules,
            patience: self.client.timeout(),
            commits: self.client.follow(&self.layout.prefix(), Cursor::Oldest),
            changed: BTreeSet::new(),
            failed: Retries::default(),
            has_retry_failed: false,
            outage: ArchiveOutage::default(),
            with_lost_links: BTreeSet::new(),
            batches: VecDeque::new(),
            given: Given::new(self.layout.clone(), from),
            end: End::Unknown,
            ready: VecDeque::new(),
        }
    }

    /// The first of the wanted frames that have all these modules, up to [`BATCH_BYTES`].
    async fn read_whole(
        &self,
        first: u64,
        modules: Range<u16>,
        wanted: Slots,
    ) -> Result<Batch, Error> {
        let blocks = || modules.clone().map(|module| Block { first, module });
        let found = try_join_all(blocks().map(|block| self.find_readable(block, wanted))).await?;
        let mut parts = vec![(0, 0); self.description().block_frames as usize];
        for (slot, range) in found.iter().flat_map(|it| &it.extents).flat_map(|it| &it.frames) {
            let (count, bytes) = &mut parts[usize::from(*slot)];
            (*count, *bytes) = (*count + 1, *bytes + range.len());
        }
        let (mut slots, mut total, mut more) = (Slots::default(), 0, false);
        for (slot, (_, bytes)) in (0..).zip(parts).filter(|(_, it)| it.0 == modules.len()) {
            more = total >= BATCH_BYTES;
            if more {
                break;
            }
            slots.insert(slot);
            total += bytes;
        }
        let read = try_join_all(blocks().map(|block| self.read_block(block, slots))).await?;
        let number = |slot| self.layout.number(Block { first, module: 0 }, slot);
        let empty = |slot| Frame { number: number(slot), modules: Vec::with_capacity(read.len()) };
        let mut frames = Vec::from_iter(slots.iter().map(empty));
        for parts in read {
            if parts.len() != frames.len() {
                return Err(chunkcast_client::Error::Unavailable.into());
            }
            frames.iter_mut().zip(parts).for_each(|(frame, (_, bytes))| frame.modules.push(bytes));
        }
        let has_lost_link = found.iter().any(|it| it.has_lost_link);
        let malformed = found.into_iter().find_map(|it| it.malformed).filter(|_| !more);
        Ok(Batch { slots, frames, more, has_lost_link, malformed })
    }
}

impl Follower {
    /// How long to wait for missing frames once the series has ended and nothing more is committed.
    /// By default it is the client's timeout, for which writers try too. It runs only while the cluster
    /// answers.
    pub fn with_patience(self, patience: Duration) -> Follower {
        Follower { patience, ..self }
    }

    /// Waits for the next frame. `None` means that the series has ended, and that every frame has been
    /// given or the patience is used up. It may be cancelled, or called again after an error or
    /// `None`, with nothing lost. [`Error::Malformed`] follows the other frames of that pack's block.
    pub async fn next(&mut self) -> Result<Option<Frame>, Error> {
        while self.ready.is_empty() {
            let Some(frames) = self.next_batch_within(Duration::MAX).await? else { break };
            self.ready = frames.into();
        }
        Ok(self.ready.pop_front())
    }

    /// The same for the frames that are there after at most one short wait. There may be none.
    pub async fn next_batch(&mut self) -> Result<Option<Vec<Frame>>, Error> {
        self.next_batch_within(Duration::ZERO).await
    }

    /// The same for a caller that can wait up to `longest`, which spares the voters while it is idle.
    pub async fn next_batch_within(
        &mut self,
        longest: Duration,
    ) -> Result<Option<Vec<Frame>>, Error> {
        let (began, timeout) = (Instant::now(), self.series.client.timeout());
        let batch = self.advance(longest).await;
        let frames = batch.map_err(|error| self.outage.judge(error, began, timeout))?;
        if self.failed.is_empty() || frames.as_ref().is_some_and(|it| !it.is_empty()) {
            self.outage.end();
        }
        Ok(frames)
    }

    async fn advance(&mut self, longest: Duration) -> Result<Option<Vec<Frame>>, Error> {
        if !self.ready.is_empty() {
            return Ok(Some(std::mem::take(&mut self.ready).into()));
        }
        while let Some(first) = self.failed.next_due() {
            self.failed.start(&self.series.client, first, self.read(first));
        }
        let takes_retry = !std::mem::take(&mut self.has_retry_failed);
        let is_idle = self.batches.is_empty() && self.changed.is_empty();
        // A failed read becomes due again by itself, and a series that has ended must notice its quiet.
        let longest =
            if self.failed.is_empty() && self.end().is_none() { longest } else { Duration::ZERO };
        if is_idle || !self.commits.is_caught_up() && self.changed.len() < MAX_CHANGED_BLOCKS {
            tokio::select! {
                biased;
                () = self.failed.until_one_ends(), if takes_retry => {}
                commits = self.commits.next_batch_within(longest) => self.note_commits(commits?),
            }
        }
        if self.batches.is_empty() && self.commits.take_return() {
            let lost = std::mem::take(&mut self.with_lost_links);
            self.changed.extend(lost.into_iter().filter(|it| !self.failed.contains(*it)));
        }
        if self.end == End::Committed {
            self.end = self.series.ended().await?.map_or(End::Unknown, End::At);
        }
        if self.batches.is_empty()
            && takes_retry
            && let Some((first, batch)) = self.failed.take_ended()
        {
            self.has_retry_failed = batch.is_err();
            // It may have had a commit during this read.
            self.changed.insert(first);
            self.batches.push_back((first, batch));
        }
        if self.batches.is_empty() {
            self.read_changed().await;
        }
        let Some((first, batch)) = self.batches.pop_front() else {
            let is_over = match self.end().filter(|_| self.is_caught_up()) {
                Some(end) if self.given.complete_below() >= end => true,
                Some(_) => self.commits.has_been_quiet_for(self.patience).await?,
                None => false,
            };
            return Ok((!is_over).then(Vec::new));
        };
        match &batch {
            Ok(Batch { more: true, .. }) => _ = self.changed.insert(first),
            Ok(_) | Err(Error::Malformed { .. }) => {}
            Err(_) => {
                self.changed.remove(&first);
                self.failed.add(first);
            }
        }
        let Batch { slots, frames, has_lost_link, malformed, .. } = batch?;
        if let Some(error) = malformed {
            self.batches.push_front((first, Err(error)));
        }
        self.with_lost_links.extend(has_lost_link.then_some(first));
        self.given.note(first, slots);
        Ok(Some(frames))
    }

    /// What [`Series::end`] was given, once the follower has come to that.
    pub fn end(&self) -> Option<u64> {
        if let End::At(frames) = self.end { Some(frames) } else { None }
    }

    /// Whether it has given all that was committed when it last asked.
    pub fn is_caught_up(&self) -> bool {
        let is_idle = self.ready.is_empty() && self.batches.is_empty() && self.changed.is_empty();
        is_idle && self.failed.is_empty() && self.commits.is_caught_up()
    }

    /// A follower that starts from this frame misses nothing that this one has yet to give.
    pub fn resume_from(&self) -> u64 {
        self.ready.iter().map(|frame| frame.number).fold(self.given.complete_below(), u64::min)
    }

    fn note_commits(&mut self, commits: Vec<Commit>) {
        let layout = &self.series.layout;
        let end = layout.end_id();
        for commit in commits {
            if let Some((Block { first, module }, _)) = layout.parse(&commit.id)
                && self.modules.contains(&module)
                && !self.given.wanted(first).is_empty()
                && !self.failed.contains(first)
            {
                self.changed.insert(first);
            } else if commit.id == end {
                self.end = End::Committed;
            }
        }
    }

    fn read(&self, first: u64) -> impl Future<Output = Result<Batch, Error>> + use<> {
        let (series, modules) = (self.series.clone(), self.modules.clone());
        let wanted = self.given.wanted(first);
        async move { series.read_whole(first, modules, wanted).await }
    }

    async fn read_changed(&mut self) {
        let blocks = Vec::from_iter(self.changed.iter().copied().take(BATCHES_AHEAD));
        let batches = join_all(blocks.iter().map(|&first| self.read(first))).await;
        self.batches = blocks.iter().copied().zip(batches).collect();
        blocks.iter().for_each(|first| _ = self.changed.remove(first));
    }
}
