//! Holding a run in use, and asking the voters which runs are held.

use std::time::Duration;

use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{
    Activity, ChunkId, ClusterStatus, Holds, Reply, Request, Run, RunStage, RunStep, Version,
    timeouts,
};
use futures_util::future::join_all;

use crate::core::{Call, Command};
use crate::link::Link;
use crate::{Client, Error, ErrorKind};

/// A voter that takes longer counts as silent.
const ASK_A_VOTER: Duration = Duration::from_secs(2);
/// A client that has lost its voter has found another within this time.
const FIND_A_VOTER: Duration = timeouts::HOLD_AFTER_CLOSE;
/// Within this time it has also replaced a dead stream to any voter that it does not use.
const FIND_EVERY_VOTER: Duration = timeouts::IDLE_CONNECTION;

/// Keeps `tier` from sealing a run, and the runs around it, until it is dropped.
#[must_use = "the hold ends when it is dropped"]
pub struct RunHold {
    link: Link,
    run: Run,
}

impl RunHold {
    pub fn run(&self) -> &Run {
        &self.run
    }
}

impl Drop for RunHold {
    fn drop(&mut self) {
        self.link.send(Command::Release(self.run.clone()));
    }
}

/// What the voters know of all clients' holds.
#[derive(Clone, Debug, Default)]
pub struct KnownHolds {
    pub holds: Holds,
    /// If false, a connected client may hold runs of which no voter that answered has heard yet. That
    /// takes a cluster in version 1, or a log that is too full for new holds.
    pub is_complete: bool,
}

impl KnownHolds {
    /// From what each voter has answered to [`Request::Holds`], if it has.
    pub fn from_replies(replies: Vec<Option<Reply>>) -> KnownHolds {
        let (mut holds, mut listened_for) = (Holds::default(), Vec::new());
        for reply in replies {
            listened_for.push(match reply {
                Some(Reply::Holds(heard)) => {
                    holds.add(&heard.holds);
                    Some(heard.listened_for)
                }
                _ => None,
            });
        }
        KnownHolds { holds, is_complete: is_complete(&listened_for) }
    }
}

/// In version 1, a client is sure to have told only the voter that it uses. So either all voters answer, or most of
/// them have listened for long enough to have been told in reserve.
fn is_complete(listened_for: &[Option<Duration>]) -> bool {
    let count = |least| listened_for.iter().filter(|it| **it >= Some(least)).count();
    count(FIND_A_VOTER) == listened_for.len().max(1)
        || count(FIND_EVERY_VOTER) > listened_for.len() / 2
}

impl Client {
    /// Says that this client may write more into `run`, however long it pauses. While the hold lasts
    /// and the client is connected, `tier` seals neither that run nor any run around it. The runs
    /// within it need holds of their own, and an admin can still seal it by hand.
    ///
    /// A hold outlasts elections and restarts of voters. A reader's key holds nothing.
    pub fn hold(&self, run: Run) -> RunHold {
        let link = self.link().clone();
        link.send(Command::Hold(run.clone()));
        RunHold { link, run }
    }

    /// A run has no commits while its writer is refused, and has not ended for that.
    pub(crate) fn hold_for_a_retry(&self, id: &ChunkId, error: &Error) {
        use ErrorKind::{Busy, NoMajority, OverQuota, Unavailable};
        if matches!(error.kind(), Unavailable | NoMajority | Busy | OverQuota) {
            self.link().send(Command::Refused(id.clone()));
        }
    }

    /// The holds under `prefix`. Needs an admin's key.
    pub async fn holds(&self, status: &ClusterStatus, prefix: &str) -> Result<KnownHolds, Error> {
        let (has_log, mut known) = (self.logs_run_notes().await?, KnownHolds::default());
        if !has_log || status.log_is_full {
            let replies =
                self.ask_each_voter(status, Request::Holds { prefix: prefix.into() }).await;
            let most_answer = replies.iter().flatten().count() > replies.len() / 2;
            known = KnownHolds::from_replies(replies);
            known.is_complete |= has_log && most_answer;
        } else {
            known.is_complete = true;
        }
        let mut next = has_log.then_some(None);
        while let Some(after) = next {
            let request = Request::HeldRuns { prefix: prefix.into(), after };
            let Reply::HeldRuns { holds, next: last } =
                self.reply_to(Call::AskVoter(request)).await?
            else {
                return Err(Error::Unavailable);
            };
            known.holds.add(&holds);
            next = last.map(Some);
        }
        if planted(Flaw::TierIgnoresHolds) {
            known.holds = Holds::default();
        }
        Ok(known)
    }

    /// Seals the run unless a client holds it, or it is no longer as it was `seen`. The log decides that
    /// as it commits the seal. Returns whether the run is sealed. Needs an admin's key.
    pub async fn seal_if_unused(&self, run: Run, seen: Activity) -> Result<bool, Error> {
        let (status, has_log) = (self.status().await?, self.logs_run_notes().await?);
        if !has_log || status.log_is_full {
            let known = self.holds(&status, run.prefix()).await?;
            let now = self.run_state(run.clone()).await?.summary;
            if now.activity() != seen || !known.is_complete || known.holds.protects(&run) {
                return Ok(now.stage != RunStage::Open);
            }
        }
        let step = match has_log && !planted(Flaw::TierIgnoresHolds) {
            true => RunStep::SealIfUnused(run.clone(), seen),
            false => RunStep::Seal(run.clone()),
        };
        self.take_step(step).await?;
        Ok(self.run_state(run).await?.summary.stage != RunStage::Open)
    }

    /// Whether the log has the holds and the findings of scrubs. Otherwise each voter keeps its own.
    pub(crate) async fn logs_run_notes(&self) -> Result<bool, Error> {
        Ok(self.versions().await?.active >= Version::SECOND)
    }

    pub(crate) async fn ask_each_voter(
        &self,
        status: &ClusterStatus,
        request: Request,
    ) -> Vec<Option<Reply>> {
        let brief = self.with_timeout(ASK_A_VOTER);
        let ask = async |server| {
            let mut locations = status.servers.iter().map(|it| it.member.location);
            let addr = locations.find(|at| at.server == server)?.voter_addr();
            brief.reply_to(Call::AskServerAt(server, addr, request.clone())).await.ok()
        };
        join_all(Vec::from_iter(status.seats.iter().map(|seat| ask(seat.server)))).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holds_are_unknown_until_clients_have_had_time_to_tell_the_voters_that_answer() {
        let is_complete =
            |all: [Option<u64>; 3]| is_complete(&all.map(|it| it.map(Duration::from_secs)));
        assert!(is_complete([Some(3); 3]) && !is_complete([Some(3), Some(3), Some(2)]));
        assert!(
            !is_complete([Some(29), Some(99), None]) && is_complete([Some(30), Some(99), None])
        );
        assert!(!super::is_complete(&[]));
    }
}
