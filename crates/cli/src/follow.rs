//! `follow`: printing IDs as they commit.

use std::ffi::OsString;

use anyhow::Result;
use chunkcast_client::{Commit, Cursor, Run};
use chunkcast_console::block_on;
use serde_json::json;

use crate::connection::{Connection, Patience};
use crate::groups::Work;
use crate::listing::check_prefix;
use crate::output;

#[derive(clap::Args)]
pub struct Follow {
    /// Such as run42/ [default: every chunk]
    #[arg(default_value = "", hide_default_value = true)]
    prefix: String,
    /// Go on after the chunk that --json showed with this cursor [default: from the beginning]
    #[arg(long, conflicts_with = "new")]
    cursor: Option<u64>,
    /// Show only what commits from now on
    #[arg(long)]
    new: bool,
    /// Stop after this many chunks
    #[arg(long)]
    count: Option<usize>,
    /// Share the run PREFIX with the other workers of this group. A series is dealt frame by frame.
    /// It ends once the run is sealed or the series has ended, and all is done
    #[arg(long, value_name = "NAME", conflicts_with = "cursor", requires = "prefix")]
    group: Option<String>,
    /// Run this for each, with the ID or number as its last argument and a frame's bytes as its input.
    /// What it fails on goes to another worker [default: print each, which counts as done]
    #[arg(last = true, requires = "group")]
    command: Vec<OsString>,
    #[command(flatten)]
    patience: Patience,
}

impl Follow {
    /// Rides out elections and cuts. Only a cluster that never answered at all is an error.
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        if let Some(group) = self.group {
            let (run, count) = (Run::new(&self.prefix)?, self.count.unwrap_or(usize::MAX));
            let work = Work { run, group, only_new: self.new, count, command: self.command, json };
            return work.run(&connection.connect(self.patience.timeout)?);
        }
        check_prefix(&self.prefix)?;
        let start = if self.new { Cursor::Newest } else { Cursor::Oldest };
        let from = self.cursor.map_or(start, Cursor::At);
        let mut follower = connection.connect(self.patience.timeout)?.follow(&self.prefix, from);
        let (mut left, mut waiting) = (self.count.unwrap_or(usize::MAX), false);
        let mut warned = false;
        while left > 0 {
            let begun = follower.began_at().is_some();
            let mut commits = match block_on(follower.next_batch_within(std::time::Duration::MAX)) {
                Err(error) if error.is_transient() && begun => {
                    if !std::mem::replace(&mut waiting, true) {
                        output::note(format_args!("Waiting for the cluster ({error})"));
                    }
                    continue;
                }
                result => result?,
            };
            waiting = false;
            commits.retain(|commit| !chunkcast_files::is_internal(&commit.id));
            if follower.may_repeat() && !commits.is_empty() && !std::mem::replace(&mut warned, true)
            {
                output::note("The cursor's exact place is lost, so earlier chunks may come again.");
            }
            let line = |Commit { id, cursor }: &Commit| match json {
                true => format!("{}\n", json!({ "id": id.as_str(), "cursor": cursor })),
                false => format!("{id}\n"),
            };
            output::stream(commits.iter().take(left).map(line).collect::<String>())?;
            left = left.saturating_sub(commits.len());
        }
        Ok(())
    }
}
