//! Puts the system's answers into the words of a history, which knows none of its types.

use chunkcast_check::{self as check, Content, Outcome};
use chunkcast_wire::{Chunk, Digest, Placement, Record};

/// Hashes `bytes`, whatever the system said they were.
pub fn content_of(bytes: &[u8]) -> Content {
    Content { digest: check::Digest(Digest::of(bytes).0), size: bytes.len() as u32 }
}

pub fn content(chunk: &Chunk) -> Content {
    Content { digest: check::Digest(chunk.digest.0), size: chunk.size }
}

pub fn placement(placement: &Placement) -> check::Placement {
    let holders = placement.servers().map(|server| server.0).to_vec();
    check::Placement { generation: placement.generation, holders }
}

pub fn acked(at: &Placement) -> Outcome {
    Outcome::Acked(placement(at))
}

pub fn located(record: &Record, confirmed: bool) -> Outcome {
    let (content, placement) = (content(&record.chunk), placement(&record.placement));
    Outcome::Located { content, placement, confirmed }
}

pub fn record(record: &Record) -> check::Record {
    let (content, placement) = (content(&record.chunk), placement(&record.placement));
    check::Record { id: record.chunk.id.to_string(), content, placement }
}
