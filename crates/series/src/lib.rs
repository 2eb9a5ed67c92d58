//! A series: numbered frames with a write-once description.
//!
//! Frames travel in packs, which are ordinary chunks, so a million small frames a second cost the log
//! about a thousand records. Every promise of a chunk holds for each frame.
//!
//! ```no_run
//! use chunkcast_series::{Description, Series};
//!
//! # async fn example(client: chunkcast_client::Client) -> Result<(), Box<dyn std::error::Error>> {
//! let description = Description::array("uint16", &[32, 64]);
//! let series = Series::create(&client, "run42".parse()?, description).await?;
//! let writer = series.writer(|answers| {
//!     if let Err(error) = answers.result {
//!         eprintln!("{} frames failed: {error}", answers.frames.len());
//!     }
//! })?;
//! let (module, tag) = (0, 0);
//! for number in 0..1_000_000 {
//!     writer.put(module, number, &[0; 4096], tag)?;
//! }
//! writer.flush()?;
//! series.end(1_000_000).await?;
//!
//! let frame = series.get(module, 17).await?;
//! # Ok(()) }
//! ```

mod arrivals;
mod codec;
pub mod core;
mod error;
mod failures;
mod follower;
mod format;
mod given;
mod links;
mod reader;
mod sizes;
mod survey;
mod writer;

use std::sync::Arc;
use std::time::Duration;

use chunkcast_client::{Client, Error as ClusterError, Run};
use chunkcast_files::Files;

pub use self::arrivals::Arrivals;
pub use self::codec::Codec;
pub use self::core::{Answers, Ticket};
pub use self::error::{ArchiveOutage, Error};
pub use self::follower::{Follower, Frame};
use self::format::Layout;
pub use self::format::{Description, FRAME_LIMIT, MAX_BLOCK_FRAMES, MAX_FRAME_BYTES, MAX_MODULES};
pub use self::reader::MAX_GAP_BYTES;
use self::reader::Views;
pub use self::survey::Survey;
pub use self::writer::{Writer, WriterOptions};

/// An open series. Clones share what it has learnt of where the frames lie.
#[derive(Clone)]
pub struct Series {
    client: Client,
    layout: Arc<Layout>,
    views: Arc<Views>,
}

impl Series {
    /// Stores the description. Every writer may do so: the same one again is harmless, and another
    /// gets [`Error::Conflict`].
    pub async fn create(
        client: &Client,
        run: Run,
        description: Description,
    ) -> Result<Series, Error> {
        let (id, bytes) = (Layout::description_id(&run)?, description.encode()?);
        let layout = Layout::decode(run.clone(), &bytes)
            .map_err(|_| Error::Invalid("the metadata is nested too deeply".into()))?;
        match Files::new(client.clone()).put(id, bytes.into()).await {
            Ok(_) => return Ok(Series::new(client, layout)),
            Err(ClusterError::Conflict) => {}
            Err(error) => return Err(error.into()),
        }
        // Another release may have spelt it otherwise, or chosen another size of block.
        let (series, mut ours) = (Series::open(client, run).await?, layout.description().clone());
        if description.block_frames == 0 {
            ours.block_frames = series.description().block_frames;
        }
        if ours != *series.description() {
            let why = format!("{} has another description; choose another run", series.run());
            return Err(Error::Conflict(why));
        }
        Ok(series)
    }

    pub async fn open(client: &Client, run: Run) -> Result<Series, Error> {
        let id = Layout::description_id(&run)?;
        let files = Files::new(client.clone());
        let mut read = files.get(id.clone()).await;
        if read == Err(ClusterError::NotFound) {
            let listed = client.list(&Layout::packs_prefix_of(&run), None).await?.records;
            if !listed.iter().any(|it| Layout::may_be_pack_of(&run, &it.chunk.id)) {
                return Err(Error::NotFound(format!("{run} is no series")));
            }
            // Either it has just been created, or `recover` has lost the description and kept frames.
            read = files.get(id).await;
        }
        match read {
            Ok(bytes) => Ok(Series::new(client, Layout::decode(run, &bytes)?)),
            Err(ClusterError::NotFound) => Err(ClusterError::Unavailable.into()),
            Err(error) => Err(error.into()),
        }
    }

    /// `None` if the run is no series. An ordinary run may have a file with the name of a description.
    pub async fn of_run(client: &Client, run: &Run) -> Result<Option<Series>, Error> {
        match Series::open(client, run.clone()).await {
            Err(Error::NotFound(_) | Error::Invalid(_) | Error::Malformed { .. }) => Ok(None),
            opened => opened.map(Some),
        }
    }

    /// Whether the run has a description, by a majority's word, even if none of its holders answers.
    pub async fn is_described(client: &Client, run: &Run) -> Result<bool, Error> {
        let Ok(id) = Layout::description_id(run) else { return Ok(false) };
        Ok(client.exists(id).await?)
    }

    fn new(client: &Client, layout: Layout) -> Series {
        Series { client: client.clone(), layout: Arc::new(layout), views: Arc::new(Views::new()) }
    }

    /// A copy of a series that came by S3 may have any of its chunks as a file in parts.
    fn files(&self) -> Files {
        Files::new(self.client.clone())
    }

    /// The same series, with another timeout for its calls and its writers' frames.
    pub fn with_timeout(&self, timeout: Duration) -> Series {
        Series { client: self.client.with_timeout(timeout), ..self.clone() }
    }

    pub fn run(&self) -> &Run {
        self.layout.run()
    }

    pub fn description(&self) -> &Description {
        self.layout.description()
    }

    /// Whether a writer would take a frame of so many bytes.
    pub fn check_frame(&self, module: u16, number: u64, bytes: usize) -> Result<(), Error> {
        self.layout.place(module, number).and_then(|_| self.layout.check_size(bytes))
    }

    /// Says, once and for ever, that the detector made frames 0 to `frames - 1`. It refuses no frame,
    /// so other hosts and late retries can still fill gaps.
    pub async fn end(&self, frames: u64) -> Result<(), Error> {
        match self.files().put(self.layout.end_id(), format::encode_end(frames)?.into()).await {
            Ok(_) => Ok(()),
            Err(ClusterError::Conflict) => match self.ended().await? {
                Some(stored) if stored == frames => Ok(()),
                Some(stored) => {
                    Err(Error::Conflict(format!("{} has ended with {stored} frames", self.run())))
                }
                None => Err(ClusterError::Unavailable.into()),
            },
            Err(error) => Err(error.into()),
        }
    }

    /// What [`Self::end`] was given, if it has been called.
    pub async fn ended(&self) -> Result<Option<u64>, Error> {
        let id = self.layout.end_id();
        match self.files().get(id.clone()).await {
            Ok(bytes) => format::decode_end(&id, &bytes).map(Some),
            Err(ClusterError::NotFound) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }
}
