//! `relay`.

use anyhow::Result;
use chunkcast_console::bad_input;
use chunkcast_console::node::Config;
use chunkcast_fabric::RelayFile;

#[derive(clap::Args)]
#[command(after_help = "\
The least file has:
  listen = \"10.0.0.9:7400\"
and a [fabric] table like a workload's sets link rates, loss and delay.")]
pub struct Relay {
    #[command(flatten)]
    config: Config,
}

impl Relay {
    pub fn run(self) -> Result<()> {
        let file = RelayFile::load(self.config.path()).map_err(bad_input)?;
        Ok(chunkcast_fabric::Relay::run(&file)?)
    }
}
