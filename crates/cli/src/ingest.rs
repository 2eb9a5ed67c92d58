//! `ingest dectris`: stores a detector's stream.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::mem::replace;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use chunkcast_client::{Client, Error, Options, Run, RunStage};
use chunkcast_console::node::stop_on_signals;
use chunkcast_console::{TransportKind, block_on};
use chunkcast_ingest::{
    CLIENT_MEMORY_BYTES, Config, JoinError, MetricsPort, Progress, Receiver, Sender, Stream,
    Verdict, number_of,
};
use chunkcast_net::{ClusterFile, Credential};
use indicatif::DecimalBytes;

use crate::connection::{Connection, Patience};
use crate::exit::bad_input;
use crate::{log, output, quota};

const CHECK_EVERY: Duration = Duration::from_millis(100);
const LOOK_AT_QUOTAS_EVERY: Duration = Duration::from_secs(5);
const SHOW_PROGRESS_EVERY: Duration = Duration::from_secs(2);
/// The detector may be sending already, so the check at the start must not take long.
const FIRST_CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a stop waits for the stream to pause. The systemd unit allows a minute more.
const READ_ON_FOR: Duration = Duration::from_secs(240);
/// The same for a receiver whose run takes no more, since all that it reads stays in the spool.
const READ_ON_IN_VAIN_FOR: Duration = Duration::from_secs(5);

#[derive(clap::Subcommand)]
pub enum Ingest {
    /// Store a DECTRIS detector's stream, and say of each series whether it is complete
    Dectris(Dectris),
    /// Copy the parts of one Stream V1 series into a new series, and give its verdict
    Join(Join),
    /// What a receiver leaves behind if it stops in the middle of a Stream V1 series
    #[command(hide = true)]
    Witness { address: String, handover: String },
}

#[derive(clap::Args)]
#[command(after_help = "\
A receiver stores a Stream V1 series in parts if it cannot know that the detector did not restart in
its course. By joining them you vouch that it did not. The parts stay as they are. It exits with 7 if
they cannot be one series, and with 3 if the new series is incomplete.")]
pub struct Join {
    #[arg(value_name = "PART", required = true, num_args = 2..)]
    parts: Vec<Run>,
    /// The run that gets the whole series
    #[arg(long, value_name = "SERIES")]
    into: Run,
    #[command(flatten)]
    patience: Patience,
}

impl Join {
    fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let file = connection.file()?;
        let options =
            Options { timeout: self.patience.timeout, ..connection.options(&file, None)? };
        let client = connection.connect_with(&file, options)?;
        let verdict = match block_on(chunkcast_ingest::join(client, &self.parts, &self.into)) {
            Err(JoinError::Cluster(error)) => return Err(error.into()),
            Err(JoinError::NotOneSeries(why)) => return Err(Error::Conflict).context(why),
            Err(JoinError::NoPart(why)) => return Err(bad_input(why)),
            Ok(verdict) => verdict,
        };
        if json { output::json(&verdict) } else { output::line(&verdict) }?;
        match verdict.complete {
            true => Ok(()),
            false => Err(Error::NotFound).context(format!("incomplete: {}", verdict.series)),
        }
    }
}

#[derive(clap::Args)]
#[command(after_help = "\
It runs until SIGTERM or Ctrl-C, and then until the stream pauses or a second signal comes. It exits
with 4 if messages remain in the spool, which the next receiver sends, and with 3 if a series is
incomplete. Several receivers can share one detector.")]
pub struct Dectris {
    /// Such as tcp://eiger:31001 for Stream V2, or tcp://eiger:9999 for Stream V1
    address: String,
    /// Each series is stored as the run PREFIX/SERIES
    #[arg(long, value_name = "PREFIX")]
    run: Run,
    /// Other receivers read the same Stream V1 detector. They then agree on each series' name
    /// through the cluster. Stream V2 does not need this
    #[arg(long)]
    shared: bool,
    /// With --shared, a name that all receivers of this detector have, and no other. It is needed if
    /// they reach it at different addresses, or if two detectors have one [default: its address]
    #[arg(long, value_name = "NAME", requires = "shared")]
    detector: Option<String>,
    /// The sender has no ZeroMQ heartbeats, so a receiver that is behind sends it nothing. Use it for
    /// a program that replays a series and ends
    #[arg(long)]
    no_heartbeats: bool,
    /// Where messages wait while the cluster cannot take them [default:
    /// ~/.local/state/chunkcast/spool]
    #[arg(long, value_name = "DIR")]
    spool: Option<PathBuf>,
    /// The most that this receiver keeps there. When that is full, the detector must wait
    #[arg(long, value_name = "GB", default_value_t = 16.0)]
    spool_gb: f64,
    /// Stop after the verdicts on so many series, once the spool is empty
    #[arg(long, value_name = "COUNT")]
    series: Option<usize>,
    /// Serve /metrics and /live here, to all who can reach it
    #[arg(long, value_name = "ADDRESS")]
    metrics: Option<SocketAddr>,
    /// [default: multicast, or forward where the network has none]
    #[arg(long)]
    transport: Option<TransportKind>,
    #[command(flatten)]
    patience: Patience,
}

impl Ingest {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let arguments = match self {
            Ingest::Dectris(arguments) => arguments,
            Ingest::Join(join) => return join.run(connection, json),
            Ingest::Witness { address, handover } => {
                return Ok(chunkcast_ingest::serve_as_witness(&address, &handover)?);
            }
        };
        let stop = stop_on_signals(2)?;
        let (mut receiver, client) = arguments.start(connection)?;
        let (mut look_at_quotas, mut warned) = (Instant::now(), 0);
        let mut report = Report::new(json, arguments.series.is_some());
        let (mut refused, mut is_retired) = (0, false);
        let (mut late, mut is_sealed) = (0, false);
        let signals = Cell::new(0);
        let signals_after = |wait| {
            signals.set(signals.get() + usize::from(stop.recv_timeout(wait).is_ok()));
            signals.get()
        };
        while signals_after(CHECK_EVERY) == 0 && !receiver.has_stopped() {
            let progress = receiver.progress();
            report.show_progress(progress);
            if Instant::now() >= look_at_quotas {
                look_at_quotas = Instant::now() + LOOK_AT_QUOTAS_EVERY;
                if let Some(quotas) = quota::ask_briefly(&client, arguments.run.prefix())
                    && replace(&mut warned, quota::warnings(&quotas).count()) < warned
                {
                    quota::warnings(&quotas).for_each(output::note);
                }
            }
            // A receiver that can never write must not take frames.
            is_retired = replace(&mut refused, progress.retired) < refused && receiver.is_retired();
            is_sealed = replace(&mut late, progress.sealed) < late && receiver.is_sealed();
            if is_retired || is_sealed {
                break;
            }
            // While the cluster is away there is no verdict to give, and the log says why.
            let _ = receiver.verdicts(|verdict| report.add(verdict));
            report.numbers.iter_mut().for_each(|it| {
                it.extend(receiver.judged_by_others().iter().filter_map(|it| number_of(it)))
            });
            // A series from the spool or from a peer may be another detector's, so it cuts no series short.
            let has_enough =
                |it| report.count() >= it && (report.received >= it || !receiver.awaits_an_end());
            if arguments.series.is_some_and(has_enough) && !receiver.is_resending() {
                receiver.want_no_more_series();
                break;
            }
        }
        let patience = if is_retired || is_sealed { READ_ON_IN_VAIN_FOR } else { READ_ON_FOR };
        receiver.stop(patience, || signals_after(Duration::ZERO) > 1, |it| report.add(it));
        let (checked, closed, progress) = loop {
            let was_in_spool = receiver.progress().in_spool;
            let checked = receiver.verdicts(|verdict| report.add(verdict));
            let closed = receiver.close_spool();
            let progress = receiver.progress();
            // If the spool has emptied meanwhile, those verdicts may be out of date.
            if was_in_spool == 0 || progress.in_spool > 0 || closed.is_err() {
                break (checked, closed, progress);
            }
        };
        output::note(describe(progress));
        if is_retired {
            return Err(Error::Retired).context(format!("{} takes no more series", arguments.run));
        }
        if is_sealed {
            let (run, kept) = (&arguments.run, progress.in_spool);
            return Err(Error::Sealed)
                .context(format!("{run} takes no more series; {kept} messages stay in the spool"));
        }
        if let Err(why) = closed {
            return Err(Error::Unavailable).context(format!("messages may be in the spool: {why}"));
        }
        if progress.in_spool > 0 {
            let advice = match receiver.is_resending() {
                true => "start a receiver again to send them",
                false => "they are damaged, were refused or cannot be read, and the log says which",
            };
            return Err(Error::Unavailable).context(format!(
                "{} messages are only in the spool; {advice}",
                progress.in_spool
            ));
        }
        checked.context("the last series could not be checked, which the next receiver will do")?;
        if !report.incomplete.is_empty() {
            let names = output::list(&report.incomplete);
            return Err(Error::NotFound).context(format!("incomplete: {names}"));
        }
        if progress.malformed > 0 && progress.malformed == progress.received {
            let (address, run) = (&arguments.address, &arguments.run);
            return Err(bad_input(format!(
                "nothing from {address} was Stream V1 or V2; it is all kept in {run}/malformed"
            )));
        }
        Ok(())
    }
}

impl Dectris {
    fn start(&self, connection: &Connection) -> Result<(Receiver, Client)> {
        if !(0.0..1e9).contains(&self.spool_gb) {
            return Err(bad_input("set --spool-gb to 0 or more"));
        }
        let file = connection.file()?;
        // Both come before connecting, which may move this thread into a local cluster's network.
        let listen = |it| {
            MetricsPort::open(it).map_err(|error| {
                bad_input(format_args!("cannot listen on {it}: {error}; choose another address"))
            })
        };
        let metrics = self.metrics.map(listen).transpose()?;
        // An upgrade may have replaced the program's file by the time of the stop.
        let mut witness = Command::new("/proc/self/exe");
        witness.arg0("chunkcast").args(["ingest", "witness", "--"]);
        let sender = Sender { name: self.detector.clone(), has_no_heartbeats: self.no_heartbeats };
        let mut stream = Stream::new(&self.address, sender, witness).map_err(bad_input)?;
        // A thread that waits for a hung disk outlasts SIGKILL. If it kept the connection open,
        // the detector would go on giving this receiver its share. So all such threads start later.
        stream.shares_descriptors = chunkcast_sys::copy_descriptor_table().is_err();
        log::write_in_background()?;
        let options = Options {
            timeout: self.patience.timeout,
            memory_bytes: CLIENT_MEMORY_BYTES,
            ..connection.options(&file, self.transport)?
        };
        let client = connection.connect_with(&file, options)?;
        self.check_may_write(connection, &file, &client)?;

        let spool = self.spool_folder(&file)?;
        let address = &self.address;
        output::note(format_args!("Waiting for {address}. The spool is {}", spool.display()));
        match metrics.as_ref().map(|it| &it.first_try).zip(self.metrics) {
            Some((Ok(at), _)) => output::note(format_args!("Metrics are at http://{at}/metrics")),
            Some((Err(error), at)) => {
                output::note(format_args!("Metrics wait until they can listen on {at}: {error}"));
            }
            None => {}
        }
        let spool_bytes = (self.spool_gb * 1e9) as u64;
        // systemd gives a service a folder for its state, and may hide its home.
        let given = std::env::var_os("STATE_DIRECTORY").unwrap_or_default();
        let state = std::env::split_paths(&given).find(|it| it.is_absolute()).or_else(state_folder);
        let config = Config {
            run: self.run.clone(),
            is_shared: self.shared,
            counts_series: self.series.is_some(),
            spool,
            spool_bytes,
            state,
            metrics,
        };
        Ok((Receiver::start(stream, client.clone(), config).map_err(bad_input)?, client))
    }

    /// A receiver that can never write must not take frames. One whose cluster is away may.
    fn check_may_write(
        &self,
        connection: &Connection,
        file: &ClusterFile,
        client: &Client,
    ) -> Result<()> {
        if !Credential::load(connection.key(file))?.role().may_write() {
            return Err(Error::Denied.into());
        }
        let client = client.with_timeout(FIRST_CHECK_TIMEOUT);
        match block_on(client.run_state(self.run.clone())).map(|it| it.summary.stage) {
            Ok(RunStage::Retired) | Err(Error::Retired) => Err(Error::Retired.into()),
            Err(Error::Denied) => Err(Error::Denied.into()),
            Ok(RunStage::Open) | Err(_) => Ok(()),
            Ok(_) => Err(Error::Sealed.into()),
        }
    }

    /// Each cluster has a folder of its own, so that no message is ever sent to another.
    fn spool_folder(&self, file: &ClusterFile) -> Result<PathBuf> {
        let root = self.spool.clone().or_else(|| Some(state_folder()?.join("spool")));
        Ok(root
            .ok_or_else(|| bad_input("say where to spool, with --spool"))?
            .join(file.id.to_string()))
    }
}

fn state_folder() -> Option<PathBuf> {
    let state = std::env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
    Some(state.or_else(|| Some(std::env::home_dir()?.join(".local/state")))?.join("chunkcast"))
}

/// Verdicts go to standard output, and progress to standard error.
struct Report {
    json: bool,
    /// How many series have had a verdict. Inherited ones do not count, or a receiver that is to
    /// take one series would leave before it came.
    count: usize,
    /// Those of them that came from the detector.
    received: usize,
    /// With `--series`, the numbers of those, and of the series that went wholly to other receivers.
    /// The parts of one series have different names.
    numbers: Option<BTreeSet<u64>>,
    /// The incomplete series that have not been counted.
    inherited: BTreeSet<String>,
    incomplete: BTreeSet<String>,
    last_complete: Option<String>,
    shown: Progress,
    shown_at: Instant,
}

impl Report {
    fn new(json: bool, is_counting: bool) -> Report {
        Report {
            json,
            count: 0,
            received: 0,
            numbers: is_counting.then(BTreeSet::new),
            inherited: BTreeSet::new(),
            incomplete: BTreeSet::new(),
            last_complete: None,
            shown: Progress::default(),
            shown_at: Instant::now(),
        }
    }

    fn count(&self) -> usize {
        self.count.max(self.numbers.as_ref().map_or(0, BTreeSet::len))
    }

    fn add(&mut self, verdict: Verdict) {
        // An `end` that comes again has its series checked again.
        let is_repeat = self.last_complete.as_ref() == Some(&verdict.series);
        if is_repeat && verdict.complete {
            return;
        }
        // A detector cannot wait, so a reader of the output that has gone does not stop it.
        let _ = if self.json { output::json(&verdict) } else { output::line(&verdict) };
        let is_first = !self.incomplete.remove(&verdict.series) && !is_repeat;
        let is_uncounted = self.inherited.remove(&verdict.series) || is_first;
        self.count += usize::from(is_uncounted && !verdict.is_inherited);
        self.received += usize::from(is_uncounted && verdict.is_received);
        if let Some(numbers) = self.numbers.as_mut().filter(|_| !verdict.is_inherited) {
            numbers.extend(number_of(&verdict.series));
        }
        if !verdict.complete {
            if is_uncounted && verdict.is_inherited {
                self.inherited.insert(verdict.series.clone());
            }
            self.last_complete.take_if(|_| is_repeat);
            self.incomplete.insert(verdict.series);
        } else if !verdict.is_inherited {
            self.last_complete = Some(verdict.series);
        }
    }

    fn show_progress(&mut self, progress: Progress) {
        let elapsed = self.shown_at.elapsed();
        if elapsed < SHOW_PROGRESS_EVERY {
            return;
        }
        if progress != self.shown {
            let bytes = progress.acknowledged_bytes - self.shown.acknowledged_bytes;
            let rate = DecimalBytes((bytes as f64 / elapsed.as_secs_f64()) as u64);
            output::note(format_args!("{}; {rate}/s", describe(progress)));
        }
        self.shown = progress;
        self.shown_at = Instant::now();
    }
}

fn describe(progress: Progress) -> String {
    let Progress { received, acknowledged, in_spool, malformed, dropped, .. } = progress;
    let bytes = DecimalBytes(progress.acknowledged_bytes);
    let dropped = match dropped {
        0 => String::new(),
        _ => format!(", {dropped} CUT SHORT"),
    };
    format!(
        "{received} messages received, {acknowledged} acknowledged ({bytes}), {in_spool} in the \
         spool, {malformed} malformed{dropped}"
    )
}
