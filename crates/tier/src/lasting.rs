//! Refusing to leave a run's only copy at a place that is known to lose it.

use chunkcast_archive::{Layout, Store};
use chunkcast_client::{Client, Run};

use crate::Error;

/// What an operator has accepted of a place that is to have a run's only copy.
#[derive(Clone, Copy, Debug, Default)]
pub struct Risks {
    /// It may be on the root file system or in memory, as a mount point is whose disk is missing.
    pub system_disk: bool,
    /// Its bucket may have a rule that deletes the objects.
    pub may_expire: bool,
}

impl Risks {
    /// A bucket tells of its rules only with the objects, so `store` must have verified the archive.
    pub(crate) async fn check(
        self,
        client: &Client,
        store: &Store,
        run: &Run,
    ) -> Result<(), Error> {
        self.check_expiry(store)?;
        // A cluster on loopback is a trial, and its stores may lie on such a disk too.
        if !self.system_disk
            && !client.is_on_loopback()
            && let Some(site) = store.site(&Layout::of(run)).await?
            && site.is_on_system_disk
        {
            return Err(Error::OnSystemDisk(site.folder));
        }
        Ok(())
    }

    pub(crate) fn check_expiry(self, store: &Store) -> Result<(), Error> {
        match store.expiry().filter(|_| !self.may_expire) {
            Some(expiry) => Err(Error::Expires { place: store.place().to_string(), expiry }),
            None => Ok(()),
        }
    }
}
