//! The commands that move a run through its life.

pub mod offline;
mod sealing;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use chunkcast_client::{ArchiveAt, Archived, Error, Options, Run, RunStage, RunState};
use chunkcast_console::block_on;
use chunkcast_console::node::stop_on_signal;
use chunkcast_tier::{Metrics, Place, Policy, Progress, Risks, Threads, Unreadable};
use chunkcast_wire::Wait;
use indicatif::{DecimalBytes, HumanCount, ProgressBar, ProgressStyle};
use serde_json::{Value, json};

use crate::connection::{Connection, Patience, listen, seconds};
use crate::deleting::confirm;
use crate::exit::bad_input;
use crate::output;

const SHOW_PROGRESS_EVERY: Duration = Duration::from_millis(200);

fn on_every_core<T>(work: impl Future<Output = T>) -> Result<T> {
    Ok(Threads::new()?.runtime().block_on(work))
}

/// What may be true of a place that gets a run's only copy.
#[derive(clap::Args)]
struct Accepted {
    /// The only copy may lie on the root file system, or in memory
    #[arg(long)]
    system_disk: bool,
    /// The only copy may lie in a bucket whose lifecycle rule will delete it
    #[arg(long)]
    may_expire: bool,
}

impl Accepted {
    fn risks(&self) -> Risks {
        Risks { system_disk: self.system_disk, may_expire: self.may_expire }
    }
}

fn size_in_words(chunks: u64, bytes: u64) -> String {
    format!("{} and {}", output::count(HumanCount(chunks), "chunk"), DecimalBytes(bytes))
}

fn to_json(Archived { run, place, other_places, manifest, chunks, bytes, .. }: &Archived) -> Value {
    let (run, manifest) = (run.to_string(), manifest.to_string());
    let others = Vec::from_iter(other_places.iter().map(|it| &it.place));
    json!({
        "run": run, "place": place, "other_places": others, "manifest": manifest, "chunks": chunks, "bytes": bytes
    })
}

#[derive(clap::Args)]
#[command(after_help = "\
It cannot be undone. A put of a new ID then exits 10, and one that repeats a stored chunk is still
acknowledged. If the run has no chunk, it exits 3 and the run stays open. On a terminal it asks first, if
the run has other runs within it or a client is using it.")]
pub struct Seal {
    /// Such as run42, which is every ID that starts with run42/
    run: Run,
    /// Do not ask for confirmation
    #[arg(short, long)]
    yes: bool,
    #[command(flatten)]
    patience: Patience,
}

impl Seal {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let (client, run) = (connection.connect(self.patience.timeout)?, self.run);
        if !self.yes {
            sealing::ask_if_wide(&client, &run)?;
        }
        block_on(client.seal(run.clone())).context(run.clone())?;
        let size = match block_on(client.count_run(&run)) {
            Err(Error::Waiting(Wait::Archive)) => None,
            counted => counted
                .map(|it| Some((it.chunks + it.evicted_chunks, it.bytes + it.evicted_bytes)))?,
        };
        if json {
            let (chunks, bytes) = size.unzip();
            return output::json(
                &json!({ "sealed": run.to_string(), "chunks": chunks, "bytes": bytes }),
            );
        }
        let size = size.map(|(chunks, bytes)| format!(", with {}", size_in_words(chunks, bytes)));
        output::line(format_args!("{run} is sealed{}", size.unwrap_or_default()))
    }
}

#[derive(clap::Args)]
#[command(after_help = "\
It seals the run once DEST has taken a write, and asks first as `seal` does.

A folder gets DEST/RUN/REST-OF-ID. Chunks below 1 MiB are packed if the run has over 4,096 of them.
If it is stopped, run it again: it keeps what is there. That also mends a damaged archive, until the
run is evicted. A file that was there before, with other bytes, is left alone, and it exits 7.

For S3, set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. A server other than Amazon's is named in
AWS_ENDPOINT_URL, or as in s3://BUCKET/PREFIX?endpoint=https://HOST:PORT.")]
pub struct Archive {
    /// Such as run42, which is every ID that starts with run42/
    run: Run,
    /// A folder, or s3://BUCKET/PREFIX. Readers need it at this same place once the run is evicted
    dest: String,
    /// Go on although the run's earlier archive cannot be read, and may have chunks that `recover` lost
    #[arg(long)]
    give_up_old: bool,
    /// Do not ask for confirmation
    #[arg(short, long)]
    yes: bool,
    #[command(flatten)]
    accepted: Accepted,
    /// How long to keep trying for each chunk, and to wait for an archive that does not answer
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    timeout: Duration,
}

impl Archive {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let (place, run) = (Place::from_user(&self.dest)?, &self.run);
        let (client, progress) = (connection.connect(self.timeout)?, Arc::<Progress>::default());
        if !self.yes {
            sealing::ask_if_wide(&client, run)?;
        }
        let style =
            ProgressStyle::with_template("{decimal_bytes} verified, {decimal_bytes_per_sec}");
        let bar = ProgressBar::no_length().with_style(style?);
        let unreadable = if self.give_up_old { Unreadable::GiveUp } else { Unreadable::Refuse };
        let archived = on_every_core(async {
            let mut work = std::pin::pin!(chunkcast_tier::archive(
                &client,
                run,
                (&place, self.accepted.risks()),
                unreadable,
                progress.clone()
            ));
            loop {
                match tokio::time::timeout(SHOW_PROGRESS_EVERY, &mut work).await {
                    Ok(outcome) => break outcome,
                    Err(_) => bar
                        .set_position(progress.copied.load(Relaxed) + progress.found.load(Relaxed)),
                }
            }
        })?;
        bar.finish_and_clear();
        let archived = archived.with_context(|| format!("{run} was not archived"))?;
        on_every_core(chunkcast_tier::withdraw_findings(&client, &archived))?;
        if json {
            let mut report = to_json(&archived);
            report["copied_bytes"] = progress.copied.load(Relaxed).into();
            return output::json(&report);
        }
        let size = size_in_words(archived.chunks, archived.bytes);
        output::line(format_args!("{run} is archived at {place} and verified, with {size}"))
    }
}

#[derive(clap::Args)]
#[command(after_help = "\
It first reads the whole archive. It exits 4 if that is damaged or out of reach, and 2 if the run has
none or its place would lose it. Afterwards the archive has the only copy.")]
pub struct Evict {
    /// Such as run42, which is every ID that starts with run42/
    run: Run,
    /// Do not ask for confirmation
    #[arg(short, long)]
    yes: bool,
    #[command(flatten)]
    accepted: Accepted,
    #[command(flatten)]
    patience: Patience,
}

impl Evict {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let (client, run) = (connection.connect(self.patience.timeout)?, &self.run);
        let failure = || format!("cannot evict {run}");
        let archived = block_on(chunkcast_tier::own_archive(&client, run)).with_context(failure)?;
        if !self.yes {
            let words = format!("This leaves the only copy of {run} at {}.", archived.place);
            confirm(&run.to_string(), || Ok(words))?;
        }
        let archived =
            on_every_core(chunkcast_tier::evict(&client, archived, self.accepted.risks()))?
                .with_context(failure)?;
        if json {
            return output::json(&to_json(&archived));
        }
        output::line(format_args!("{run} is evicted, and reads from {}", archived.place))
    }
}

#[derive(clap::Args)]
#[command(after_help = "\
A policy:
  evict_above = 0.8         # of the cluster's space; the oldest archived runs then go
  evict_down_to = 0.7

  [[rule]]
  runs = \"mx1/*/*\"          # each scan of each proposal; * is any one name
  archive = \"/tape/raw\"     # a folder that exists, s3://BUCKET/PREFIX, or a list of such
  archive_after_s = 3600    # with no commit, and no client using it. This seals the run
  evict_after_s = 345600    # optional
  scrub_every_s = 2592000   # how often evicted runs' archives are read again

It may be killed at any moment, and several may run at once.")]
pub struct Tier {
    policy: PathBuf,
    /// Serve Prometheus metrics at this address, such as 127.0.0.1:7394
    #[arg(long, value_name = "ADDRESS")]
    metrics: Option<SocketAddr>,
    #[command(flatten)]
    patience: Patience,
}

impl Tier {
    pub fn run(self, connection: &Connection) -> Result<()> {
        let policy = Policy::load(&self.policy).map_err(bad_input)?;
        let (metrics, stop) = (Arc::<Metrics>::default(), stop_on_signal()?);
        if let Some(listener) = self.metrics.map(listen).transpose()? {
            let metrics = metrics.clone();
            std::thread::spawn(move || {
                chunkcast_watch::serve(listener, |path| metrics.respond(path))
            });
        }
        let client = connection.connect(self.patience.timeout)?;
        on_every_core(async {
            tokio::select! {
                error = chunkcast_tier::Tier::new(client, policy, metrics).run() => Err(error.into()),
                _ = tokio::task::spawn_blocking(move || stop.recv()) => Ok(()),
            }
        })?
    }
}

/// Reads the recorded archive of every evicted run and every copy that `status` calls damaged, and has
/// `status` show what it finds.
pub fn scrub(connection: &Connection, timeout: Duration, may_expire: bool) -> Result<()> {
    let client = connection.connect(Options::default().timeout)?;
    let (patient, risks) = (client.with_timeout(timeout), Risks { may_expire, ..Risks::default() });
    let damaged = on_every_core(async {
        let status = client.status().await?;
        let (mut archives, mut after) =
            (BTreeSet::from_iter(status.damaged_archives.clone()), None);
        while let Some(next) = client.evicted_run("", after).await? {
            let recorded = client.run_state(next.run.clone()).await?.archive;
            archives.extend(recorded.map(|it| ArchiveAt { run: it.run, place: it.place }));
            after = Some(next.run);
        }
        let mut damaged = 0_u64;
        for archive in archives {
            let outcome = chunkcast_tier::scrub(
                &patient,
                &archive,
                std::slice::from_ref(&archive.place),
                risks,
            )
            .await;
            match &outcome {
                Err(chunkcast_tier::Error::Cluster(error)) => return Err(error.clone()),
                Err(why) => {
                    output::note(format_args!("The archive of {} fails: {why}", archive.run))
                }
                Ok(()) if !status.damaged_archives.contains(&archive) => continue,
                Ok(()) => {}
            }
            damaged += u64::from(outcome.is_err());
            client.note_archive(archive, outcome.is_err()).await?;
        }
        Ok(damaged)
    })??;
    if damaged > 0 {
        let archives = output::count(damaged, "archive");
        return Err(Error::Unavailable).context(format!("{archives} failed the scrub"));
    }
    output::line("The archive of every evicted run is verified.")
}

#[derive(clap::Args)]
pub struct Stage {
    run: Run,
    #[command(flatten)]
    patience: Patience,
}

impl Stage {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let (client, run) = (connection.connect(self.patience.timeout)?, self.run);
        let RunState { summary, archive } = block_on(client.run_state(run.clone()))?;
        let stage = summary.stage;
        if (stage, summary.chunks, summary.evicted_chunks) == (RunStage::Open, 0, 0) {
            return Err(Error::NotFound).context(format!("no ID starts with {}", run.prefix()));
        }
        match archive {
            _ if json => output::json(&json!({
                "run": run.to_string(),
                "stage": stage.to_string(),
                "archive": archive.as_ref().map(to_json),
            })),
            Some(it) => output::line(format_args!(
                "{run} is {stage}; the archive of {} is at {}, with the manifest {}{}",
                it.run,
                it.place,
                it.manifest,
                String::from_iter(
                    it.other_places.iter().map(|it| format!(", and at {}", it.place))
                )
            )),
            None => output::line(format_args!("{run} is {stage}")),
        }
    }
}
