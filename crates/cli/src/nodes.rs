//! `init` and `server`: one node each, from a configuration file.

mod earlier_life;

use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::Result;
use chunkcast_console::node::{Config, stop_on_signal};
use chunkcast_disk::{Disk, RealDisk};
use chunkcast_server::{ServerError, ServerFile};
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::exit::bad_input;
use crate::output;

#[derive(clap::Args)]
#[command(after_help = "\
A server never takes an empty folder for a new cluster, because it might be a lost disk. So never
run this again, not after replacing a disk and not from a start-up script: just start the server.")]
pub struct Init {
    #[command(flatten)]
    config: Config,
}

impl Init {
    pub fn run(self) -> Result<()> {
        let file = ServerFile::load(self.config.path())?;
        match earlier_life::witness(&file) {
            Ok(None) => {}
            Ok(Some(witness)) => {
                return Err(bad_input(format_args!(
                    "{witness} remembers {}, and `init` is only for a new cluster, so just start \
                     the server. If most voters have lost their disks, then run `chunkcast recover`",
                    file.id
                )));
            }
            Err(error) => output::note(format_args!(
                "Could not ask the other servers whether the cluster is new: {error}"
            )),
        }
        chunkcast_server::init(&file)?;
        let user = rustix::process::geteuid().as_raw();
        if let Some(owner) = std::fs::metadata(&file.data)
            .ok()
            .map(|it| it.uid())
            .filter(|&it| it != user && it != 0)
        {
            output::note(format_args!(
                "Warning: the data folder belongs to user {owner}, who cannot write the files that \
                 `init` has made as user {user}. If the server runs as its owner, first run \
                 `chown -R {owner} {}`.",
                file.data.display()
            ));
        }
        let path = self.config.path().display();
        output::note(format_args!("{} is ready; start it with `chunkcast server {path}`", file.id));
        Ok(())
    }
}

#[derive(clap::Args)]
#[command(after_help = "\
`chunkcast configure` writes such files. The least one has:
  cluster = \"cluster.toml\"
  id = 3
  data = \"/srv/chunkcast\"")]
pub struct Server {
    #[command(flatten)]
    config: Config,
    /// Vouch that this voter's disk is no old copy, when too few voters are left to confirm it. If
    /// that is untrue, acknowledged chunks can be lost
    #[arg(long)]
    trust_disk: bool,
    /// Write through the page cache, so that a staged power cut drops all that was not synced
    #[arg(long)]
    no_direct_io: bool,
}

impl Server {
    pub fn run(self) -> Result<()> {
        let stop = stop_on_signal()?;
        let is_to_stop = Arc::new(AtomicBool::new(false));
        for signal in [SIGTERM, SIGINT] {
            signal_hook::flag::register(signal, is_to_stop.clone())?;
        }
        let file = ServerFile::load(self.config.path())?;
        let direct_io = !self.no_direct_io;
        let open = move |path: &Path| {
            Ok(Arc::new(RealDisk::open(path)?.with_direct_io(direct_io)) as Arc<dyn Disk>)
        };
        let file = ServerFile { trust_disk: self.trust_disk, ..file };
        let ended = chunkcast_server::run(&file, open, stop);
        // Only a start can wait for a mount, and there may be no supervisor to make one.
        if let Err(error @ ServerError::NotMounted { is_noted: true, .. }) = &ended
            && let Ok(program) = std::env::current_exe()
            && !is_to_stop.load(Relaxed)
        {
            output::note(error);
            let error = Command::new(program).args(std::env::args_os().skip(1)).exec();
            output::note(format_args!("Cannot start again to wait for it: {error}"));
        }
        Ok(ended?)
    }
}
