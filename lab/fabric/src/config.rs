use serde::{Deserialize, Serialize};

/// The `[fabric]` table of a workload. A rate of 0 is unlimited.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FabricConfig {
    /// Each way, per writer or reader.
    pub writer_link_mbit: u64,
    pub server_link_mbit: u64,
    /// Each way, between a rack's switch and the spine.
    pub uplink_mbit: u64,
    /// Shared by one switch's ports.
    pub buffer_kib: u64,
    /// One way, from host to host, however many switches lie between.
    pub delay_us: u64,
    /// Up to this much more delay, which by itself reorders nothing.
    pub jitter_us: u64,
    /// This and the next three are shares of datagrams, drawn anew for each receiver.
    pub loss: f64,
    pub duplicate: f64,
    pub reorder: f64,
    pub corrupt: f64,
    /// The largest IP packet that passes.
    pub mtu: u32,
}

impl Default for FabricConfig {
    fn default() -> FabricConfig {
        FabricConfig {
            writer_link_mbit: 0,
            server_link_mbit: 0,
            uplink_mbit: 0,
            buffer_kib: 4096,
            delay_us: 0,
            jitter_us: 0,
            loss: 0.0,
            duplicate: 0.0,
            reorder: 0.0,
            corrupt: 0.0,
            mtu: 9000,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{key} is out of range; set it {range}")]
pub struct ConfigError {
    key: &'static str,
    range: &'static str,
}

pub(crate) fn require(ok: bool, key: &'static str, range: &'static str) -> Result<(), ConfigError> {
    if ok { Ok(()) } else { Err(ConfigError { key, range }) }
}

impl FabricConfig {
    pub fn validate(&self) -> Result<(), ConfigError> {
        for (key, share) in [
            ("fabric.loss", self.loss),
            ("fabric.duplicate", self.duplicate),
            ("fabric.reorder", self.reorder),
            ("fabric.corrupt", self.corrupt),
        ] {
            require((0.0..=1.0).contains(&share), key, "from 0 to 1")?;
        }
        for (key, span) in
            [("fabric.delay_us", self.delay_us), ("fabric.jitter_us", self.jitter_us)]
        {
            require(span <= 10_000_000, key, "to at most 10000000")?;
        }
        require((576..=65_535).contains(&self.mtu), "fabric.mtu", "from 576 to 65535")?;
        let packets = self.buffer_kib.saturating_mul(1024) / u64::from(self.mtu);
        require(packets >= 2, "fabric.buffer_kib", "to hold at least two packets of the MTU")
    }
}
