//! `retire` and `discard`: the two commands with which an operator deletes chunks.

use std::collections::BTreeSet;
use std::io::{self, IsTerminal};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use chunkcast_admin::status::space::ClusterSpace;
use chunkcast_client::{
    Archived, ChunkId, Client, Error, Options, Run, RunStage, RunState, ServerId,
};
use chunkcast_console::block_on;
use chunkcast_files::{Files, Pin, is_internal};
use chunkcast_wire::{Retirable, Wait};
use serde_json::json;

use crate::connection::{Connection, Patience, run_tasks, seconds};
use crate::exit::bad_input;
use crate::output;

const ASK_ABOUT_ARCHIVE: Duration = Duration::from_secs(2);
/// So many are looked at for their places.
const MAX_INNER_ARCHIVES: usize = 100;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
#[command(after_help = "\
The order is signed with the admin's key, and each server checks that signature before it deletes.
If there is nothing to delete, it exits 3 and the name stays free. In a full cluster, --chunk also
takes the ID of a file whose upload has broken off with its parts pinned, and names those parts.")]
pub struct Retire {
    /// Such as run42, which is every ID that starts with run42/
    run: String,
    /// RUN is the ID of one chunk that belongs to no run, such as frame.raw
    #[arg(long)]
    chunk: bool,
    /// Do not ask for confirmation
    #[arg(short, long)]
    yes: bool,
    #[command(flatten)]
    patience: Patience,
}

impl Retire {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let target = match self.chunk {
            true => Retirable::Chunk(ChunkId::new(&self.run)?),
            false => Retirable::Run(Run::new(&self.run)?),
        };
        let client = connection.connect(self.patience.timeout)?;
        if !self.yes {
            confirm(&target.to_string(), || describe(&client, &target))?;
        }
        let mut parts = parts_that_stay(&client, &target)?;
        unpin(&client, &target)?;
        // A log that cannot tell may still retire, so this must not use up the time.
        let fate = match &target {
            Retirable::Run(run) => {
                let asking = client.with_timeout(self.patience.timeout.min(ASK_ABOUT_ARCHIVE));
                let state = block_on(asking.run_state(run.clone())).ok();
                let state = state.filter(|it| it.summary.stage != RunStage::Retired);
                state.and_then(|it| fate_of_archives(&asking, &it).ok())
            }
            _ => None,
        };
        let outcome = match target.clone() {
            Retirable::Run(run) => block_on(client.retire(run)),
            chunk => block_on(client.retire_chunk(chunk.first_id())),
        };
        match outcome {
            Err(Error::NotFound) => match give_up_upload(&client, &target)? {
                Some(left) => parts = left,
                None => return Err(self.explain_absence(&client, &target)),
            },
            outcome => outcome?,
        }
        if let Some(fate) = fate {
            output::note(fate);
        }
        if json {
            return output::json(&json!({ "retired": target.to_string(), "parts_kept": parts }));
        }
        if !parts.is_empty() {
            output::note(format_args!(
                "{target} is retired, but its parts keep their space. No other file needs these, \
                 so retire each with --chunk:"
            ));
            return parts.iter().try_for_each(output::line);
        }
        output::line(format_args!("{target} is retired; the servers are freeing its space"))
    }

    /// The usual slip is to give a chunk's ID for a run's name.
    fn explain_absence(&self, client: &Client, target: &Retirable) -> anyhow::Error {
        let id = ChunkId::new(&self.run).ok().filter(|_| !self.chunk);
        match id.filter(|id| block_on(client.locate(id.clone())).is_ok()).map(Retirable::Chunk) {
            Some(chunk) if chunk.is_valid() => bad_input(format_args!(
                "nothing was retired: {chunk} is a chunk, not a run; to delete it, pass --chunk"
            )),
            Some(chunk) => bad_input(format_args!(
                "nothing was retired: {chunk} is a chunk, and can be deleted only with its run"
            )),
            None => anyhow::Error::new(Error::NotFound)
                .context(format!("nothing was retired, and the name {target} is still free")),
        }
    }
}

/// A run takes the parts of its files with it. A file with no run is only the chunk that lists them.
/// Gives the parts that nothing else needs, and refuses a target that is a part of some file.
fn parts_that_stay(client: &Client, target: &Retirable) -> Result<BTreeSet<ChunkId>> {
    let files = Files::new(client.clone());
    let (Retirable::Chunk(id), true) = (target, target.is_valid()) else {
        return Ok(BTreeSet::new());
    };
    let users_of = |parts: &BTreeSet<ChunkId>| {
        let users = run_tasks(files.users_of(parts, id));
        users.context("nothing was retired, since the other files' parts could not be listed")
    };
    if is_internal(id) {
        return match users_of(&BTreeSet::from([id.clone()]))?.first() {
            Some((file, _)) => {
                Err(bad_input(format_args!("nothing was retired: {id} is a part of {file}")))
            }
            None => Ok(BTreeSet::new()),
        };
    }
    let with_parts = async {
        let file = files.locate(id.clone()).await?;
        // A file that has lost its list can name no parts, and must still be able to go.
        if let Some(list) = file.part_list_id() {
            client.locate(list).await?;
        }
        Ok((file.may_share_parts(), files.internal_ids(&file).await?))
    };
    let (may_share, mut parts) = match run_tasks(with_parts) {
        Err(Error::NotFound) => return Ok(BTreeSet::new()),
        // An earlier `retire` may have been killed or timed out before it named them.
        Err(Error::Retired) => return Ok(run_tasks(files.leftovers(id))?.0),
        found => found?,
    };
    if may_share {
        for needed in users_of(&parts)?.into_iter().flat_map(|(_, needed)| needed) {
            parts.remove(&needed);
        }
    }
    Ok(parts)
}

/// Retires the target's pin, or refuses if that is still of use. If a pin comes later, the log refuses.
fn unpin(client: &Client, target: &Retirable) -> Result<()> {
    let Retirable::Chunk(id) = target else { return Ok(()) };
    let pin = run_tasks(Files::new(client.clone()).pin_of(id));
    match pin.context("nothing was retired, since the part's pin could not be checked")? {
        None => Ok(()),
        Some(Pin::Spent(pin)) => Ok(block_on(client.retire_chunk(pin))?),
        Some(Pin::Needed(file)) => {
            Err(bad_input(format_args!("nothing was retired: {id} is a part of {file}")))
        }
        Some(Pin::Awaited(file)) => Err(bad_input(format_args!(
            "nothing was retired: an upload of {file} has pinned {id}, and may yet end. If it has \
             broken off, send the file again, or put other bytes under its ID to free this part. \
             A full cluster takes neither, so there `retire {file} --chunk` gives the file up for ever"
        ))),
    }
}

/// A pin is spent once its file's ID holds other bytes, but a full cluster takes none. There the ID
/// is retired instead, although nothing is stored under it. Gives the parts that are thus set free.
fn give_up_upload(client: &Client, target: &Retirable) -> Result<Option<BTreeSet<ChunkId>>> {
    let Retirable::Chunk(file) = target else { return Ok(None) };
    let status = block_on(client.status())?;
    if !ClusterSpace::of(&status).is_full() && !status.log_is_full {
        return Ok(None);
    }
    let (parts, has_pin) = run_tasks(Files::new(client.clone()).leftovers(file))?;
    if has_pin {
        block_on(client.retire_id(file.clone()))?;
    }
    Ok(has_pin.then_some(parts))
}

fn describe(client: &Client, target: &Retirable) -> Result<String> {
    let Retirable::Run(run) = target else {
        return Ok(format!("This deletes the chunk {target}, and refuses its ID for ever."));
    };
    let state = match block_on(client.run_state(run.clone())) {
        Err(Error::Waiting(Wait::Doubt)) => {
            let prefix = run.prefix();
            return Ok(format!(
                "This deletes all under {prefix}, with any chunks that missing disks bring back, and refuses those IDs for ever."
            ));
        }
        state => state?,
    };
    if state.summary.stage == RunStage::Retired {
        return Ok(format!("{run} is retired already. This signs that again."));
    }
    // The log does not count the chunks of a run within an evicted one.
    let (counted, bound) = match block_on(client.count_run(run)) {
        Err(Error::Waiting(Wait::Archive))
            if state.archive.as_ref().is_some_and(|it| it.run != *run) =>
        {
            (None, "")
        }
        Err(Error::Waiting(Wait::Archive)) => (Some(state.summary.clone()), "at most "),
        counted => (Some(counted?), ""),
    };
    let chunks = counted.map_or("all chunks".into(), |it| {
        let all = output::count(it.chunks + it.evicted_chunks, "chunk");
        match it.evicted_chunks {
            0 => format!("{bound}{all}"),
            evicted => format!("{bound}{all}, {evicted} of them evicted,"),
        }
    });
    let (prefix, fate) = (run.prefix(), fate_of_archives(client, &state)?);
    Ok(format!("This deletes {chunks} under {prefix}, and refuses those IDs for ever. {fate}"))
}

/// Once the run is retired, `stage` no longer says where its archives are.
fn fate_of_archives(client: &Client, state: &RunState) -> Result<String> {
    let run = &state.summary.run;
    let places_of = |it: &Archived| it.at_each_place().map(|it| it.place);
    let mut sentences = Vec::from_iter(state.archive.iter().map(|it| {
        let places = Vec::from_iter(places_of(it)).join(" and ");
        format!("Its archive at {places} stays, for `chunkcast archived` alone.")
    }));
    let (mut count, mut places, mut after) = (0, BTreeSet::new(), run.clone());
    while count <= MAX_INNER_ARCHIVES
        && let Some(inner) = block_on(client.archived_run(run.clone(), after))?
    {
        let archive = block_on(client.run_state(inner.clone()))?.archive;
        places.extend(archive.iter().filter(|it| it.run == inner).flat_map(places_of));
        (count, after) = (count + 1, inner);
    }
    if count > 0 {
        let (runs, at) = match count > MAX_INNER_ARCHIVES {
            true => (format!("over {MAX_INNER_ARCHIVES} runs"), ", some at "),
            false => (output::count(count, "run"), ", at "),
        };
        let at = if places.is_empty() { "" } else { at };
        let places = Vec::from_iter(places).join(" and ");
        sentences.push(format!(
            "The archives of {runs} within it stay{at}{places}, for `chunkcast archived` alone."
        ));
    }
    Ok(if sentences.is_empty() { format!("{run} has no archive.") } else { sentences.join(" ") })
}

/// Reads `name` back from standard input. A person is first told what will happen.
pub fn confirm(name: &str, describe: impl FnOnce() -> Result<String>) -> Result<()> {
    if io::stdin().is_terminal() {
        output::note(format_args!("{}\nType {name} to go on:", describe()?));
    }
    let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
    let answer = answer.trim();
    if answer != name && answer.strip_suffix('/') != Some(name) {
        return Err(bad_input(format_args!("nothing was done; type {name}, or pass --yes")));
    }
    Ok(())
}

#[derive(clap::Args)]
#[command(after_help = "\
A server keeps a committed copy that the log has no record of, or whose retirement has no valid
signature, and `status` counts those. They may be the last copies of acknowledged chunks, so read
docs/operate/runbooks.md first. The server's log names each.")]
pub struct Discard {
    /// Such as server:3
    server: ServerId,
    /// Do not ask for confirmation
    #[arg(short, long)]
    yes: bool,
    /// How long to wait for the server, which reads its whole disk
    #[arg(long, value_name = "SECONDS", default_value = "86400", value_parser = seconds)]
    timeout: Duration,
}

impl Discard {
    pub fn run(self, connection: &Connection) -> Result<()> {
        let (client, server) = (connection.connect(Options::default().timeout)?, self.server);
        if block_on(client.status())?.custody.foreign.contains(&server) {
            return Err(bad_input(format_args!(
                "{server} belongs to another founding, whose chunks this log cannot judge; to give \
                 them all up, stop it, empty its data folders and start it again"
            )));
        }
        if !self.yes {
            let words = format!("This deletes every copy on {server} that the log cannot explain.");
            confirm(&server.to_string(), || Ok(words))?;
        }
        // A server that has just started refuses until it has registered and reported its copies.
        let give_up_at = Instant::now() + self.timeout.min(Options::default().timeout);
        let client = client.with_timeout(self.timeout);
        loop {
            match block_on(client.discard_unexplained(server)) {
                Err(Error::Unavailable) if Instant::now() < give_up_at => sleep(ASK_AGAIN_AFTER),
                result => break result.context(server)?,
            }
        }
        output::line(format_args!("{server} has deleted the copies that the log cannot explain."))
    }
}
