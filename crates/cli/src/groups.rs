//! `follow --group` and `groups`: sharing a run among workers.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Seek, Write};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use chunkcast_client::{Bytes, Client, Run};
use chunkcast_console::block_on;
use chunkcast_groups::{Delivery, Error, GroupSummary, Item, Options, Worker};
use rustix::fs::{MemfdFlags, memfd_create};
use serde_json::json;

use crate::connection::{Connection, Patience};
use crate::output;

pub struct Work {
    pub run: Run,
    pub group: String,
    pub only_new: bool,
    pub count: usize,
    pub command: Vec<OsString>,
    pub json: bool,
}

impl Work {
    pub fn run(self, client: &Client) -> Result<()> {
        let options = Options { only_new: self.only_new, ..Options::default() };
        tokio::runtime::Builder::new_current_thread().enable_time().build()?.block_on(async {
            let mut worker = Worker::join(client, &self.run, &self.group, options).await?;
            let worked = self.work(&mut worker).await;
            match worker.acks().close().await {
                Err(Error::Conflict(words)) => output::note(words),
                Err(error) if worked.is_ok() => return Err(error.into()),
                _ => {}
            }
            worked
        })
    }

    async fn work(&self, worker: &mut Worker) -> Result<()> {
        for _ in 0..self.count {
            let Some(delivery) = worker.next(None).await? else { break };
            self.handle(&delivery)?;
            worker.acks().ack([delivery.ticket]);
        }
        Ok(())
    }

    fn handle(&self, Delivery { item, is_redelivery, .. }: &Delivery) -> Result<()> {
        let (name, (key, value), input) = match item {
            Item::Chunk(id) => (id.to_string(), ("id", json!(id.as_str())), &[][..]),
            Item::Frame(it) => {
                (it.number.to_string(), ("number", json!(it.number)), &it.modules[..])
            }
        };
        let Some((program, arguments)) = self.command.split_first() else {
            let line = match self.json {
                true => json!({ key: value, "redelivered": is_redelivery }).to_string(),
                false => name,
            };
            return output::stream(format_args!("{line}\n"));
        };
        let status = Command::new(program)
            .args(arguments)
            .arg(&name)
            .env("CHUNKCAST_REDELIVERED", u8::from(*is_redelivery).to_string())
            .stdin(file_with(input).context("cannot hold the frame for the command")?)
            .status()
            .with_context(|| format!("cannot run {}", program.display()))?;
        ensure!(
            status.success(),
            "{} failed on {name} ({status}), which goes to the next worker",
            program.display()
        );
        Ok(())
    }
}

/// A pipe would give a command that outlives its worker a part of the frame, and then a clean end.
fn file_with(parts: &[Bytes]) -> io::Result<File> {
    let mut file = File::from(memfd_create("frame", MemfdFlags::CLOEXEC)?);
    parts.iter().try_for_each(|part| file.write_all(part))?;
    file.rewind().map(|()| file)
}

#[derive(clap::Args)]
pub struct Groups {
    /// Only the groups of this run and of those within it [default: all]
    run: Option<Run>,
    /// Drop the progress of the run's group of this name, so that its workers start over
    #[arg(long, value_name = "NAME", requires = "run")]
    forget: Option<String>,
    #[command(flatten)]
    patience: Patience,
}

impl Groups {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let client = connection.connect(self.patience.timeout)?;
        if let Some((run, name)) = self.run.as_ref().zip(self.forget) {
            return Ok(block_on(chunkcast_groups::forget(&client, run, &name))?);
        }
        let groups = block_on(chunkcast_groups::list(&client, self.run.as_ref()))?;
        let fields = Vec::from_iter(groups.iter().map(to_json));
        if json {
            return output::json(&fields);
        }
        let keys = ["run", "group", "deals", "workers", "busy_workers", "has_returned"];
        let text = |it: &serde_json::Value| it.as_str().map_or_else(|| it.to_string(), Into::into);
        let rows = fields.iter().map(|group| keys.map(|key| text(&group[key])));
        output::line(output::table(
            ["RUN", "GROUP", "DEALS", "WORKERS", "BUSY", "RETURNED WORK"],
            rows.collect(),
        ))
    }
}

fn to_json(GroupSummary { group, progress, .. }: &GroupSummary) -> serde_json::Value {
    json!({
        "run": group.run.to_string(),
        "group": group.name,
        "deals": if group.of_series { "frames" } else { "chunks" },
        "workers": progress.workers,
        "busy_workers": progress.busy_workers,
        "has_returned": progress.has_returned,
    })
}
