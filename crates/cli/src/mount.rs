//! `mount`: the cluster as a read-only file system.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use chunkcast_client::Run;
use chunkcast_console::node::stop_on_signal;
use chunkcast_mount::{Exporter, MountPoint, Options, Stopper};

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
        let name = self.folder.display().to_string();
        let point = MountPoint::new(&self.folder)
            .map_err(|error| bad_input(format_args!("{name}: {error}; choose an empty folder")))?;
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
        let (mount, stopper) = chunkcast_mount::Mount::new(client, point, &options)
            .with_context(|| format!("cannot mount {name}"))?;
        output::line(format_args!("{name}"))?;
        if let Some(listener) = metrics {
            output::line(format_args!("http://{}/metrics", listener.local_addr()?))?;
            mount.serve_metrics(listener)?;
        }
        // The command ends at a signal, and when somebody else unmounts it.
        let (end, ended) = mpsc::channel();
        let end_too = end.clone();
        thread::spawn(move || end.send(mount.run()));
        thread::spawn(move || stop.recv().map(|()| end_too.send(stop_serving(stopper, &name))));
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

fn stop_serving(stopper: Stopper, folder: &str) -> std::io::Result<()> {
    stopper.wait_for_hdf5(|file| {
        output::note(format_args!(
            "The mount ends once {file} is closed. A second signal ends it now, and HDF5 may then \
             read zeros."
        ));
    });
    if !stopper.unmount()? {
        output::note(format_args!(
            "{folder} gives errors until it is mounted again. `fusermount3 -uz {folder}` clears it."
        ));
    }
    Ok(())
}
