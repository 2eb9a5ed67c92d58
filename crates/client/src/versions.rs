//! The cluster's version, and raising it.

use chunkcast_wire::{Reply, Request, Version, VersionStatus};

use crate::core::Call;
use crate::{Client, Error};

impl Client {
    /// The active version and the servers' builds, as a majority confirms them.
    pub async fn versions(&self) -> Result<VersionStatus, Error> {
        match self.reply_to(Call::AskVoter(Request::Versions)).await? {
            Reply::Versions(status) => Ok(status),
            _ => Err(Error::Unavailable),
        }
    }

    /// Takes an admin's key, and cannot be undone. If some server lacks the version, nothing changes,
    /// and the inner error shows which.
    pub async fn activate(&self, version: Version) -> Result<Result<(), VersionStatus>, Error> {
        match self.reply_to(Call::AskVoter(Request::Activate(version))).await? {
            Reply::Done => Ok(Ok(())),
            Reply::Versions(status) => Ok(Err(status)),
            _ => Err(Error::Unavailable),
        }
    }
}
