//! What a machine has to work with, from which its defaults and its limits follow.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Equipment {
    /// These two are what the process may use, which a container can hold below the machine's.
    pub cores: u32,
    pub memory_bytes: u64,
    /// How fast one core computes digests. Processors differ threefold in this.
    pub hashed_bytes_per_s: u64,
    pub link_bits: Option<u64>,
}
