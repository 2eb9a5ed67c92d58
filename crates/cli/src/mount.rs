//! `mount`: the cluster as a read-only file system.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use chunkcast_client::Run;
use chunkcast_console::node::stop_on_signal;
use chunkcast_mount::{Exporter, Options};

use crate::connection::{Connection, Patience, listen, seconds};
use crate::exit::bad_input;
use crate::output;

const EXPORTER: &str = "chunkcast-nxmx";

#[derive(clap::Args)]
pub struct Mount {
    /// An empty folder
    folder: PathBuf,
    /// Show only what lies in this run
    #[arg(long)]
    prefix: Option<Run>,
    /// Let every user of this machine read all that the key may
    #[arg(long)]
    allow_other: bool,
    /// Show no RUN.h5 and no RUN.nxs, as for a mirror, which would copy each series twice
    #[arg(long)]
    stored_only: bool,
    /// How long a read waits for a frame that has not come yet
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = seconds)]
    wait: Duration,
    /// The threshold to show, such as threshold_1, where a detector sent several
    #[arg(long)]
    channel: Option<String>,
    /// The program that writes masters, with its options, such as "chunkcast-nxmx --distance 0.2"
    /// [default: chunkcast-nxmx, if it is on the PATH]
    #[arg(long, value_name = "COMMAND")]
    nxmx: Option<String>,
    /// Memory for bytes that were fetched, or are fetched ahead
    #[arg(long, value_name = "MIB", default_value = "512", value_parser = clap::value_parser!(u32).range(16..))]
    cache_mib: u32,
    /// Serve /metrics and /live here, to all who can reach it
    #[arg(long, value_name = "ADDRESS")]
    metrics: Option<SocketAddr>,
    #[command(flatten)]
    patience: Patience,
}

impl Mount {
    pub fn run(self, connection: &Connection) -> Result<()> {
        check_is_empty(&self.folder)?;
        let metrics = self.metrics.map(listen).transpose()?;
        let client = connection.connect(self.patience.timeout)?;
        let options = Options {
            exporter: self.exporter(connection)?,
            prefix: self.prefix,
            allows_others: self.allow_other,
            shows_series: !self.stored_only,
            channel: self.channel,
            wait: self.wait,
            cache_bytes: u64::from(self.cache_mib) << 20,
        };
        let stop = stop_on_signal()?;
        let mut mount = chunkcast_mount::Mount::new(client, &self.folder, &options)
            .with_context(|| format!("cannot mount {}", self.folder.display()))?;
        output::line(format_args!("{}", self.folder.display()))?;
        if let Some(listener) = metrics {
            output::line(format_args!("http://{}/metrics", listener.local_addr()?))?;
            mount.serve_metrics(listener)?;
        }
        // The command ends at a signal even if files are open, and when somebody else unmounts it.
        let (unmounter, (end, ended)) = (mount.unmounter(), mpsc::channel());
        let end_too = end.clone();
        thread::spawn(move || end.send(mount.run()));
        thread::spawn(move || stop.recv().map(|()| end_too.send(unmounter.unmount())));
        Ok(ended.recv()??)
    }

    fn exporter(&self, connection: &Connection) -> Result<Option<Exporter>> {
        let mut words = self.nxmx.as_deref().unwrap_or(EXPORTER).split_whitespace();
        let Some(program) = words.next().and_then(find_program) else {
            if self.nxmx.is_some() {
                return Err(bad_input("--nxmx names no program; give its path"));
            } else if !self.stored_only {
                output::note(format_args!(
                    "{EXPORTER} is not on the PATH, so there is no RUN.nxs."
                ));
            }
            return Ok(None);
        };
        let channel = self.channel.iter().map(|it| format!("--channel={it}"));
        let arguments = words.map(String::from).chain(channel).collect();
        Ok(Some(Exporter { program, arguments, environment: connection.environment()? }))
    }
}

fn find_program(name: &str) -> Option<PathBuf> {
    let path = std::env::var_os("PATH").unwrap_or_default();
    let on_path = std::env::split_paths(&path).map(|folder| folder.join(name));
    let candidates = if name.contains('/') { vec![name.into()] } else { Vec::from_iter(on_path) };
    candidates.into_iter().find(|it| it.is_file())
}

/// A mount hides what its folder has.
fn check_is_empty(folder: &Path) -> Result<()> {
    let name = folder.display();
    match std::fs::read_dir(folder).map(|mut entries| entries.next()) {
        Ok(None) => Ok(()),
        Ok(Some(_)) => Err(bad_input(format_args!("{name} is not empty; choose an empty folder"))),
        Err(error) if error.kind() == std::io::ErrorKind::NotConnected => Err(bad_input(
            format_args!("{name} has a mount whose process is gone; run `fusermount3 -uz {name}`"),
        )),
        Err(error) => Err(bad_input(format_args!("{name}: {error}; choose an empty folder"))),
    }
}
