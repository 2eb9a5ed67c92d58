//! Sockets, keys and the event loop that drives a core. Linux only.
//!
//! A node loads the [`ClusterFile`] and its [`Credential`], binds an [`Endpoint`], and hands its
//! [`Core`](chunkcast_wire::Core) to a [`Driver`]. Other threads reach the core by a [`Handle`].

mod clock;
mod cluster;
mod cluster_id_text;
mod counters;
mod datagram;
mod driver;
mod endpoint;
mod error;
mod host_names;
pub mod keys;
mod random;
mod route;
mod stream;

use chunkcast_sys as sys;
pub use clock::now;
pub use cluster::{ClusterFile, ClusterFileError, Fabric, UnknownHost};
pub use counters::NetCounters;
pub use driver::{Driver, Handle, Relieved};
pub use endpoint::{AMPLE_SOCKET_BYTES, Endpoint, EndpointConfig};
pub use error::NetError;
pub use host_names::{HostNames, resolve, stood_in_for};
pub use keys::Credential;
pub use random::random;
pub use stream::STREAMS_MAX;
