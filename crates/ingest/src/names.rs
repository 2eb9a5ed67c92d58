//! The forms of the names that a receiver stores.

use chunkcast_client::{ChunkId, Run};
use chunkcast_files::INTERNAL_PREFIX;

use crate::message::short_hash;

/// The folder, beside the series, for messages that could not be understood.
pub const MALFORMED_FOLDER: &str = "malformed";
/// Follows the name of a message whose own ID held other bytes.
pub const CONFLICT_MARK: &str = ".conflict-";
/// Earlier releases let a Stream V1 series go on over another connection, and gave it this file.
pub const RESUMED_MARK: &str = "resumed";
/// In the spools of those releases, this follows the ID of an image that brings that mark with it.
pub const RESUMED_SUFFIX: &str = ".resumed";

/// The series of an ID, or the run of a series.
pub fn parent(name: &str) -> &str {
    name.rsplit_once('/').map_or("", |(parent, _)| parent)
}

pub fn last_part(name: &str) -> &str {
    name.rsplit_once('/').map_or(name, |(_, last)| last)
}

pub fn id_in(folder: &str, name: &str) -> ChunkId {
    ChunkId::new(&format!("{folder}/{name}")).expect("the run's name leaves room for it")
}

/// The start of the IDs of one kind of the receivers' own chunks, which listings hide.
pub fn hidden(run: &str, kind: &str) -> String {
    format!("{run}/{INTERNAL_PREFIX}{kind}-")
}

/// The time makes a later ID sort last, and the random digits make it unique.
pub fn unique_id(unix_seconds: u64, random: u32) -> String {
    format!("{:08x}{random:08x}", unix_seconds as u32)
}

/// Stands for one connection among all of all receivers, and says which detector it leads to.
pub fn token(unix_seconds: u64, random: u32, detector: &str) -> String {
    unique_id(unix_seconds, random) + &short_hash(detector.as_bytes())[..16]
}

/// `None` for a token of release 0.3.0, which names no detector.
pub fn detector_of(token: &str) -> Option<&str> {
    token.get(16..).filter(|it| !it.is_empty())
}

/// The detector's number for a series.
pub fn number_of(series: &str) -> Option<u64> {
    last_part(series).split('-').next()?.parse().ok()
}

/// What follows `NUMBER-v1` in the name of a Stream V1 series.
pub fn after_v1(series: &str) -> Option<&str> {
    last_part(series).split_once('-')?.1.strip_prefix("v1")
}

/// Whether a lone receiver made up this series' ID, so that no other adds to it.
pub fn has_made_up_id(series: &str) -> bool {
    after_v1(series).is_some_and(|it| it.starts_with('-') && it.len() == 17)
}

/// The name of a shared series on one connection. It is only in memory, in the spool and in notes.
pub fn unseated(stated: &str, token: &str) -> String {
    format!("{stated}.{token}")
}

/// Follows a connection's token in the names of the second and later series that it had under one number.
const USE_MARK: char = '_';

pub fn with_use(token: &str, count: u64) -> String {
    if count > 1 { format!("{token}{USE_MARK}{count}") } else { token.into() }
}

/// Undoes [`with_use`].
pub fn split_use(token: &str) -> (&str, u64) {
    let split = token.split_once(USE_MARK).and_then(|(bare, it)| Some((bare, it.parse().ok()?)));
    split.unwrap_or((token, 1))
}

/// The two parts of an [`unseated`] name.
pub fn split_unseated(series: &str) -> Option<(&str, &str)> {
    after_v1(series)?.starts_with('.').then(|| series.rsplit_once('.'))?
}

/// For a message whose series takes no more. Each minute has a run of its own, as these get sealed too.
/// A message from outside the run gets no such name, since the run's keys could then read it.
pub fn late(run: &Run, id: &ChunkId, message: &[u8], unix_seconds: u64) -> Option<ChunkId> {
    let folder = format!("{}/late-{}", run.stem(), unix_seconds / 60 * 60);
    let (rest, hash) = (id.as_str().strip_prefix(run.prefix())?, short_hash(message));
    Some(ChunkId::new(&format!("{folder}/{rest}.{hash}")).unwrap_or_else(|_| id_in(&folder, &hash)))
}
