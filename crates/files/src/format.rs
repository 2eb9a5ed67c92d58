//! The names of parts, and the bytes of manifests and part lists.

use chunkcast_client::ChunkId;
use chunkcast_wire::{BadChunk, Digest, INTERNAL_PREFIX, Retirable};

/// Large enough that the log's work for each byte is small, and small enough that several travel
/// at once in little memory.
pub const PART_BYTES: usize = 8 << 20;
/// Every manifest has this size, so a listing can tell from a record that a chunk is none.
pub const MANIFEST_BYTES: usize = 261;

/// A name holds half of a digest. Should two parts ever share one, the second gets `conflict`.
const NAME_DIGEST_BYTES: usize = 16;
const LISTED_PART_BYTES: usize = 36;

/// The ID of a hidden chunk that is named by this digest, in the same folder as `file`.
pub fn internal_id(file: &ChunkId, digest: Digest) -> Result<ChunkId, BadChunk> {
    let digits = hex::encode(&digest.0[..NAME_DIGEST_BYTES]);
    ChunkId::new(&format!("{}{INTERNAL_PREFIX}{digits}", folder_of(file)))
}

/// The ID up to its last slash.
pub fn folder_of(id: &ChunkId) -> &str {
    &id.as_str()[..id.as_str().rfind('/').map_or(0, |slash| slash + 1)]
}

/// How a file's parts and their list are named. The number is the manifest's version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Naming {
    /// By their bytes alone, so the files of a folder share those that are the same.
    Shared = 1,
    /// By the file's ID too.
    Own = 2,
}

impl Naming {
    /// The files of a run go together. One with no run is retired alone, and then its parts are.
    pub fn for_new(file: &ChunkId) -> Naming {
        if Retirable::Chunk(file.clone()).is_valid() { Naming::Own } else { Naming::Shared }
    }

    /// The ID of the part or part list with this digest.
    pub fn id(self, file: &ChunkId, digest: Digest) -> Result<ChunkId, BadChunk> {
        match self {
            Naming::Shared => internal_id(file, digest),
            Naming::Own => {
                internal_id(file, Digest::of(format!("part {digest} {file}").as_bytes()))
            }
        }
    }
}

/// Whether the chunk is a piece of some file, and so is no file itself.
pub fn is_internal(id: &ChunkId) -> bool {
    id.as_str().split('/').any(|name| name.starts_with(INTERNAL_PREFIX))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    pub digest: Digest,
    pub size: u32,
}

impl Part {
    /// For each part in order, its digest and then its size in four bytes, least significant first.
    pub fn encode_list(parts: &[Part]) -> Vec<u8> {
        parts.iter().flat_map(|it| it.digest.0.into_iter().chain(it.size.to_le_bytes())).collect()
    }

    pub fn decode_list(bytes: &[u8]) -> Option<Vec<Part>> {
        let decode = |entry: &[u8]| {
            let (digest, size) = entry.split_first_chunk()?;
            let size = u32::from_le_bytes(size.try_into().ok()?);
            (size as usize <= PART_BYTES).then_some(Part { digest: Digest(*digest), size })
        };
        bytes.chunks(LISTED_PART_BYTES).map(decode).collect()
    }
}

/// What is stored under the ID of a file that has parts. It is text, so that whoever reads it as a
/// plain chunk can see what it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Manifest {
    pub naming: Naming,
    pub size: u64,
    pub digest: Digest,
    pub part_list: Digest,
    /// Zero, unless the write must fail if the file is there already.
    pub nonce: u128,
}

impl Manifest {
    /// `None` unless they add up to the file's size.
    pub fn parts_in(&self, list: &[u8]) -> Option<Vec<Part>> {
        let parts = Part::decode_list(list)?;
        (parts.iter().map(|it| u64::from(it.size)).sum::<u64>() == self.size).then_some(parts)
    }

    /// It holds a hash of its own ID, so a copy of it under another ID is only a small file.
    pub fn encode(&self, id: &ChunkId) -> Vec<u8> {
        let Manifest { naming, size, digest, part_list, nonce } = self;
        let version = *naming as u8;
        let id = hex::encode(&Digest::of(id.as_str().as_bytes()).0[..NAME_DIGEST_BYTES]);
        let text = format!(
            "chunkcast file {version}\nid {id}\nsize {size:020}\nblake3 {digest}\n\
             parts {part_list}\nnonce {nonce:032x}\n"
        );
        assert_eq!(text.len(), MANIFEST_BYTES, "every field has a fixed width");
        text.into_bytes()
    }

    pub fn decode(id: &ChunkId, bytes: &[u8]) -> Option<Manifest> {
        if bytes.len() != MANIFEST_BYTES {
            return None;
        }
        let text = str::from_utf8(bytes).ok()?;
        let field = |name: &str| text.lines().find_map(|line| line.strip_prefix(name));
        let digest = |name: &str| Some(Digest(hex::FromHex::from_hex(field(name)?).ok()?));
        let manifest = Manifest {
            naming: if field("chunkcast file ")? == "1" {
                Naming::Shared
            } else {
                Naming::for_new(id)
            },
            size: field("size ")?.parse().ok()?,
            digest: digest("blake3 ")?,
            part_list: digest("parts ")?,
            nonce: u128::from_str_radix(field("nonce ")?, 16).ok()?,
        };
        (manifest.encode(id) == bytes).then_some(manifest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(text: &str) -> ChunkId {
        text.parse().unwrap()
    }

    #[test]
    fn a_manifest_counts_only_under_its_own_id() {
        let digest = Digest::of(b"");
        let naming = Naming::Shared;
        let manifest = Manifest { naming, size: u64::MAX, digest, part_list: digest, nonce: 7 };
        let bytes = manifest.encode(&id("run/a"));
        assert_eq!(Manifest::decode(&id("run/a"), &bytes), Some(manifest));
        assert_eq!(Manifest::decode(&id("run/b"), &bytes), None);
    }

    #[test]
    fn parts_lie_in_every_run_that_their_file_does() {
        let part = internal_id(&id("beam/run/movie"), Digest([1; 32])).unwrap();
        assert_eq!(part.as_str(), format!("beam/run/.chunkcast-part-{}", "01".repeat(16)));
        assert!(is_internal(&part) && !is_internal(&id("beam/run/movie")));
    }

    #[test]
    fn skipping_a_folders_parts_skips_no_file_and_never_goes_back() {
        for name in [".chunkcast-part-00", ".chunkcast-part-zz", ".chunkcast-part-0/x"] {
            let part = id(&format!("run/{name}"));
            let next = crate::resume_after(&part);
            assert!(next >= part && is_internal(&next), "{name}");
        }
    }

    #[test]
    fn fuzz_manifest_and_part_list() {
        bolero::check!().for_each(|bytes: &[u8]| {
            Manifest::decode(&id("run/a"), bytes);
            Part::decode_list(bytes).inspect(|parts| assert_eq!(Part::encode_list(parts), bytes));
        });
    }
}
