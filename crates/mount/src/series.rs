//! Two kinds of series behind one face: packed ones, and a detector's messages.

use std::ops::Range;
use std::time::Duration;

use chunkcast_client::{Bytes, ChunkId, Error as ClusterError, Run};
use chunkcast_files::{Entry, Files};
use chunkcast_ingest::{CONFLICT_MARK, Header, Kind, RESUMED_MARK};
use chunkcast_series::Series;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::Value;
use tokio::sync::Semaphore;

use crate::error::{Error, Result, persist};
use crate::form::{Codec, Form};
use crate::message;
use crate::names::{self, Answer};

/// A finished series with more chunks than this is laid out like a running one, which needs no memory.
const MAX_DENSE_CHUNKS: u64 = 4 << 20;
/// So is one with more packs, since each costs two round trips. Raw frames gain little by their sizes.
const MAX_SURVEYED_PACKS: u64 = 100_000;
const MAX_SURVEYED_RAW_PACKS: u64 = 10_000;
/// A detector that announces more means to go on until it is stopped.
const MAX_ANNOUNCED_IMAGES: u64 = 10_000_000;
const SIZES_AT_ONCE: u64 = 1 << 16;
const MESSAGES_AT_ONCE: usize = 32;

/// A detector's `start` has its masks, so only this many are in memory at once.
static STARTS: Semaphore = Semaphore::const_new(4);

enum Origin {
    Packed(Series, Form),
    Detector,
}

/// What never changes about a series.
pub struct Frames {
    files: Files,
    run: Run,
    pub form: Form,
    source: Source,
}

enum Source {
    Packed(Series),
    Detector { announced: Option<u64>, channel: Option<String> },
}

/// How far a series has come.
pub struct Extent {
    pub frames: u64,
    /// The most bytes of each chunk, if the series is finished and lacks none.
    pub sizes: Option<Vec<u32>>,
}

fn id_in(run: &Run, name: &str) -> Result<ChunkId> {
    Ok(ChunkId::new(&format!("{}{name}", run.prefix())).map_err(ClusterError::from)?)
}

fn image_name(number: u64) -> String {
    Kind::Image { index: number }.name()
}

fn image_number(run: &Run, id: &ChunkId) -> Option<u64> {
    let name = id.as_str().strip_prefix(run.prefix())?;
    name.parse().ok().filter(|&number| image_name(number) == name)
}

fn mixture(run: &Run, sign: &ChunkId) -> Error {
    Error::other(format_args!("{run} may be a mixture of two series; see {sign}"))
}

/// One of the first images of a detector's series.
async fn early_image(files: &Files, run: &Run) -> Result<Option<ChunkId>> {
    for digits in ["00000", ""] {
        let page = files.client().list(&format!("{}{digits}", run.prefix()), None).await?;
        let mut ids = page.records.into_iter().map(|it| it.chunk.id);
        if let Some(id) = ids.find(|id| image_number(run, id).is_some()) {
            return Ok(Some(id));
        }
    }
    Ok(None)
}

/// `None` unless the run is a series whose frames HDF5 can hold. Only an image tells a detector's
/// compression, so its series counts from the first image on.
async fn origin(files: &Files, run: &Run) -> Result<Option<Origin>> {
    let head = async {
        let Ok(id) = id_in(run, "start") else { return Err(ClusterError::NotFound) };
        files.open_range(id, 0..message::START_HEAD_BYTES).await?.all().await
    };
    let (packed, head) = tokio::join!(Series::of_run(files.client(), run), head);
    if let Some(series) = packed? {
        return Ok(Form::of_series(series.description()).map(|form| Origin::Packed(series, form)));
    }
    match head {
        Ok(head) if message::is_start(&head) => {
            Ok(early_image(files, run).await?.map(|_| Origin::Detector))
        }
        Ok(head) if message::is_map(&head) && early_image(files, run).await?.is_some() => {
            Ok(read_start(files, run).await?.map(|_| Origin::Detector))
        }
        Ok(_) | Err(ClusterError::NotFound) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// The images that a detector has announced, unless the chunk is no `start`.
async fn read_start(files: &Files, run: &Run) -> Answer<Option<u64>> {
    let _turn = STARTS.acquire().await.map_err(Error::other)?;
    match Header::parse(&files.get(id_in(run, "start")?).await?) {
        Ok(Header { kind: Kind::Start { images }, .. }) => Ok(Some(images)),
        _ => Ok(None),
    }
}

/// If the chunks that tell are out of reach, their names must do. One such run must not shut its parent.
pub async fn kind_of(files: &Files, run: &Run) -> Answer<names::Kind> {
    let client = files.client();
    match persist(client.timeout(), || origin(files, run)).await {
        Ok(None) => Ok(None),
        Ok(Some(Origin::Packed(..))) => Ok(Some(names::Kind::Packed)),
        Ok(Some(Origin::Detector)) => Ok(Some(names::Kind::Detector)),
        Err(error) if !error.is_transient() || error.is_beyond_the_voters() => Err(error),
        Err(_) if Series::is_described(client, run).await? => Ok(Some(names::Kind::Packed)),
        Err(_) => {
            let Ok(start) = id_in(run, "start") else { return Ok(None) };
            let is_one = client.exists(start).await? && early_image(files, run).await?.is_some();
            Ok(is_one.then_some(names::Kind::Detector))
        }
    }
}

fn memory_of_fields<'a>(fields: impl IntoIterator<Item = (&'a String, &'a Value)>) -> usize {
    // A node of the map has room for eleven fields, however few it has.
    let field = size_of::<(String, Value)>();
    fields.into_iter().map(|(key, it)| 2 * field + key.len() + memory_of(it)).sum::<usize>()
        + 11 * field
}

fn memory_of(value: &Value) -> usize {
    match value {
        Value::String(text) => text.capacity(),
        Value::Array(all) => {
            all.capacity() * size_of::<Value>() + all.iter().map(memory_of).sum::<usize>()
        }
        Value::Object(fields) => memory_of_fields(fields),
        _ => 0,
    }
}

fn image_in(id: &ChunkId, stored: &Bytes, channel: Option<&str>) -> Result<(Form, Bytes)> {
    message::image(stored, channel).ok_or_else(|| match channel {
        Some(name) => Error::other(format_args!("{id} has no image of the channel {name}")),
        None => Error::other(format_args!("{id} has no image, or several and needs --channel")),
    })
}

impl Frames {
    pub async fn open(files: &Files, run: &Run, channel: Option<&str>) -> Result<Option<Frames>> {
        let (form, source) = match origin(files, run).await? {
            None => return Ok(None),
            Some(Origin::Packed(series, form)) => (form, Source::Packed(series)),
            Some(Origin::Detector) => {
                let announced = read_start(files, run).await?;
                let announced = announced
                    .ok_or_else(|| Error::other(format_args!("{run} has a malformed start")))?;
                let announced = announced.filter(|it| (1..=MAX_ANNOUNCED_IMAGES).contains(it));
                let id = early_image(files, run).await?.ok_or(ClusterError::Unavailable)?;
                let (form, _) = image_in(&id, &files.get(id.clone()).await?, channel)?;
                (form, Source::Detector { announced, channel: channel.map(Into::into) })
            }
        };
        Ok(Some(Frames { files: files.clone(), run: run.clone(), form, source }))
    }

    pub fn run(&self) -> &Run {
        &self.run
    }

    pub fn is_of_detector(&self) -> bool {
        matches!(self.source, Source::Detector { .. })
    }

    pub fn modules(&self) -> u16 {
        if let Source::Packed(series) = &self.source { series.description().modules } else { 1 }
    }

    pub fn memory_bytes(&self) -> usize {
        match &self.source {
            Source::Packed(series) => memory_of_fields(&series.description().metadata),
            Source::Detector { .. } => 0,
        }
    }

    /// A packed series' number of frames, if it has ended. This needs no majority, and fails if the
    /// series is retired.
    pub async fn stored_end(&self) -> Result<Option<u64>> {
        Ok(match &self.source {
            Source::Packed(series) => series.ended().await?,
            Source::Detector { .. } => {
                self.files.client().locate(id_in(&self.run, "start")?).await.map(|_| None)?
            }
        })
    }

    pub async fn has_ended(&self) -> Result<bool> {
        Ok(match &self.source {
            Source::Packed(series) => series.ended().await?.is_some(),
            Source::Detector { .. } => self.files.client().exists(id_in(&self.run, "end")?).await?,
        })
    }

    /// The frames reach to the announced end, or to the newest if that lies beyond. The run has so many chunks.
    pub async fn extent(&self, chunks: u64) -> Result<Extent> {
        match &self.source {
            Source::Packed(series) => self.extent_of_packs(series, chunks).await,
            Source::Detector { announced, .. } => self.extent_of_messages(*announced).await,
        }
    }

    async fn extent_of_packs(&self, series: &Series, packs: u64) -> Result<Extent> {
        let end = series.ended().await?;
        let frames = series.newest().await?.map_or(0, |it| it + 1).max(end.unwrap_or(0));
        let (modules, unfinished) = (self.modules(), Extent { frames, sizes: None });
        let is_raw = self.form.codec == Codec::Raw;
        let most_packs = if is_raw { MAX_SURVEYED_RAW_PACKS } else { MAX_SURVEYED_PACKS };
        if end.is_none() || packs > most_packs || frames * u64::from(modules) > MAX_DENSE_CHUNKS {
            return Ok(unfinished);
        }
        let mut sizes = vec![0; frames as usize * usize::from(modules)];
        for module in 0..modules {
            let mut places = sizes.iter_mut().skip(module.into()).step_by(modules.into());
            for first in (0..frames).step_by(SIZES_AT_ONCE as usize) {
                let found = series.sizes(module, first..frames.min(first + SIZES_AT_ONCE)).await?;
                for (size, place) in found.into_iter().zip(&mut places) {
                    let Some(size) = size else { return Ok(unfinished) };
                    *place = size;
                }
            }
        }
        Ok(Extent { frames, sizes: Some(sizes) })
    }

    /// A message's size stands in for its image's, so a listing is enough.
    async fn extent_of_messages(&self, announced: Option<u64>) -> Result<Extent> {
        let (mut sizes, mut frames) = (Vec::new(), announced.unwrap_or(0));
        let (mut after, mut has_ended) = (None, false);
        loop {
            let page = self.files.list(self.run.prefix(), after).await?;
            for entry in &page.files {
                let name = &entry.id().as_str()[self.run.prefix().len()..];
                if name.contains(CONFLICT_MARK) || name == RESUMED_MARK {
                    return Err(mixture(&self.run, entry.id()));
                }
                has_ended |= name == "end";
                let Some(number) = image_number(&self.run, entry.id()) else { continue };
                frames = frames.max(number.saturating_add(1));
                if let (Entry::File(file), true) = (entry, number < MAX_DENSE_CHUNKS) {
                    sizes.resize(sizes.len().max(number as usize + 1), 0);
                    sizes[number as usize] = u32::try_from(file.size).unwrap_or(0);
                }
            }
            after = page.next;
            if after.is_none() {
                let lacks_none = sizes.len() as u64 == frames && !sizes.contains(&0);
                let is_whole = lacks_none && (has_ended || announced.is_some());
                return Ok(Extent { frames, sizes: is_whole.then_some(sizes) });
            }
        }
    }

    /// Reads chunks, which are the modules of each frame in turn. `None` if one is not stored. Unless
    /// the series `is_whole`, nothing has shown yet that its frames belong together.
    pub async fn read(
        &self,
        chunks: Range<u64>,
        is_whole: bool,
        timeout: Duration,
    ) -> Answer<Vec<Bytes>> {
        let read = match &self.source {
            Source::Packed(series) => {
                self.read_packs(&series.with_timeout(timeout), chunks.clone()).await?
            }
            Source::Detector { channel, .. } => {
                let files = Files::new(self.files.client().with_timeout(timeout));
                let image = |number| self.read_image(&files, number, channel.as_deref(), is_whole);
                let images = stream::iter(chunks.clone()).map(image).buffered(MESSAGES_AT_ONCE);
                images.try_collect().await?
            }
        };
        let mut checked = chunks.zip(&read);
        match checked.find(|(_, bytes)| bytes.as_ref().is_some_and(|it| !self.form.fits(it))) {
            Some((chunk, _)) => Err(self.misfit(chunk)),
            None => Ok(read.into_iter().collect()),
        }
    }

    pub fn misfit(&self, chunk: u64) -> Error {
        let (run, number) = (&self.run, chunk / u64::from(self.modules()));
        let compression = if self.form.codec == Codec::Raw { "" } else { " and compression" };
        Error::other(format_args!("frame {number} of {run} lacks the series' shape{compression}"))
    }

    async fn read_packs(&self, series: &Series, chunks: Range<u64>) -> Result<Vec<Option<Bytes>>> {
        let modules = u64::from(self.modules());
        let of_module = |first: u64| {
            let numbers = (first..chunks.end).step_by(modules as usize).map(move |it| it / modules);
            series.read((first % modules) as u16, numbers)
        };
        let firsts = chunks.clone().take(modules as usize);
        let mut read = futures_util::future::try_join_all(firsts.map(of_module)).await?;
        let take = |place: u64| read[(place % modules) as usize][(place / modules) as usize].take();
        Ok((0..chunks.end - chunks.start).map(take).collect())
    }

    async fn read_image(
        &self,
        files: &Files,
        number: u64,
        channel: Option<&str>,
        is_whole: bool,
    ) -> Result<Option<Bytes>> {
        let id = id_in(&self.run, &image_name(number))?;
        let stored = match files.get(id.clone()).await {
            Err(ClusterError::NotFound) => return Ok(None),
            stored => stored?,
        };
        if !is_whole {
            let start = id_in(&self.run, "start")?;
            tokio::try_join!(self.check_has_no_rival(&id), self.check_has_no_rival(&start))?;
        }
        match image_in(&id, &stored, channel)? {
            // The image would keep the other channels in memory.
            (form, bytes) if form == self.form && channel.is_some() => {
                Ok(Some(bytes.to_vec().into()))
            }
            (form, bytes) if form == self.form => Ok(Some(bytes)),
            _ => Err(self.misfit(number)),
        }
    }

    async fn check_has_no_rival(&self, id: &ChunkId) -> Result<()> {
        let rivals = self.files.client().list(&format!("{id}{CONFLICT_MARK}"), None).await?.records;
        rivals.first().map_or(Ok(()), |rival| Err(mixture(&self.run, &rival.chunk.id)))
    }
}
