//! `recover`: an election among the servers, which founds a successor log.
//!
//! 1. A [census] changes nothing, and shows whether the log lives and whether an election can be won.
//! 2. The servers [promise](election) a new epoch, and from then on obey no earlier log.
//! 3. The [successor] inherits the best [catalogue] among the promises.
//! 4. The command [waits](reports) while the servers report their copies.
//!
//! It keeps no state. After any interruption it is run again: it then carries on with a successor that
//! has inherited its catalogue, and replaces any other. `docs/operate/disasters.md` is the operator's page.

mod asking;
mod catalogue;
mod census;
mod election;
mod log;
mod loss;
mod mounts;
mod prefixes;
mod reports;
mod successor;

use std::collections::{BTreeMap, BTreeSet};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use chunkcast_wire::{
    ClusterMap, ClusterStatus, DEFAULT_RUN_DEPTH, DiskNumber, Quota, RecoveryRequest,
    RecoveryStage, RecoveryStep, Reply, Request, Retirable, Run, ServerId, Time, Trust,
    VoterCertificateSigner, VoterState,
};

use self::asking::Asking;
pub use self::asking::{Effect, Silence};
use self::census::Census;
use self::election::Ballot;
use self::log::Log;
pub use self::loss::Loss;
use self::loss::Losses;
use crate::Deciding;
use crate::words::{list, some_of};

/// What the operator has asked for.
#[derive(Clone, Debug)]
pub struct Plan {
    pub lost: Vec<Loss>,
    /// Replace the log although it has a leader.
    pub force: bool,
    /// The prefixes under which what is missing is given up, and no new ID is taken.
    pub adopt: Vec<String>,
    /// The same, for prefixes that stay writable.
    pub reopen: Vec<String>,
    /// How many folders of an ID name its run.
    pub run_depth: u8,
    /// How long each server has to answer a request.
    pub timeout: Duration,
}

impl Default for Plan {
    fn default() -> Plan {
        let (lost, adopt, reopen) = Default::default();
        Plan {
            lost,
            force: false,
            adopt,
            reopen,
            run_depth: DEFAULT_RUN_DEPTH,
            timeout: Duration::from_secs(10),
        }
    }
}

impl Plan {
    /// A reopening replaces the decisions within it. If it came first, lost IDs could be written meanwhile.
    fn check_decisions(&self) -> Result<(), Failure> {
        for closed in &self.adopt {
            if let Some(reopened) = self.reopen.iter().find(|it| closed.starts_with(*it)) {
                return Err(Failure::BadInput(format!(
                    "--reopen {reopened:?} would undo --adopt {closed:?}. Reopen only the other runs, or \
                     adopt this one and `chunkcast seal` it first"
                )));
            }
        }
        Ok(())
    }
}

/// Signs a statement with the key of the cluster's authority.
pub type AuthorityKey = Rc<dyn Fn(&[u8]) -> Bytes>;

/// What the operator's machine has.
pub struct Means {
    /// The map of the cluster file.
    pub seed: ClusterMap,
    pub trust: Trust,
    /// An admin's key.
    pub signer: Rc<dyn VoterCertificateSigner>,
    pub authority: Option<AuthorityKey>,
    /// The servers that keys were issued for. They may be named as lost, although nobody knows them.
    pub keyed: BTreeSet<ServerId>,
    pub random: u64,
}

/// A log leads, and the running servers have reported to it. Its status says what it still waits for.
#[derive(Debug)]
pub struct Recovered {
    pub status: ClusterStatus,
    /// This command has founded it.
    pub is_new: bool,
    /// The orders that were left out, because one server alone had them and their signatures are void.
    pub unverified: Vec<Retirable>,
    /// The servers' quotas whose signatures new keys have voided.
    pub void_quotas: BTreeMap<Run, Quota>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("{0}")]
    Denied(String),
    #[error("{0}")]
    BadInput(String),
    #[error("{0} is in no map and no cluster file")]
    UnknownServer(ServerId),
    /// These must be started, mounted or named as lost.
    #[error("{why}")]
    Absent { servers: Vec<ServerId>, disks: Vec<(ServerId, DiskNumber)>, why: String },
    #[error("{0}")]
    Unavailable(String),
    #[error("the new log has no leader. Run this again, and if that ends likewise, with --force")]
    NoLeader,
    #[error(
        "{0} did not start the new log; its own log says why. Mend or stop it, and repeat this"
    )]
    FounderFailed(ServerId),
}

#[derive(Debug)]
pub enum Progress {
    /// Poll again then, or after any answer.
    WakeAt(Time),
    Done(Result<Box<Recovered>, Failure>),
}

/// One run of the command, as a core with no I/O and no clock.
///
/// Call [`poll`](Self::poll), carry out the effects, and give each one's answer to
/// [`on_answer`](Self::on_answer). The steps are an `async` function only so that they read in order.
pub struct Recovery {
    asking: Asking,
    steps: Pin<Box<dyn Future<Output = Result<Recovered, Failure>>>>,
}

impl Recovery {
    pub fn new(plan: Plan, means: Means) -> Recovery {
        let asking = Asking::new(plan.timeout);
        let command = Command { asking: asking.clone(), plan, means };
        Recovery { asking, steps: Box::pin(async move { command.run().await }) }
    }

    pub fn on_answer(&mut self, token: u64, answer: Result<Reply, Silence>) {
        self.asking.on_answer(token, answer);
    }

    /// Do not call it again after [`Progress::Done`].
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) -> Progress {
        self.asking.begin_turn(now);
        let outcome = self.steps.as_mut().poll(&mut Context::from_waker(Waker::noop()));
        let wake_at = self.asking.end_turn(effects);
        match outcome {
            Poll::Ready(outcome) => Progress::Done(outcome.map(Box::new)),
            Poll::Pending => Progress::WakeAt(wake_at),
        }
    }
}

struct Command {
    asking: Asking,
    plan: Plan,
    means: Means,
}

impl Command {
    async fn run(&self) -> Result<Recovered, Failure> {
        self.plan.check_decisions()?;
        let mut census = Census::take(&self.asking, &self.means, &[]).await?;
        let found = Log::find(&self.asking, &census, !self.plan.force).await?;
        let recovery = found.as_ref().and_then(|(_, status)| status.custody.recovery.clone());
        let declared = recovery.map_or(Vec::new(), |it| it.lost_disks);
        let live = found.filter(|(_, it)| !self.plan.force && !census.is_usurped && is_live(it));
        let live = live.filter(|(_, status)| !self.gives_up_a_witness(status));
        let is_new = live.is_none();
        let (mut log, lost, unverified) = match live {
            Some((mut log, status)) => {
                let lost = self.carry_on(&mut census, &mut log, &status, &declared).await?;
                (log, lost, Vec::new())
            }
            None => self.replace_log(&mut census, &declared).await?,
        };
        log.take_in_steps(&lost.disks, RecoveryStep::DeclareDisksLost).await?;
        log.take_in_steps(&lost.servers, RecoveryStep::DeclareLost).await?;
        let mut status = reports::await_all(&self.asking, &mut log, &mut census, &lost).await?;
        if status.custody.recovery.as_ref().is_some_and(|it| it.stage == RecoveryStage::Complete) {
            status = self.decide(&mut log, (&mut census, &lost), status).await?;
        }
        Ok(Recovered { status, is_new, unverified, void_quotas: census.void_quotas })
    }

    /// Only the servers that a roll call awaits can tell whether the log is an old copy. To go on with it
    /// without them would vouch for it, which is for `resume` to do.
    fn gives_up_a_witness(&self, status: &ClusterStatus) -> bool {
        let awaited = &status.custody.history.awaited;
        let gives_up = self.plan.lost.iter().any(|it| awaited.contains(&it.server));
        if gives_up {
            self.asking.note(
                "The log may be an old copy, so going on without the servers that it waits for takes \
                 a new one. If no voter's folder was put back, `chunkcast resume` is enough.",
            );
        }
        gives_up
    }

    /// A log that lives needs no election. It may need a smaller electorate, or the admin's signature.
    async fn carry_on(
        &self,
        census: &mut Census,
        log: &mut Log,
        status: &ClusterStatus,
        declared: &[(ServerId, DiskNumber)],
    ) -> Result<Losses, Failure> {
        if status.custody.recovery.is_none() && self.plan.lost.is_empty() {
            return Err(match status.custody.history.awaited.is_empty() {
                false => Failure::Unavailable(reports::roll_call(status)),
                true => Failure::BadInput(
                    "the log has a leader, so there is nothing to recover; see `chunkcast status`"
                        .into(),
                ),
            });
        }
        self.asking.note("The log has a leader; carrying on with it");
        let depth = status.custody.recovery.as_ref().map(|it| it.run_depth);
        if let Some(depth) =
            depth.filter(|&it| ![it, DEFAULT_RUN_DEPTH].contains(&self.plan.run_depth))
        {
            return Err(Failure::BadInput(format!(
                "this log was founded with --run-depth {depth}; another takes a new log, with --force"
            )));
        }
        // A server that returns late needs this to leave its old log.
        if let Some(leader) = status.leader.filter(|_| census.lacks_a_signature()) {
            let signed = self.means.signer.voter_certificate(log.founding, leader);
            log.ask(Request::Recovery(RecoveryRequest::Certify(signed))).await?;
        }
        if self.plan.lost.is_empty() {
            return Ok(Losses::default());
        }
        let ballot = Ballot::of_census(&self.asking, &self.means, census).await?;
        let lost = Losses::check(&self.plan.lost, census, ballot.as_ref(), declared, &self.means)?;
        if let Some(ballot) = ballot.filter(|it| !it.sustains_a_live_log()) {
            self.check_giving_up(census, &ballot, &lost).await?;
            self.asking.confirm(ballot.warning()).await;
            log.ask(self.giving_up(&ballot, log.founding)).await?;
        }
        Ok(lost)
    }

    async fn replace_log(
        &self,
        census: &mut Census,
        declared: &[(ServerId, DiskNumber)],
    ) -> Result<(Log, Losses, Vec<Retirable>), Failure> {
        let ballot = Ballot::of_census(&self.asking, &self.means, census).await?.ok_or_else(|| {
            let why = "no server that answers has a catalogue. Start the others, or if the log was lost \
                       before an upgrade, recover it with the release that wrote it";
            Failure::Unavailable(why.into())
        })?;
        let lost = Losses::check(&self.plan.lost, census, Some(&ballot), declared, &self.means)?;
        let (answering, all) = (census.servers.len(), ballot.members(census).len());
        self.asking.note(format_args!("{answering} of {all} servers answer."));
        let bare = Vec::from_iter(census.servers.keys().filter(|it| census.lacks_a_mount(**it)));
        if !bare.is_empty() {
            let bare = list(bare);
            self.asking
                .note(format_args!("A disk seems not to be mounted on {bare}; see their logs."));
        }
        self.check_election(census, &ballot, &lost).await?;
        let warning = if ballot.is_majority() { String::new() } else { ballot.warning() + "\n" };
        self.asking.confirm(format!("{warning}This shuts the old voters out for good.")).await;

        let mut failed = BTreeSet::new();
        loop {
            let elected = self.elect(census, &ballot, &lost, failed.len()).await?;
            let (founder, from_table) = elected.choose_founder(census, &failed);
            match self.found(census, elected, founder, from_table).await {
                Err(Failure::FounderFailed(_) | Failure::NoLeader) => {}
                founded => return founded.map(|(log, unverified)| (log, lost, unverified)),
            }
            *census = Census::take(&self.asking, &self.means, &[]).await?;
            let voter = census.servers.get(&founder).map(|it| it.voter);
            // A sound table may have the last record of some chunks, so the operator decides.
            if from_table && voter != Some(VoterState::Damaged) || !failed.insert(founder) {
                return Err(Failure::FounderFailed(founder));
            }
            self.asking.note(match from_table {
                true => format!("The table on {founder} is damaged; going on without it"),
                false => format!("{founder} did not start the new log; trying another"),
            });
            Ballot::of_census(&self.asking, &self.means, census).await?;
        }
    }

    /// Returns the status after the operator's decisions.
    async fn decide(
        &self,
        log: &mut Log,
        (census, lost): (&mut Census, &Losses),
        status: ClusterStatus,
    ) -> Result<ClusterStatus, Failure> {
        let Plan { adopt, reopen, .. } = &self.plan;
        if adopt.is_empty() && reopen.is_empty() {
            return Ok(status);
        }
        let (closing, mut orders) = (adopt.iter().map(|prefix| (prefix, true)), Vec::new());
        for (prefix, closes) in closing.chain(reopen.iter().map(|prefix| (prefix, false))) {
            orders.push((prefixes::meant_by(log, prefix).await?, closes));
        }
        for (prefix, closes) in orders {
            let mut deciding = Deciding::new(prefix.clone(), closes);
            let (mut advanced_at, mut has_waited) = (self.asking.now(), false);
            while let Some(request) = deciding.request(&*self.means.signer) {
                let (is_status, has_begun) = (request == Request::Status, deciding.has_begun());
                match deciding.on_reply(log.ask(request).await?) {
                    Ok(()) if !has_begun => {}
                    Ok(()) => advanced_at = self.asking.now(),
                    // Servers with old marks report again, which may take as long as the first time.
                    Err(_) if is_status && !std::mem::replace(&mut has_waited, true) => {
                        reports::await_all(&self.asking, log, census, lost).await?;
                        advanced_at = self.asking.now();
                    }
                    Err(_) if self.asking.now() - advanced_at < self.plan.timeout => {
                        self.asking.pause().await
                    }
                    Err(_) => {
                        return Err(Failure::Unavailable(format!(
                            "nothing is given up under {prefix:?} while servers are reporting; see \
                             `chunkcast status`, and repeat this"
                        )));
                    }
                }
            }
            if let Some(open) = some_of(Vec::from_iter(deciding.left_open())) {
                return Err(Failure::BadInput(format!(
                    "{open} was reopened as a whole, and stays writable; name each run to close in --adopt"
                )));
            }
            let what = if closes { "Closed to new IDs" } else { "Reopened" };
            self.asking.note(match some_of(deciding.decided()) {
                Some(scopes) => format!("{what}: {scopes}."),
                None => format!("Nothing under {prefix:?} was doubtful."),
            });
        }
        log.status().await
    }
}

/// A successor that has yet to inherit its catalogue is replaced, since nothing says which one it was.
fn is_live(status: &ClusterStatus) -> bool {
    let stage = status.custody.recovery.as_ref().map(|it| it.stage);
    status.leader.is_some()
        && !status.custody.history.needs_recovery()
        && stage != Some(RecoveryStage::InheritingRetirements)
}
