//! The Rust client of a chunkcast cluster.
