use chunkcast_wire::relay::Place;
use serde::{Deserialize, Serialize};

use crate::config::{ConfigError, require};

/// The normal speed that [`Fault::SlowLink`] takes a share of when a link has no limit.
pub const NOMINAL_LINK_MBIT: u64 = 10_000;

/// Chosen by whoever applies the fault, so that it means the same on every relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FaultId(pub u64);

/// Any number may be in force at once. The targets need not be plugged in yet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fault {
    /// The targets' links run at this share of their speed, both ways. Of several, the least holds.
    SlowLink { targets: Vec<Place>, factor: f64 },
    /// Nothing reaches the targets.
    BurstLoss { targets: Vec<Place> },
    /// The targets keep each other and lose the rest. If `one_way`, they still hear the rest.
    Partition { targets: Vec<Place>, one_way: bool },
    /// Only this share of the targets' packets passes. If `one_way`, they lose only what they send.
    LossyLink { targets: Vec<Place>, factor: f64, one_way: bool },
}

impl Fault {
    pub fn targets(&self) -> &[Place] {
        match self {
            Fault::SlowLink { targets, .. }
            | Fault::LossyLink { targets, .. }
            | Fault::BurstLoss { targets }
            | Fault::Partition { targets, .. } => targets,
        }
    }

    pub fn validate(&self) -> Result<(), ConfigError> {
        match self {
            Fault::SlowLink { factor, .. } | Fault::LossyLink { factor, .. } => {
                require((1e-6..=1.0).contains(factor), "fault.factor", "from 0.000001 to 1")
            }
            _ => Ok(()),
        }
    }

    /// Whether this stops a packet, given which of its ends are targets.
    pub(crate) fn blocks(&self, from_target: bool, to_target: bool) -> bool {
        match self {
            Fault::SlowLink { .. } | Fault::LossyLink { .. } => false,
            Fault::BurstLoss { .. } => to_target,
            Fault::Partition { one_way, .. } => {
                from_target != to_target && (from_target || !one_way)
            }
        }
    }
}
