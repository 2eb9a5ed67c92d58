//! `recover`: the arguments, and the shell around [`Recovery`].

mod report;

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use chunkcast_admin::recovery::{
    AuthorityKey, Effect, Failure, Loss, Means, Plan, Progress, Recovered, Recovery, Silence,
};
use chunkcast_client::{Client, Error};
use chunkcast_net::keys::{self, Authority};
use chunkcast_wire::{Addr, Reply, Time};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use crate::connection::{Connection, run_tasks, seconds};
use crate::deleting::confirm;
use crate::exit::bad_input;
use crate::output;

#[derive(clap::Args)]
#[command(after_help = "\
Use it when three or more voters' folders are gone for good. First start every server that can run,
with empty folders where disks were lost, and do not run `init`. docs/operate/disasters.md has the steps.

It prints the ID of each chunk that the log knows and that has no good copy left, and names the runs
that are doubtful. It exits 4 while it needs a server or disk that is silent or empty; start it, mount
it or name it in --lost, and repeat this.")]
pub struct Recover {
    /// Servers or single disks that are gone, like server:3,server:7/disk:1. Name also those that now
    /// run with empty folders. Disk 0 is `data`, and those of `more_data` follow. If the others are no
    /// majority, this takes the authority's key, and these can rejoin only empty
    #[arg(long, value_name = "SERVERS", value_delimiter = ',')]
    lost: Vec<Loss>,
    /// Give up what is missing in the doubtful runs under this prefix, and close them to new IDs;
    /// repeatable, and '' is all
    #[arg(long, value_name = "PREFIX")]
    adopt: Vec<String>,
    /// The same, but leave them writable. A lost ID can then take other bytes
    #[arg(long, value_name = "PREFIX")]
    reopen: Vec<String>,
    /// How many folders of an ID name its run. With 2, mx/run8 takes writes while mx/run7 is doubtful
    #[arg(long, value_name = "FOLDERS", default_value = "1", value_parser = clap::value_parser!(u8).range(1..))]
    run_depth: u8,
    /// Replace the log although it has a leader, because it has lost commits
    #[arg(long)]
    force: bool,
    /// Do not ask for confirmation
    #[arg(short, long)]
    yes: bool,
    /// How long each server has to answer a request
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = seconds)]
    timeout: Duration,
    #[command(flatten)]
    _unneeded: Unneeded,
}

/// The catalogue knows the servers and the evictions. Scripts for earlier releases still give these.
#[derive(clap::Args)]
struct Unneeded {
    #[arg(long, hide = true)]
    servers: Option<usize>,
    #[arg(long, hide = true)]
    archive: Vec<String>,
    #[arg(long, hide = true)]
    forget_evictions: bool,
}

impl Recover {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let Recover { lost, adopt, reopen, run_depth, force, yes, timeout, .. } = self;
        let (file, client) = (connection.file()?, connection.connect(timeout)?);
        let seed = file.seed_map();
        let means = || Means {
            trust: client.trust(&seed),
            seed: seed.clone(),
            signer: Rc::new(client.credential().clone()),
            authority: authority_in(&file.keys),
            // An admin with a key of their own may not be allowed in there.
            keyed: BTreeSet::from_iter(keys::issued_servers(&file.keys).into_iter().flatten()),
            random: rand::random(),
        };
        let is_an_order = yes || !(lost.is_empty() && adopt.is_empty() && reopen.is_empty());
        let plan = Plan { lost, force, adopt, reopen, run_depth, timeout };
        match run_tasks(drive(|| Recovery::new(plan.clone(), means()), &client, yes))? {
            // This client has never had the map of an older log.
            Ok(recovered) => {
                let mends = is_an_order || recovered.is_new;
                report::print(&connection.connect(timeout)?, &recovered, mends, json)
            }
            Err(failure) => {
                if let (true, Failure::Absent { servers, disks, .. }) = (json, &failure) {
                    report::print_absent(servers, disks)?;
                }
                Err(explain(failure))
            }
        }
    }
}

fn authority_in(folder: &Path) -> Option<AuthorityKey> {
    let sign = Authority::load(folder).and_then(|it| it.signer()).ok()?;
    Some(Rc::new(sign))
}

async fn drive(
    begin: impl Fn() -> Recovery,
    client: &Client,
    yes: bool,
) -> Result<Result<Box<Recovered>, Failure>> {
    let (mut effects, mut open) = (Vec::new(), JoinSet::new());
    let (mut recovery, mut revoked) = (begin(), client.credential().shunned());
    loop {
        // Each server names the revoked keys before its first answer. One of those may have answered sooner.
        let known = client.credential().shunned();
        if known != revoked {
            (recovery, revoked, open) = (begin(), known, JoinSet::new());
        }
        let progress = recovery.poll(chunkcast_net::now(), &mut effects);
        for effect in effects.drain(..) {
            match effect {
                Effect::Ask { token, server, addr, request, within } => {
                    let client = client.with_timeout(within);
                    let silence = |it| {
                        if it == Error::Denied { Silence::Denied } else { Silence::Unanswered }
                    };
                    open.spawn(async move {
                        (token, client.ask_at(server, addr, request).await.map_err(silence))
                    });
                }
                Effect::Knock { token, addr, within } => {
                    open.spawn(async move { (token, knock(addr, within).await) });
                }
                Effect::Confirm { token, question } => {
                    if !yes {
                        confirm("recover", || Ok(question))?;
                    }
                    open.spawn(async move { (token, Ok(Reply::Done)) });
                }
                Effect::Note(text) => output::note(text),
            }
        }
        let wake_at = match progress {
            Progress::Done(outcome) => return Ok(outcome),
            Progress::WakeAt(at) => at,
        };
        tokio::select! {
            Some(answered) = open.join_next() => {
                let (token, answer) = answered?;
                recovery.on_answer(token, answer);
            }
            () = tokio::time::sleep(wake_at - chunkcast_net::now()), if wake_at < Time::NEVER => {}
        }
    }
}

async fn knock(addr: Addr, within: Duration) -> Result<Reply, Silence> {
    match tokio::time::timeout(within, TcpStream::connect(addr)).await {
        Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused => Ok(Reply::Done),
        _ => Err(Silence::Unanswered),
    }
}

fn explain(failure: Failure) -> anyhow::Error {
    let kind = match &failure {
        Failure::BadInput(_) => return bad_input(failure),
        Failure::FounderFailed(_) => return anyhow!(failure),
        Failure::Denied(_) => Error::Denied,
        Failure::UnknownServer(_) => Error::UnknownServer,
        Failure::Absent { .. } | Failure::Unavailable(_) => Error::Unavailable,
        Failure::NoLeader => Error::NoMajority,
    };
    anyhow!(kind).context(failure.to_string())
}
