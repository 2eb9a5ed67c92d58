//! The mark of a Stream V1 series that got images after a break in its connection.
//!
//! Nothing in that stream tells a series that paused from another of its number, after a restart of
//! the detector. Each such image carries the doubt in its ID, also in the spool, so whichever receiver
//! stores it stores the mark first.

use std::sync::Mutex;

use chunkcast_client::{ChunkId, Error};
use chunkcast_files::Files;

use crate::lock;
use crate::naming::parent;
use crate::note::is_closed;

/// The mark's name within its series.
pub const RESUMED_MARK: &str = "resumed";
/// Follows the name of such an image until it is stored.
pub const RESUMED_SUFFIX: &str = ".resumed";
const TEXT: &str = "The detector may have restarted between two receivers of this series.\n";

/// The ID under which a message is stored.
pub fn stored_id(id: &ChunkId) -> ChunkId {
    let bare = id.as_str().strip_suffix(RESUMED_SUFFIX).and_then(|it| ChunkId::new(it).ok());
    bare.unwrap_or_else(|| id.clone())
}

#[derive(Default)]
pub struct Marker {
    last_stored: Mutex<Option<ChunkId>>,
}

impl Marker {
    /// Returns when the message may be stored.
    pub async fn precede(&self, files: &Files, id: &ChunkId) -> Result<(), Error> {
        if !id.as_str().ends_with(RESUMED_SUFFIX) {
            return Ok(());
        }
        let mark = ChunkId::new(&format!("{}/{RESUMED_MARK}", parent(id.as_str())))?;
        if lock(&self.last_stored).as_ref() == Some(&mark) {
            return Ok(());
        }
        match files.put(mark.clone(), TEXT.into()).await {
            Ok(_) | Err(Error::Conflict) => *lock(&self.last_stored) = Some(mark),
            // The series takes no new image either.
            Err(error) if is_closed(&error) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }
}
