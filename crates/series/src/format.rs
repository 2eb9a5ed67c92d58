//! What a series stores, and under which names. docs/internals/series.md is the specification.

mod description;
mod layout;
mod pack;
mod slots;

pub use self::description::Description;
pub(crate) use self::description::{decode_end, encode_end};
pub use self::layout::{Block, Layout};
pub use self::pack::Index;
pub(crate) use self::pack::Pack;
pub use self::slots::Slots;

/// Frames are numbered below this, which lasts 31 years at a million a second.
pub const FRAME_LIMIT: u64 = 1_000_000_000_000_000;
pub const MAX_MODULES: u16 = 1000;
/// A chunk, less room for a pack's index and padding.
pub const MAX_FRAME_BYTES: usize = chunkcast_wire::MAX_CHUNK_BYTES - (16 << 10);
pub const MAX_BLOCK_FRAMES: u32 = 1024;
/// A chain's links are numbered below this.
pub(crate) const LINK_LIMIT: u32 = 1_000_000;
/// A block is chosen to hold so many bytes, if the size of its frames is known.
pub(crate) const BLOCK_BYTES: usize = 4_000_000;
/// A pack of several frames holds no more of their bytes than this, so a block that is larger than
/// foreseen can still be one pack. Readers do not rely on it.
pub(crate) const MAX_PACK_BYTES: usize = BLOCK_BYTES * 3 / 2;
