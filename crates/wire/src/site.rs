//! Where a store lies among its machine's mounts.
//!
//! A disk that is not mounted and one that was replaced both leave an empty folder. But a new disk
//! is mounted as the old one was, so the site of a new store tells them apart.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::{ServerId, Session};

/// The most servers whose sites one message or one step of a recovery gives.
pub const MAX_PAGE_SITES: usize = 64;

/// Where a server's stores lay in one of its sessions. Every server keeps a copy of all of these, for
/// a recovery that finds no voter's table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerSites {
    pub server: ServerId,
    pub session: Session,
    pub by_disk: Vec<Option<Site>>,
}

impl ServerSites {
    /// Whether a store that lies at `site` seems to be without one of these mounts, and no operator
    /// has said that it belongs there.
    pub fn dispute(&self, site: &Site) -> bool {
        !site.is_vouched_for && self.by_disk.iter().flatten().any(|it| site.lacks_mount_of(it))
    }
}

/// Paths are given as hashes, and their depths as counts of names, so that the log can keep it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Site {
    /// The store's path, as the server's file gives it.
    pub folder: u64,
    /// Of the mount point that it is beneath.
    pub mount_depth: u8,
    /// The store's path within its file system. A container sees this for its volumes too.
    pub inner_path: u64,
    pub inner_depth: u8,
    /// Whether the root of that file system is mounted anywhere. In a container it seldom is.
    pub sees_root: bool,
    /// Whether the operator has said that the store belongs here, whatever was mounted before.
    pub is_vouched_for: bool,
}

impl Site {
    /// Whether this looks like the folder beneath the disk that `earlier` was on.
    ///
    /// Behind a container's volume, a missing mount shows only in the inner path. That grows if the
    /// disk was mounted whole. If it changes in another way, the host's mounts may be the cause,
    /// unless they are in sight.
    pub fn lacks_mount_of(&self, earlier: &Site) -> bool {
        self.folder == earlier.folder
            && match self.mount_depth.cmp(&earlier.mount_depth) {
                Ordering::Less => true,
                Ordering::Greater => false,
                Ordering::Equal => {
                    self.inner_path != earlier.inner_path
                        && (self.inner_depth > earlier.inner_depth || !self.sees_root)
                }
            }
    }
}
