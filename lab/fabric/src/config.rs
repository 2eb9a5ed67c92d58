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
    /// That rate is divided among so many links. A hash of its addresses pins each flow to one.
    pub uplinks: u16,
    /// Each of those links queues at most so many datagrams, however small. 0 is no such bound.
    pub uplink_packets: u32,
    /// Shared by one switch's ports.
    pub buffer_kib: u64,
    /// With false, switches queue control packets and voters' streams with the data.
    pub priority: bool,
    /// Data that joins a queue longer than this is marked, as by ECN. 0 marks nothing.
    pub ecn_kib: u64,
    /// With true, bulk streams lengthen a queue until it overflows, as Reno and CUBIC do.
    /// Otherwise they keep it short.
    pub greedy_streams: bool,
    /// One way, from host to host, however many switches lie between.
    pub delay_us: u64,
    /// Up to this much more delay, which by itself reorders nothing.
    pub jitter_us: u64,
    /// This and the next three are shares of datagrams, drawn anew for each receiver.
    pub loss: f64,
    pub duplicate: f64,
    pub reorder: f64,
    pub corrupt: f64,
    /// Further loss that strikes only data, as a cable does that fails large packets.
    pub data_loss: f64,
    /// The largest IP packet that passes.
    pub mtu: u32,
    /// With false, no switch delivers multicast.
    pub multicast: bool,
}

impl Default for FabricConfig {
    fn default() -> FabricConfig {
        FabricConfig {
            writer_link_mbit: 0,
            server_link_mbit: 0,
            uplink_mbit: 0,
            uplinks: 1,
            uplink_packets: 0,
            buffer_kib: 4096,
            priority: true,
            ecn_kib: 0,
            greedy_streams: false,
            delay_us: 0,
            jitter_us: 0,
            loss: 0.0,
            duplicate: 0.0,
            reorder: 0.0,
            corrupt: 0.0,
            data_loss: 0.0,
            mtu: 9000,
            multicast: true,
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
            ("fabric.data_loss", self.data_loss),
        ] {
            require((0.0..=1.0).contains(&share), key, "from 0 to 1")?;
        }
        for (key, span) in
            [("fabric.delay_us", self.delay_us), ("fabric.jitter_us", self.jitter_us)]
        {
            require(span <= 10_000_000, key, "to at most 10000000")?;
        }
        require((1..=64).contains(&self.uplinks), "fabric.uplinks", "from 1 to 64")?;
        require((576..=65_535).contains(&self.mtu), "fabric.mtu", "from 576 to 65535")?;
        let packets = self.buffer_kib.saturating_mul(1024) / u64::from(self.mtu);
        require(packets >= 2, "fabric.buffer_kib", "to hold at least two packets of the MTU")
    }
}
