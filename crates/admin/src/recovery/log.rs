//! Talking to the voters of one log. They are asked by address, so no earlier log's voter is ever heard.

use std::collections::BTreeSet;
use std::time::Duration;

use chunkcast_wire::{
    ChunkId, ClusterStatus, Founding, Location, MAX_STEP_SERVERS, RecoveryRequest, RecoveryStep,
    Refusal, Reply, Request, VoterState,
};

use super::Failure;
use super::asking::{Asking, Silence, each};
use super::census::{Census, denied};
use crate::words::list;

/// How long the log may be without a leader, or leave a request unanswered, before the command gives up.
const LEADER_WITHIN: Duration = Duration::from_secs(60);
/// A leader that has lost its majority has stepped down by then.
const RESIGNS_WITHIN: Duration = Duration::from_secs(2);
/// Voters that can elect a leader have done so by then.
const ELECTS_WITHIN: Duration = Duration::from_secs(5);
pub const PROGRESS_EVERY: Duration = Duration::from_secs(5);

pub struct Log {
    asking: Asking,
    pub founding: Founding,
    /// The first is asked first. There is always one.
    voters: Vec<Location>,
}

impl Log {
    /// The newest log of the census and its status, if any of its voters answers. If most of them run and
    /// `may_elect`, they get the time for that, since a log between two leaders must not be replaced.
    pub async fn find(
        asking: &Asking,
        census: &Census,
        may_elect: bool,
    ) -> Result<Option<(Log, ClusterStatus)>, Failure> {
        let founding = census.founding;
        let voters = census.servers.iter().filter(|&(&id, it)| {
            it.voter != VoterState::Absent
                && census.has_voted(id, founding, &it.map.voter_certificates)
        });
        let voters = Vec::from_iter(voters.map(|(_, it)| it.location));
        let may_elect = may_elect && 2 * voters.len() > census.voters().len();
        let is_clear =
            |it: &ClusterStatus| it.leader.is_some() || it.custody.history.needs_recovery();
        let deadline = asking.now() + ELECTS_WITHIN;
        loop {
            let statuses = each(voters.iter().map(|&at| fresh_status(asking, at))).await;
            let statuses = statuses.into_iter().flatten();
            let statuses = statuses.filter(|it| it.custody.founding == Some(founding));
            let status = statuses.max_by_key(|it| (is_clear(it), it.term));
            if !may_elect || status.as_ref().is_some_and(is_clear) || asking.now() > deadline {
                let mut log = Log { asking: asking.clone(), founding, voters };
                return Ok(status.inspect(|it| log.follow(it)).map(|status| (log, status)));
            }
            asking.pause().await;
        }
    }

    pub async fn await_founder(
        asking: &Asking,
        founding: Founding,
        at: Location,
    ) -> Result<Log, Failure> {
        let (began, mut told_at) = (asking.now(), asking.now());
        loop {
            if let Ok(Reply::Status(status)) =
                asking.ask_voter(at, Request::Status, asking.timeout).await
                && status.custody.founding == Some(founding)
                && status.leader.is_some()
            {
                return Ok(Log { asking: asking.clone(), founding, voters: vec![at] });
            } else if asking.now() - began > LEADER_WITHIN {
                return Err(Failure::FounderFailed(at.server));
            } else if asking.now() - told_at >= PROGRESS_EVERY {
                told_at = asking.now();
                if check_not_replaced(asking, founding, at).await? == Some(VoterState::Damaged) {
                    return Err(Failure::FounderFailed(at.server));
                }
                asking.note(format_args!(
                    "Waiting for {} to start the new log. Its own log says what holds it up, such as a \
                     full disk",
                    at.server
                ));
            }
            asking.pause().await;
        }
    }

    fn follow(&mut self, status: &ClusterStatus) {
        let locations = status.servers.iter().map(|it| it.member.location);
        let seated = locations.filter(|at| status.seats.iter().any(|it| it.server == at.server));
        let mut voters = Vec::from_iter(seated);
        voters.sort_by_key(|at| Some(at.server) != status.leader);
        if !voters.is_empty() {
            self.voters = voters;
        }
    }

    /// The leader's.
    pub async fn status(&mut self) -> Result<ClusterStatus, Failure> {
        let founding = Some(self.founding);
        let leaders = |reply| match reply {
            Reply::Status(it) if it.leader.is_some() && it.custody.founding == founding => {
                Some(*it)
            }
            _ => None,
        };
        let status = self.ask_until(Request::Status, leaders).await?;
        self.follow(&status);
        Ok(status)
    }

    /// The request must be one that can be repeated.
    pub async fn ask(&mut self, request: Request) -> Result<Reply, Failure> {
        // Another `recover` may have put its own voter at the same address.
        let request = match request {
            Request::Recovery(RecoveryRequest::Step(step)) => {
                Request::Recovery(RecoveryRequest::StepOf(self.founding, step))
            }
            other => other,
        };
        let is_final = |reply: &Reply| {
            !matches!(
                reply,
                Reply::Refused(Refusal::Busy | Refusal::NoMajority | Refusal::Unavailable)
            )
        };
        self.ask_until(request, |reply| Some(reply).filter(is_final)).await
    }

    pub async fn take(&mut self, step: RecoveryStep) -> Result<(), Failure> {
        let request = RecoveryRequest::Step(step);
        match self.ask(Request::Recovery(request)).await? {
            Reply::Done => Ok(()),
            other => {
                Err(Failure::Unavailable(format!("a voter gave an unexpected answer: {other:?}")))
            }
        }
    }

    pub async fn take_in_steps<T: Clone>(
        &mut self,
        items: &[T],
        step: fn(Vec<T>) -> RecoveryStep,
    ) -> Result<(), Failure> {
        for some in items.chunks(MAX_STEP_SERVERS) {
            self.take(step(some.to_vec())).await?;
        }
        Ok(())
    }

    async fn ask_until<T>(
        &mut self,
        request: Request,
        accept: impl Fn(Reply) -> Option<T>,
    ) -> Result<T, Failure> {
        let asking = &self.asking;
        let (began, mut checked_at, mut told_at) = (asking.now(), asking.now(), asking.now());
        while asking.now() - began <= LEADER_WITHIN {
            let at = self.voters[0];
            match asking.ask_voter(at, request.clone(), asking.timeout).await.map(&accept) {
                Ok(Some(accepted)) => return Ok(accepted),
                Err(Silence::Denied) => return Err(denied(at.server)),
                _ => self.voters.rotate_left(1),
            }
            if asking.now() - checked_at >= RESIGNS_WITHIN {
                check_not_replaced(asking, self.founding, at).await?;
                checked_at = asking.now();
            }
            if asking.now() - told_at >= PROGRESS_EVERY {
                let voters = list(BTreeSet::from_iter(self.voters.iter().map(|it| it.server)));
                asking.note(format_args!("Waiting for a leader among {voters}; see their logs"));
                told_at = asking.now();
            }
            asking.pause().await;
        }
        Err(Failure::NoLeader)
    }
}

/// Returns how the server's voter is, if the server answers.
async fn check_not_replaced(
    asking: &Asking,
    log: Founding,
    at: Location,
) -> Result<Option<VoterState>, Failure> {
    let server = super::census::describe(asking, at).await?;
    match server.as_ref().and_then(|it| it.map.founding).is_some_and(|it| it.succeeds(log)) {
        false => Ok(server.map(|it| it.voter)),
        true => Err(Failure::Unavailable(
            "another `recover` has replaced this log; run this again to carry on with that".into(),
        )),
    }
}

/// A status names a leader whose followers have just died until that leader notices. A lookup needs a
/// current majority, so it ends when there is one or when the leader has given up.
async fn fresh_status(asking: &Asking, at: Location) -> Option<ClusterStatus> {
    let probe = ChunkId::new("recover/probe").expect("it is a valid ID");
    let _any_answer = asking.ask_voter(at, Request::Locate(probe), RESIGNS_WITHIN).await;
    match asking.ask_voter(at, Request::Status, asking.timeout).await {
        Ok(Reply::Status(status)) => Some(*status),
        _ => None,
    }
}
