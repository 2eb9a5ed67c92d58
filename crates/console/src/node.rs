//! For the commands that run one node from its configuration file.

use std::path::{Path, PathBuf};
use std::sync::mpsc;

use anyhow::Result;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Config {
    /// The node's configuration file
    file: Option<PathBuf>,
    /// The same, as an option
    #[arg(short, long, value_name = "FILE")]
    config: Option<PathBuf>,
}

impl Config {
    pub fn path(&self) -> &Path {
        self.file.as_ref().or(self.config.as_ref()).expect("the group requires one")
    }
}

/// A channel that speaks at the first SIGTERM or Ctrl-C. A second one ends the process at once.
pub fn stop_on_signal() -> Result<mpsc::Receiver<()>> {
    stop_on_signals(1)
}

/// The same for a program that heeds `count` signals before the next one ends it.
pub fn stop_on_signals(count: usize) -> Result<mpsc::Receiver<()>> {
    let mut signals = Signals::new([SIGTERM, SIGINT])?;
    // A terminal that goes away must not cost what is in memory. Under `nohup` it stops nothing.
    if !chunkcast_sys::is_ignored(SIGHUP) {
        signals.add_signal(SIGHUP)?;
    }
    let (stop, stopped) = mpsc::channel();
    std::thread::spawn(move || {
        // One hangup brings several SIGHUPs and perhaps a SIGTERM, in any order. That is one stop.
        let mut others = 0;
        let counts = |(number, signal)| {
            others += usize::from(signal != SIGHUP);
            (number == 0 || (signal != SIGHUP && others > 1)).then_some(signal)
        };
        let mut signals = signals.forever().enumerate().filter_map(counts);
        for _ in signals.by_ref().take(count) {
            let _ = stop.send(());
        }
        let _ = signals.next().map(signal_hook::low_level::emulate_default_handler);
    });
    Ok(stopped)
}
