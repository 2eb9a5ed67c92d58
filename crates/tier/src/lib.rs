//! Archiving and evicting runs, one at a time or [by policy](Tier).
//!
//! Every step can be killed and repeated, and taken by several processes at once. An archive follows
//! from its run alone, so they all write the same bytes, and the log records only what was read back.
//!
//! Every call must run inside a Tokio runtime, and needs an admin's key.

mod archiving;
mod by_hand;
mod catalogue;
mod copying;
mod evicting;
mod fullness;
mod lasting;
mod ledgers;
mod metrics;
mod mounts;
mod only_copies;
mod plan;
mod policy;
mod quiet;
mod recording;
mod retired_archives;
mod scrubbing;
mod steps;
mod survey;
mod tier;

use chunkcast_client::{ErrorKind, Run};

pub use chunkcast_archive::Place;

pub use self::archiving::{Unreadable, archive};
pub use self::by_hand::{Threads, withdraw_findings};
pub use self::copying::Progress;
pub use self::evicting::{evict, own_archive};
pub use self::lasting::Risks;
pub use self::metrics::Metrics;
pub use self::policy::Policy;
pub use self::scrubbing::check as scrub;
pub use self::tier::Tier;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Cluster(#[from] chunkcast_client::Error),
    #[error(transparent)]
    Archive(#[from] chunkcast_archive::Error),
    #[error("{0} is there already, with other bytes; move it away, or choose another place")]
    InTheWay(String),
    #[error("{0} has no archive; make one with `chunkcast archive`")]
    NotArchived(Run),
    #[error(
        "{run} is archived only as a part of {outer}; evict that, or archive this run by itself"
    )]
    ArchivedWithin { run: Run, outer: Run },
    #[error("{run} was evicted as a part of {outer}, so only that can be archived anew")]
    EvictedWithin { run: Run, outer: Run },
    #[error("the archive lacks {0}, which the cluster has; archive the run again")]
    Incomplete(chunkcast_client::ChunkId),
    #[error(
        "the cluster and the archive have other bytes for {0}. `archived get` reads the archive's. \
         To keep both, archive the run at another place"
    )]
    Rivals(chunkcast_client::ChunkId),
    #[error(
        "the archive at {place} has other bytes for {id}, and chunks that the cluster lacks, so one \
         archive of both could mix two measurements. Copy the run to a new name; `archived get` \
         reads the former one"
    )]
    Mixture { id: chunkcast_client::ChunkId, place: String },
    #[error("another order for the run came first, and its archive is now at {0}")]
    Overtaken(String),
    #[error(
        "the cluster has lost chunks that the archive at {place} has; evict {run} to read them"
    )]
    Shrunk { run: Run, place: String },
    #[error(
        "{place} has an archive of this name with {id}, which this cluster lacks or has other bytes \
         for. If it is another cluster's, choose another place. If `recover` has lost the chunk, put it \
         back from `chunkcast archived unpack`"
    )]
    Occupied { place: String, id: chunkcast_client::ChunkId },
    #[error(
        "the earlier archive of {run} may have chunks that `recover` has lost, and cannot be read: \
         {why}. If it is gone for good, archive {run} with --give-up-old"
    )]
    Unchecked { run: Run, why: chunkcast_archive::Error },
    #[error(
        "a file system seems not to be mounted, since {why}. Mount it, or if this is the right \
         place, run `mkdir -p -m 700 {mark}`"
    )]
    Unmounted { why: String, mark: String },
    #[error(
        "a symbolic link leads to {}, whose files may be those that were put. If they are the \
         archive's own, run `mkdir -m 700 {mark}`",
        folder.display()
    )]
    Borrowed { folder: std::path::PathBuf, mark: String },
    #[error(
        "{0} is there already, but a symbolic link leads to it, so it may be the file that was put; \
         choose another place"
    )]
    Linked(String),
    #[error("the run has changed while it was compared with its archive; try again")]
    Changed,
    #[error("{0} and {1} lead to the same folder or bucket, so they would hold only one copy")]
    SamePlace(String, String),
    #[error("a client may still be writing to the run")]
    InUse,
    #[error(
        "{} is on the root file system or in memory, where a missing mount or a reboot loses it. Mount \
         the archive's disk. If the place is right, pass --system-disk, or set `system_disk = true` in \
         the rule of `tier`",
        .0.display()
    )]
    OnSystemDisk(std::path::PathBuf),
    #[error(
        "a lifecycle rule at {place} will delete the archive ({expiry}). Remove that rule. If the run is \
         meant to expire, pass --may-expire, or set `may_expire = true` in the rule of `tier`"
    )]
    Expires { place: String, expiry: String },
}

impl Error {
    pub fn kind(&self) -> ErrorKind {
        match self {
            Error::Cluster(error) => error.kind(),
            Error::Archive(chunkcast_archive::Error::BadPlace(_))
            | Error::NotArchived(_)
            | Error::OnSystemDisk(_)
            | Error::SamePlace(..)
            | Error::Expires { .. }
            | Error::EvictedWithin { .. }
            | Error::ArchivedWithin { .. } => ErrorKind::BadInput,
            Error::Archive(_)
            | Error::Incomplete(_)
            | Error::Unchecked { .. }
            | Error::Unmounted { .. }
            | Error::Borrowed { .. }
            | Error::Linked(_)
            | Error::InUse
            | Error::Changed => ErrorKind::Unavailable,
            Error::InTheWay(_)
            | Error::Rivals(_)
            | Error::Mixture { .. }
            | Error::Overtaken(_)
            | Error::Shrunk { .. }
            | Error::Occupied { .. } => ErrorKind::Conflict,
        }
    }
}
