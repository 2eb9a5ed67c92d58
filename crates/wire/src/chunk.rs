mod side_by_side;
mod tree;

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::str::FromStr;
use std::sync::Arc;

use arrayvec::ArrayString;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::tree::{Slice, Subtrees, TreeHasher};

pub const MAX_ID_BYTES: usize = 256;
pub const MAX_CHUNK_BYTES: usize = 64 << 20;

/// Something a user handed in that can never be stored.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadChunk {
    #[error("the chunk ID is empty; name the chunk, for example run42/000001")]
    EmptyId,
    #[error("the chunk ID has {0} bytes; shorten it to {MAX_ID_BYTES} or fewer")]
    LongId(usize),
    #[error("the chunk ID holds a control character; remove it")]
    ControlInId,
    #[error("the chunk is larger than {MAX_CHUNK_BYTES} bytes (64 MiB); split it into several")]
    TooLarge,
    #[error("the chunk belongs to a run, and can be deleted only by retiring that whole run")]
    BelongsToRun,
    #[error("an upload has pinned this part for its file; retire that file first")]
    Pinned,
    #[error(
        "names that start with .chunkcast-part- are kept for the parts of files; choose another"
    )]
    ReservedId,
}

/// A chunk's name: 1 to 256 bytes of UTF-8, by convention `run/index`. Cheap to clone.
#[derive(Clone, PartialEq, Eq)]
pub struct ChunkId(IdText);

const MAX_INLINE_ID_BYTES: usize = 40;

/// A small chunk's ID is cloned a dozen times, on several threads. Behind a pointer, each of those
/// would take its cache line from another processor.
#[derive(Clone, PartialEq, Eq)]
enum IdText {
    Inline(ArrayString<MAX_INLINE_ID_BYTES>),
    /// Only if it is too long for the other.
    Shared(Arc<str>),
}

impl ChunkId {
    #[inline]
    pub fn new(id: &str) -> Result<ChunkId, BadChunk> {
        match id.len() {
            0 => Err(BadChunk::EmptyId),
            len if len > MAX_ID_BYTES => Err(BadChunk::LongId(len)),
            // Listings print one ID a line, and keys on disk end an ID with a zero byte.
            _ if has_control(id) => Err(BadChunk::ControlInId),
            _ => Ok(ChunkId(match ArrayString::from(id) {
                Ok(short) => IdText::Inline(short),
                Err(_) => IdText::Shared(id.into()),
            })),
        }
    }

    #[inline]
    pub fn as_str(&self) -> &str {
        match &self.0 {
            IdText::Inline(id) => id,
            IdText::Shared(id) => id,
        }
    }
}

/// Nearly every ID is printable ASCII, which is quicker to tell.
#[inline]
fn has_control(id: &str) -> bool {
    let is_plain = id.bytes().fold(true, |is_plain, byte| is_plain & matches!(byte, b' '..=b'~'));
    !is_plain && id.chars().any(char::is_control)
}

impl Ord for ChunkId {
    #[inline]
    fn cmp(&self, other: &ChunkId) -> Ordering {
        self.as_str().cmp(other.as_str())
    }
}

impl PartialOrd for ChunkId {
    fn partial_cmp(&self, other: &ChunkId) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for ChunkId {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.as_str().hash(state);
    }
}

impl Borrow<str> for ChunkId {
    fn borrow(&self) -> &str {
        self.as_str()
    }
}

impl FromStr for ChunkId {
    type Err = BadChunk;

    fn from_str(id: &str) -> Result<ChunkId, BadChunk> {
        ChunkId::new(id)
    }
}

impl fmt::Display for ChunkId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(f)
    }
}

impl fmt::Debug for ChunkId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(f)
    }
}

impl Serialize for ChunkId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

impl<'de> Deserialize<'de> for ChunkId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<ChunkId, D::Error> {
        deserializer.deserialize_str(ChunkIdVisitor)
    }
}

/// Makes the ID straight from the input. Every voter decodes three for each chunk.
struct ChunkIdVisitor;

impl serde::de::Visitor<'_> for ChunkIdVisitor {
    type Value = ChunkId;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a chunk ID")
    }

    #[inline]
    fn visit_str<E: serde::de::Error>(self, id: &str) -> Result<ChunkId, E> {
        ChunkId::new(id).map_err(E::custom)
    }
}

/// The BLAKE3 hash of a chunk's bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "crate::codec::in_words")] pub [u8; 32]);

impl Digest {
    pub fn of(bytes: &[u8]) -> Digest {
        /// Below this the library is as quick, and takes no memory.
        const MIN_TREE_BYTES: usize = 3 << 10;
        let of_tree = (bytes.len() >= MIN_TREE_BYTES).then(|| Subtrees::of(bytes).digest());
        of_tree.flatten().unwrap_or_else(|| Digest(blake3::hash(bytes).into()))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        blake3::Hash::from(self.0).fmt(f)
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.to_string()[..8])
    }
}

/// A chunk without its bytes. Until the log decides, one ID may have several rival contents.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Chunk {
    pub id: ChunkId,
    pub digest: Digest,
    pub size: u32,
}

impl Chunk {
    /// Describes `bytes`, hashing them.
    pub fn of(id: ChunkId, bytes: &[u8]) -> Result<Chunk, BadChunk> {
        if bytes.len() > MAX_CHUNK_BYTES {
            return Err(BadChunk::TooLarge);
        }
        Ok(Chunk { id, digest: Digest::of(bytes), size: bytes.len() as u32 })
    }

    /// Whether `bytes` are exactly this chunk.
    pub fn matches(&self, bytes: &[u8]) -> bool {
        bytes.len() == self.size as usize && Digest::of(bytes) == self.digest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_are_checked_when_made_and_when_decoded() {
        assert_eq!(ChunkId::new(""), Err(BadChunk::EmptyId));
        assert_eq!(ChunkId::new(&"x".repeat(257)), Err(BadChunk::LongId(257)));
        assert_eq!(ChunkId::new("a\nb"), Err(BadChunk::ControlInId));
        assert!(ChunkId::new(&"é".repeat(128)).is_ok());
        assert!(crate::codec::decode::<ChunkId>(&crate::codec::encode(&"")).is_err());
    }

    #[test]
    fn short_and_long_ids_sort_and_hash_as_their_text() {
        use std::hash::BuildHasher;
        let lengths = [1, MAX_INLINE_ID_BYTES, MAX_INLINE_ID_BYTES + 1, MAX_ID_BYTES];
        let texts = ["a", "b"].map(|it| lengths.map(|length| it.repeat(length))).concat();
        let ids = Vec::from_iter(texts.iter().map(|text| ChunkId::new(text).unwrap()));
        assert!(ids.is_sorted_by(|a, b| a < b && a != b));
        let hasher = std::hash::RandomState::new();
        for (id, text) in ids.iter().zip(&texts) {
            assert_eq!((id.as_str(), hasher.hash_one(id)), (&text[..], hasher.hash_one(text)));
        }
    }

    #[test]
    fn a_chunk_matches_only_its_own_bytes() {
        let chunk = Chunk::of(ChunkId::new("run/1").unwrap(), b"frame").unwrap();
        assert!(chunk.matches(b"frame"));
        assert!(!chunk.matches(b"frama"));
    }
}
