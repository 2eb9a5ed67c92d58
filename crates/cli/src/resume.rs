//! `resume`: the operator's word to go on after a power cut without those who are silent.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use chunkcast_admin::names;
use chunkcast_admin::status::custody::unfinished_recovery;
use chunkcast_client::{Client, ClusterStatus, Error, ServerId};
use chunkcast_console::block_on;
use chunkcast_wire::{
    Location, MAX_STEP_SERVERS, RecoveryRequest, RecoveryStep, Reply, Request, Wait,
};
use futures_util::FutureExt;
use futures_util::future::select_all;

use crate::connection::{Connection, seconds};
use crate::deleting::confirm;
use crate::output;

const POLL_EVERY: Duration = Duration::from_millis(50);
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// Whoever runs has answered by then, and may know that the log went back. The voters count this time.
const SILENT_AFTER: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
#[command(after_help = "\
After a power cut the voters cannot tell their disks from old copies, so they wait for those who could.
This vouches that no voter's folder was put back from a backup or a snapshot. It restarts nothing and
declares nothing lost: the silent servers keep their chunks, and join when they return.

If a folder was put back, start the silent servers instead, or run `chunkcast recover`.")]
pub struct Resume {
    /// Do not ask for confirmation
    #[arg(short, long)]
    yes: bool,
    /// How long the cluster has to take each step
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = seconds)]
    timeout: Duration,
}

/// Whom the cluster waits for.
enum Awaited {
    Voters(Vec<ServerId>),
    Servers { roll_call: u64, servers: Vec<ServerId> },
}

impl Resume {
    pub fn run(self, connection: &Connection) -> Result<()> {
        let client = connection.connect(ANSWER_WITHIN)?;
        let (mut stepped_at, mut excused) = (Instant::now(), Vec::new());
        let seed = connection.file()?.seed_map();
        let voters = Vec::from_iter(seed.seats.iter().filter_map(|it| seed.location(it.server)));
        // A listing that overtakes the roll call waits for its whole timeout.
        let mut patience = POLL_EVERY;
        let mut list = || {
            patience = ANSWER_WITHIN.min(2 * patience);
            block_on(client.with_timeout(patience).list_known("", None)).err()
        };
        loop {
            let status = block_on(status(&client, if excused.is_empty() { &voters } else { &[] }));
            // A leader is named before it has begun the roll call, but lists nothing until then.
            let error = status.as_ref().map_or_else(|error| Some(error.clone()), obstacle);
            let error = match error.or_else(&mut list) {
                None => break,
                Some(Error::Waiting(wait)) if wait != Wait::RollCall => {
                    return Err(Error::Waiting(wait)).context("`resume` cannot end this wait");
                }
                Some(error) => error,
            };
            if !error.is_transient() || stepped_at.elapsed() > self.timeout + SILENT_AFTER {
                return Err(error.into());
            }
            if let Ok(status) = &status
                && let Some(awaited) = &Awaited::of(status)
                && status.awaited_for >= SILENT_AFTER
            {
                let (Awaited::Voters(silent) | Awaited::Servers { servers: silent, .. }) = awaited;
                let new = Vec::from_iter(silent.iter().copied().filter(|it| !excused.contains(it)));
                if !new.is_empty() {
                    self.confirm(&new)?;
                    excused.extend(new);
                    stepped_at = Instant::now();
                }
                awaited.excuse(&client, status)?;
            }
            std::thread::sleep(POLL_EVERY);
        }
        match &excused[..] {
            [] => output::note("The cluster waits for nobody"),
            _ => output::note(format_args!("The cluster goes on without {}", names(&excused))),
        }
        Ok(())
    }

    fn confirm(&self, silent: &[ServerId]) -> Result<()> {
        let question = format!(
            "This goes on without {}. If a voter's folder was put back from an old copy, \
             acknowledged chunks may then be called not-found.",
            names(silent)
        );
        if self.yes { Ok(()) } else { confirm("resume", || Ok(question)) }
    }
}

/// A new client looks for a leader for 1.5 s, so these voters are asked too whether they wait for others.
async fn status(client: &Client, voters: &[Location]) -> Result<ClusterStatus, Error> {
    let if_waiting = async |at: &Location| match client
        .ask_at(at.server, at.voter_addr(), Request::Status)
        .await
    {
        Ok(Reply::Status(status)) if !status.awaited_voters.is_empty() => Ok(*status),
        _ => std::future::pending().await,
    };
    let asks = voters.iter().map(|at| if_waiting(at).boxed_local());
    select_all(asks.chain([client.status().boxed_local()])).await.0
}

/// Why the log takes no new IDs.
fn obstacle(status: &ClusterStatus) -> Option<Error> {
    let custody = &status.custody;
    let obstacles = [
        (!status.awaited_voters.is_empty(), Error::AwaitingVoters),
        (status.leader.is_none(), Error::NoMajority),
        (custody.history.needs_recovery(), Error::Waiting(Wait::WentBack)),
        (!custody.history.awaited.is_empty(), Error::Waiting(Wait::RollCall)),
        (unfinished_recovery(custody).is_some(), Error::Waiting(Wait::Recovery)),
        (!custody.unheard.is_empty(), Error::Waiting(Wait::Founding)),
    ];
    obstacles.into_iter().find_map(|(holds, error)| holds.then_some(error))
}

impl Awaited {
    fn of(status: &ClusterStatus) -> Option<Awaited> {
        let history = &status.custody.history;
        match status.leader {
            None if !status.awaited_voters.is_empty() => {
                Some(Awaited::Voters(status.awaited_voters.clone()))
            }
            Some(_) if !history.awaited.is_empty() => {
                let (roll_call, servers) = (history.roll_call, history.awaited.clone());
                Some(Awaited::Servers { roll_call, servers })
            }
            _ => None,
        }
    }

    /// A request that fails for the moment is made again if the wait goes on.
    fn excuse(&self, client: &Client, status: &ClusterStatus) -> Result<(), Error> {
        let ask = |addr, request| match block_on(client.recovery(addr, request)) {
            Err(error) if !error.is_transient() => Err(error),
            _ => Ok(()),
        };
        match self {
            Awaited::Voters(silent) => {
                let has_seat = |server| status.seats.iter().any(|seat| seat.server == server);
                let locations = status.servers.iter().map(|it| it.member.location);
                locations
                    .filter(|at| has_seat(at.server) && !silent.contains(&at.server))
                    .try_for_each(|at| {
                        ask(Some(at.voter_addr()), RecoveryRequest::ExcuseVoters(silent.clone()))
                    })
            }
            &Awaited::Servers { roll_call, ref servers } => {
                servers.chunks(MAX_STEP_SERVERS).try_for_each(|page| {
                    let step = RecoveryStep::Excuse { roll_call, servers: page.into() };
                    ask(None, RecoveryRequest::Step(step))
                })
            }
        }
    }
}
