//! Sockets, keys and the event loop that drives a core.

mod cluster;
pub mod keys;

pub use cluster::{ClusterFile, ClusterFileError, Fabric};
pub use keys::Credential;
