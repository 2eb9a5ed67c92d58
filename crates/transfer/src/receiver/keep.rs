//! What a [`Receiver`](crate::Receiver) hands to the disk.

use bytes::Bytes;
use chunkcast_wire::{Chunk, KeyId, Suspects, Time};

use super::arrival::ArrivalId;

/// Names one [`Keep`] in calls to [`Receiver::report`](crate::Receiver::report).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// A chunk to store and claim. Its bytes are **not yet verified** against its digest.
#[derive(Clone, Debug)]
pub struct Keep {
    pub ticket: Ticket,
    /// The key of its writer.
    pub key: KeyId,
    pub chunk: Chunk,
    pub bytes: Bytes,
    pub offered_at: Time,
    /// The holders that this copy may replace.
    pub suspects: Option<Suspects>,
    /// Set if prefixes of these bytes may have been handed out.
    pub arrival: Option<ArrivalId>,
    /// The disk takes the lowest first, and so serves beamlines alike. With one beamline, turns never fall.
    pub turn: u64,
}
