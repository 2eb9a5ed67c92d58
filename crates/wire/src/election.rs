//! What `chunkcast recover` asks of servers and voters, and what they answer.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    ClusterId, DEFAULT_RUN_DEPTH, DiskCatalogue, DiskName, DiskNumber, Founding, MapUpdate,
    RecoveryStep, RetirementVerifier, SavedPage, Scope, ServerId, ServerSites, Site, Space,
    VoterCertificate, VoterState, codec,
};

/// An admin signs for an epoch before its first voter is chosen, with a voter certificate for this.
pub const NO_SERVER: ServerId = ServerId(u16::MAX);

/// The most scopes in [`StoppedVoter::unsettled`].
pub const MAX_UNSETTLED_SCOPES: usize = 256;

/// Only an admin may ask these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryRequest {
    /// To a server. It changes nothing.
    Describe,
    /// To a server: obey no log before this one ever again, and stop any such log's voter. The answer is
    /// `Busy` until that is durable, and `Unavailable` if it has promised as many recoveries before.
    Promise { epoch: Founding, signed: VoterCertificate },
    /// To a server: follow this successor. If the map's seat is the server's, it starts the successor's
    /// first voter, from the table of its old one if `from_table`. The answer is `Busy` until every
    /// disk names the successor.
    Succeed { map: MapUpdate, from_table: bool, doubting: Box<Doubting> },
    /// To a server: the catalogue of one of its disks, from this offset on. The first is 0.
    ReadCatalogue { disk: DiskNumber, offset: u64 },
    /// To a voter. [`RecoveryStep::Shrink`] is refused.
    Step(RecoveryStep),
    /// The same, if the voter is of this log.
    StepOf(Founding, RecoveryStep),
    /// To a voter: take [`RecoveryStep::Shrink`], which the authority has signed for the voter's log.
    GiveUp { given_up: GivingUp, signature: Bytes },
    /// To a voter that has restarted and waits for these: no running voter's disk is an old copy.
    ExcuseVoters(Vec<ServerId>),
    /// To a voter of a successor: the admin's signature for this log, in place of one that is void.
    Certify(VoterCertificate),
}

/// What a successor begins its doubts from, besides its table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubting {
    pub run_depth: u8,
    /// The [`StoppedVoter::unsettled`] of all who have promised.
    pub unsettled: Vec<Scope>,
}

impl Default for Doubting {
    fn default() -> Doubting {
        Doubting { run_depth: DEFAULT_RUN_DEPTH, unsettled: Vec::new() }
    }
}

/// The servers and single disks that are lost for ever, because the others are no majority.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GivingUp {
    pub servers: Vec<ServerId>,
    pub disks: Vec<(ServerId, DiskName)>,
}

impl GivingUp {
    pub fn statement(&self, cluster: ClusterId, log: Founding) -> Vec<u8> {
        let mut statement = format!("chunkcast 1 giving up\ncluster {cluster}\n").into_bytes();
        codec::encode_into(&(log, self), &mut statement);
        statement
    }

    pub fn is_signed(&self, log: Founding, signature: &[u8], by: &RetirementVerifier) -> bool {
        by.is_by_authority(&self.statement(by.cluster(), log), signature)
    }
}

/// A working disk, as its server describes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DescribedDisk {
    pub number: DiskNumber,
    /// Where its store lies now.
    pub site: Option<Site>,
    /// No log has ever admitted it.
    pub is_empty: bool,
}

/// What a server has once no earlier log can change it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    pub catalogues: Vec<DiskCatalogue>,
    pub stopped: StoppedVoter,
    pub space: Option<Space>,
    pub voter: VoterState,
}

/// What is left in the folder of the server's voter, if it had one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoppedVoter {
    pub table: Option<VoterTable>,
    /// Where the IDs lie that the folder names besides that table. Their chunks may have been acknowledged.
    pub unsettled: Vec<Scope>,
}

/// The table of a voter that has stopped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterTable {
    pub log: Founding,
    /// If `log` took over a table and its own first entry never became firm, the epoch of that table.
    pub continues: Option<Founding>,
    /// It reflects the log up to this index.
    pub applied: u64,
    /// Of its map. They show that its server had a seat.
    pub voter_certificates: Vec<VoterCertificate>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryReply {
    /// `map.founding` is the log that the server's disks belong to, or have been promised to.
    Server {
        map: Box<MapUpdate>,
        disks: Vec<DescribedDisk>,
        catalogues: Vec<DiskCatalogue>,
        /// Its copy of the log's.
        known_sites: Vec<ServerSites>,
        voter: VoterState,
    },
    Promised(Box<Promise>),
    Catalogue(SavedPage),
}
