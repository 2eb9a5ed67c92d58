//! The folder that `salvage` writes.

use std::fmt::Display;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use chunkcast_client::{Bytes, ChunkId};
use chunkcast_wire::Digest;
use serde::{Deserialize, Serialize};

use crate::exit::bad_input;

/// Has a line for each copy. It is written last, so a folder without it is unfinished.
pub const LIST_FILE: &str = "chunks.jsonl";

/// In the order in which they are put back. An ID may have been written again after it was given up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mark {
    Committed,
    GivenUp,
    Unmarked,
}

#[derive(Serialize, Deserialize)]
pub struct Listed {
    pub id: ChunkId,
    pub size: u32,
    pub digest: String,
    pub committed: bool,
    /// It was committed, and its server has heard since that the log goes on without it.
    pub given_up: bool,
    /// Within the output. A damaged copy has none.
    pub file: Option<PathBuf>,
}

impl Mark {
    pub const ALL: [Mark; 3] = [Mark::Committed, Mark::GivenUp, Mark::Unmarked];

    pub fn folder(self) -> &'static Path {
        Path::new(match self {
            Mark::Committed => "committed",
            Mark::GivenUp => "given-up",
            Mark::Unmarked => "unmarked",
        })
    }
}

impl Listed {
    pub fn mark(&self) -> Mark {
        match (self.committed, self.given_up) {
            (false, _) => Mark::Unmarked,
            (true, false) => Mark::Committed,
            (true, true) => Mark::GivenUp,
        }
    }

    /// Its verified bytes, from the output `folder`.
    pub fn read(&self, folder: &Path) -> Result<Bytes> {
        let path = folder.join(self.file.as_ref().context("the copy is damaged")?);
        let bytes = fs::read(&path).with_context(|| path.display().to_string())?;
        if Digest::of(&bytes).to_string() != self.digest {
            return Err(bad_input(format_args!("{} has changed since", path.display())));
        }
        Ok(bytes.into())
    }
}

pub fn by_digest(digest: impl Display) -> PathBuf {
    Path::new("by-digest").join(digest.to_string())
}

/// The copies of a list that are not damaged, in the order of their IDs.
pub fn intact_copies(list: &Path) -> Result<impl Iterator<Item = Result<Listed>> + use<>> {
    let name = list.display().to_string();
    let unreadable = move |why: &dyn Display| {
        bad_input(format_args!("{name} is no list that `salvage` has finished: {why}"))
    };
    let lines = BufReader::new(File::open(list).map_err(|it| unreadable(&it))?).lines();
    let copies = lines.map(move |line| -> Result<Listed> {
        serde_json::from_str(&line?).map_err(|it| unreadable(&it))
    });
    Ok(copies.filter(|it| !it.as_ref().is_ok_and(|it| it.file.is_none())))
}

/// Where a part or a list of parts may lie in the output `folder`. Release 0.3.0 saved them by their IDs.
pub fn places_of_hidden(
    folder: &Path,
    id: &ChunkId,
    digest: Digest,
) -> impl Iterator<Item = PathBuf> {
    let by_id = Mark::ALL.map(|mark| mark.folder().join(id.as_str()));
    let by_id = by_id.into_iter().filter(|_| crate::folders::is_file_name(id.as_str()));
    [by_digest(digest)].into_iter().chain(by_id).map(|it| folder.join(it)).filter(|it| it.is_file())
}

/// The digest vouches for the bytes, so it does not matter how the copy was marked.
pub fn read_hidden(folder: &Path, id: &ChunkId, digest: Digest) -> Result<Option<Bytes>> {
    for path in places_of_hidden(folder, id, digest) {
        let bytes = fs::read(&path).with_context(|| path.display().to_string())?;
        if Digest::of(&bytes) == digest {
            return Ok(Some(bytes.into()));
        }
    }
    Ok(None)
}
