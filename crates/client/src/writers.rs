//! Asking the voters how the writers fare, and adding to this client's own report.

use chunkcast_wire::{Location, Queued, Reply, ReportedWriters, Request};

use crate::core::Command;
use crate::{Client, Error};

impl Client {
    /// Tells operators of the frames that this program holds back from the client, as in a spool. `top`
    /// and the alerts then name it. The word holds for 2 s, so repeat it while that lasts.
    pub fn report_queue(&self, queued: Queued) {
        self.link().send(Command::Queued(queued));
    }

    /// The last reports of the writers that use this voter, and that this key may know of.
    pub async fn writers(&self, voter: Location) -> Result<ReportedWriters, Error> {
        match self.ask_at(voter.server, voter.voter_addr(), Request::Writers).await? {
            Reply::Writers(writers) => Ok(writers),
            _ => Err(Error::Unavailable),
        }
    }
}
