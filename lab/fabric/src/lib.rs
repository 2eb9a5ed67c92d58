//! A model of a switched network, and the relay that runs it on real packets.
//!
//! [`Fabric`] does what switches do (copy, queue, drop, two priority classes) and never helps the
//! protocol. It does no I/O and replays from a seed, so the simulator and the relay share it.

mod config;
mod counters;
mod fault;
mod model;
mod relay;

pub use config::{ConfigError, FabricConfig};
pub use counters::{Counters, TICK, Tally, WriterTally};
pub use fault::{Fault, FaultId, NOMINAL_LINK_MBIT};
pub use model::{Arrival, Class, Delivery, Fabric, PipeId, Run};
pub use relay::{Controller, Relay, RelayFile};
