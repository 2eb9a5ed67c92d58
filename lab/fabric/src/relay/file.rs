use std::path::Path;
use std::{fs, io};

use chunkcast_wire::Addr;
use serde::{Deserialize, Serialize};

use crate::FabricConfig;
use crate::config::{ConfigError, require};

/// A relay's configuration, `relay.toml`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RelayFile {
    /// For nodes' datagrams and streams. Port 0 picks one that is free.
    pub listen: Addr,
    /// For a [`Controller`](super::Controller), over TCP. Whoever reaches it can cut the network.
    pub control: Option<Addr>,
    /// Where to answer `/metrics` and `/live`, in plain HTTP.
    pub metrics: Option<Addr>,
    /// How many relays share the work, this one included.
    pub relays: usize,
    /// How many threads receive, how many send, and how many proxy. 0 suits the machine.
    pub threads: usize,
    pub seed: u64,
    pub fabric: FabricConfig,
}

impl Default for RelayFile {
    fn default() -> RelayFile {
        RelayFile {
            listen: Addr::new([127, 0, 0, 1].into(), 7400),
            control: None,
            metrics: None,
            relays: 1,
            threads: 0,
            seed: 1,
            fabric: FabricConfig::default(),
        }
    }
}

impl RelayFile {
    pub fn load(path: &Path) -> io::Result<RelayFile> {
        let parse = || {
            let file: RelayFile =
                toml::from_str(&fs::read_to_string(path)?).map_err(io::Error::other)?;
            file.validate().map_err(io::Error::other)?;
            Ok(file)
        };
        parse().map_err(|error| super::context(error, path.display()))
    }

    pub fn save(&self, path: &Path) -> io::Result<()> {
        let text = toml::to_string(self).map_err(io::Error::other)?;
        fs::write(path, text).map_err(|error| super::context(error, path.display()))
    }

    pub fn validate(&self) -> Result<(), ConfigError> {
        require(self.relays >= 1, "relays", "to at least 1")?;
        require(self.threads <= 64, "threads", "to at most 64")?;
        self.fabric.validate()
    }
}
