//! Reliable multicast of a chunk to a group of candidates.
