//! One seat on the placement log.
//!
//! [`VoterCore`] joins a Raft replica to the placement rule and serves both to the servers and
//! clients that attach to it. While it leads it also fences silent servers, expires unfinished
//! claims, keeps the seats filled and advises servers what to rebuild. `docs/internals/placement.md` lists
//! its messages and timers.
//!
//! Once it is open, the core neither reads nor writes a disk: it hands out [`Work`] for
//! [`VoterDisk::run`]. It only keeps counts in its [`BootNote`].

mod applier;
mod cadence;
mod channel;
mod check_pace;
mod claim_delays;
mod connections;
mod counts;
mod deferral;
mod entries;
mod folder;
mod follower_groups;
mod followers;
mod gauge;
mod headroom;
mod holds;
mod inspection;
mod intake;
mod leader;
mod lookahead;
mod node;
mod outcomes;
mod peers;
mod queries;
mod races;
mod receipts;
mod scrubber;
mod silences;
mod snapshot;
mod spaces;
mod succession;
mod survey;
mod voter_certificates;
mod voter_message;
mod work;
mod workers;
mod writer_reports;

use std::sync::Arc;
use std::time::Duration;

pub use chunkcast_consensus::{
    BLANK_NOTE, BootNote, MemoryNote, NOTED_COUNTS_BYTES, NoteBytes, OpenError, SEAT_FILE, seat_on,
};
use chunkcast_wire::{ClusterId, ClusterMap, RetirementVerifier, ServerId, VoterCertificateSigner};
pub use folder::{Genesis, found, has_damaged_table, inherit, join, table_digest};
pub use node::VoterCore;
pub use scrubber::is_damage;
pub use succession::{settle_table, succeed};
pub use work::{VoterDisk, Work, Worked};
pub use workers::{WORKERS, YIELDING_WORKERS, holds_up_commits};

#[derive(Clone, Debug)]
pub struct VoterConfig {
    pub cluster: ClusterId,
    pub me: ServerId,
    /// Where the others reach it, which the map may not know yet.
    pub listen: chunkcast_wire::Addr,
    pub verifier: RetirementVerifier,
    /// The server's own key.
    pub signer: Arc<dyn VoterCertificateSigner>,
    /// The map of the cluster file, which no server's word has gone into.
    pub configured: ClusterMap,
    /// Must differ at every opening.
    pub seed: u64,
    /// How long a server or a seat may be silent before it is replaced. The leader's value counts.
    pub repair_after: Duration,
    /// `None` leaves the number to the size of the cluster.
    pub seats: Option<usize>,
    /// Whether a roll call may do without some servers, on the word that no disk is restored from an image.
    pub copysets: bool,
    /// An operator's word that this disk is not an old copy, for when too few voters are left to
    /// confirm it. If the word is wrong, acknowledged writes can be lost.
    pub trust_disk: bool,
    /// Without one, every restart is taken for one on an old disk.
    pub note: Option<Arc<dyn BootNote>>,
}

impl VoterConfig {
    /// A server must not change the number by naming another rack, so only the cluster file's count.
    fn wanted_seats(&self, map: &ClusterMap) -> usize {
        let staying = map.members.iter().filter(|(_, member)| !member.draining);
        let listed = staying.clone().filter_map(|(&server, _)| self.configured.location(server));
        self.seats.unwrap_or(chunkcast_wire::seats_for(staying.count(), listed.map(|it| it.rack)))
    }
}

#[derive(Debug)]
pub enum VoterInput {
    Worked(Worked),
    /// The process is about to stop: if this voter leads, let another.
    HandOver,
    /// The calendar's time now, since 1970. It only dates records, which have no date until it comes.
    Calendar(Duration),
    /// The most that the voter's folder may take, if a setting limits that. The voter is short of
    /// space when it passes that, just as when its file system fills.
    Quota(Option<u64>),
    /// The hypervisor says that this machine was loaded from a snapshot. It must come before the next
    /// poll.
    Resumed,
}

#[derive(Debug)]
pub enum VoterEffect {
    /// To be run, and its result handed back as [`VoterInput::Worked`].
    Work(Work),
    /// Comes at least about twice a second. Chunks on the same disk should leave `reserve_bytes` free, on top
    /// of the `used_bytes` that the voter's folder takes now.
    Space { used_bytes: u64, reserve_bytes: u64 },
    /// The seat was removed, and its folder can go. The core does nothing more.
    Unseated,
    /// The disk failed, or the voter has gone back. The core does nothing more, and is to be opened
    /// again once its work is done.
    Failed(String),
}

type Out = chunkcast_wire::Outbox<VoterEffect>;

/// Disk work that a part of the voter hands out.
trait Submit {
    fn submit(self, out: &mut Out);
}

#[cfg(test)]
mod tests;

#[cfg(test)]
mod formats;
