//! What travels on streams.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Admission, Advance, Archived, Bar, BeamlineVitals, Branch, CatalogueEntry, CatalogueNews,
    CatalogueSynced, Chunk, ChunkId, Claims, Cursor, CustodyStatus, Doubt, EvictedRun, FollowPage,
    Founding, GroupReply, GroupRequest, Lapse, LogPosition, MapUpdate, Member, Outcome, Quota,
    QuotaUse, Receipt, Record, RecoveryReply, RecoveryRequest, Refusal, Registration, Restriction,
    RestrictionGossip, Retirable, RetiredPage, Retirement, Run, RunPage, RunState, Seat, ServerId,
    ServerProgress, ServerSites, Session, SignedDecision, SignedRestriction, Site, Space, Suspects,
    Vitals,
};

/// The most records in one [`Reply::Listed`].
pub const MAX_PAGE_RECORDS: u32 = 4096;
/// The most IDs in one [`Request::Lookup`]. At their greatest length they fill half of a message.
pub const MAX_LOOKUP_IDS: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// The first message to a voter from a server or client. The voter answers with what is new in
    /// the map and a `Pong`, and from then on sends the map and its status whenever they change.
    Attach {
        map_version: u64,
        /// The log that the version is of. A voter of any other sends its whole map.
        founding: Option<Founding>,
    },
    /// The sender now uses another voter, and keeps this stream in reserve. The voter sends nothing
    /// unasked until `Activate`.
    Standby,
    /// Ends `Standby`. It is answered like a `Ping`.
    Activate,
    /// Asks a voter, or a holder that is read from, for a `Pong`. From a server to its voter it is
    /// also its sign of life.
    Ping,
    /// Exactly one answers each `Attach`, `Activate` and `Ping`, in their order.
    Pong {
        status: LeaderStatus,
        /// How long ago the voter last had proof that it was connected to a majority of the voters.
        majority_age_ms: Option<u32>,
    },
    /// It comes unasked, so it does not show that the voter hears us.
    StatusChanged(LeaderStatus),
    Map(MapUpdate),

    /// With where the server's stores lie, by disk, if it knows that.
    Register(Registration, Vec<Option<Site>>, crate::Build),
    Admitted {
        nonce: u64,
        admission: Admission,
    },
    /// Each claim gets an outcome, unless the voter's [`LeaderStatus`] shows that it may be lost.
    Claims(Claims),
    /// Outcomes, by claim number, in the log's order.
    Outcomes {
        session: Session,
        outcomes: Vec<(u64, Outcome)>,
    },
    /// The server was fenced, or claimed in a session that is not its newest.
    SessionEnded {
        session: Session,
    },
    /// Advice to a server: these chunks are short of copies, so fetch and claim them. The most
    /// urgent come first.
    Rebuild(Vec<Record>),

    Request {
        number: u64,
        request: Request,
    },
    Reply {
        number: u64,
        reply: Reply,
    },

    /// Between voters, who alone know its format.
    Voter(Bytes),

    /// From a server, repeated: it keeps this many copies that the log cannot account for.
    Unexplained {
        copies: u64,
    },
    /// To a server: other copies have taken the places of its copies of these chunks. This is only
    /// a hint to claim them again, and it may be lost.
    Replaced(Vec<Chunk>),
    /// From a server, when it changes: how much room it has.
    Space(Space),
    /// To a writer, when it attaches and when the list changes: the servers that have no room.
    FullServers(Vec<ServerId>),
    /// From a server to a successor log, repeated: all its marked copies have been settled, and if
    /// `complete`, its unmarked ones too.
    Reported {
        session: Session,
        complete: bool,
        /// Sites from an earlier log, which the successor has not confirmed. The report is not taken
        /// while a store lacks one of these mounts.
        sites: Vec<ServerSites>,
    },
    /// The log has committed the end of the server's report.
    ReportTaken,
    /// From a server that has a seat by the map, to each voter that has no leader: its folder holds
    /// no voter or a damaged one, so there is no use in waiting for one.
    SeatIsEmpty,
    /// From a server, whenever its route to the log, its session or its position's epoch changes.
    Progress(ServerProgress),
    /// To a server, before the decisions that they cover: entries of the log, the newest last. The
    /// server moves on to that one only if one of them covers its own position.
    Positions(Vec<LogPosition>),
    /// Answers the `Progress` with this number: the log has had later claims in that session, so the
    /// server was resumed from a snapshot of its memory.
    WentBack {
        number: u64,
    },
    /// To a server: the parts of the [receipts](crate::Receipt) that go with the next `Outcomes`.
    Receipts {
        /// `None` if it is the last that this stream has carried.
        voucher: Option<Bytes>,
        branches: Vec<Branch>,
    },
    /// To a server: a successor log has only its word for these. It is repeated until that changes.
    ShowReceipts(Vec<ChunkId>),
    /// Answers that, for each chunk that has one. A reader sends it just before a `ReadCommitted`.
    Proof(Chunk, Receipt),
    /// To a server, to keep: all that the log has when it attaches, and then what changes.
    Sites(Vec<ServerSites>),
    /// To a server, repeated: the log waits for servers to save a position at or after this index.
    SavePosition {
        index: u64,
    },
    /// To a server, whenever the catalogue grows or becomes firmer, and in answer to `Synced`.
    Catalogue(CatalogueNews),
    /// From a server, when that changes, and repeated while it waits for an entry to become firm.
    Synced(CatalogueSynced),
    /// Answers `SavePosition`, once it is durable.
    PositionSaved(LogPosition),
    /// To a server: some claims that were called pending were not counted, and would be now.
    RepeatPendingClaims,
    /// To a server that owes a successor its report, repeated: in which of these runs has it no copy
    /// from an earlier log?
    SearchRuns(Vec<Run>),
    /// Answers that. `sites` are those of `Reported`.
    LacksRuns {
        session: Session,
        runs: Vec<Run>,
        sites: Vec<ServerSites>,
    },
    /// To a client, in place of all else. The stream is closed soon after.
    KeyLapsed {
        at: ServerId,
        lapse: Lapse,
    },
    /// Between a voter and any server, either way.
    Restrictions(RestrictionGossip),
    /// From a server, after each `Pong`: only a shortage of descriptors or memory stops its voter, so a
    /// new seat would be of no use to it.
    VoterInShortage,
    /// To a client, in place of all else, before the stream is closed: this port has as many streams
    /// of its key, or of all clients, as it takes.
    TooManyStreams,
    /// From a client, on each stream to a voter and at each change: all the runs that it holds.
    Holds(crate::Holds),
    /// To a server, just before the `Admitted` with this nonce: by disk, the last marks that its claims
    /// rested on. The log has seen that the disks are no shorter, and the server checks their content.
    ClaimedMarks {
        nonce: u64,
        marks: Vec<crate::Mark>,
    },
    /// Between a client and a server, on any stream. No core sees it.
    Rekeying(crate::Rekeying),
    /// From a writer, to the voter that it uses.
    WriterReport(Box<crate::WriterReport>),
    /// From a client, to the voter that it uses, in place of `Holds`. Since version 2.
    HoldPage(Box<crate::HoldPage>),
    /// To a server, before it hears that it is listed: the log lacks its marked copies. A walk from before
    /// its last session expiry does not count. This needs version 2.
    ReportOwed {
        session: Session,
    },
}

/// How a voter sees the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderStatus {
    /// The term of a leader that is in touch with a majority and with this voter, if there is one.
    /// When it changes, claims on their way may have been dropped.
    pub leader_term: Option<u64>,
    /// The log has more to order than it can. Servers refuse new writes as busy.
    pub overloaded: bool,
    /// The voters' disks are nearly full. Servers refuse new writes for want of space.
    pub full: bool,
    /// The log may have lost commits. Servers refuse writes as unavailable.
    pub in_doubt: bool,
    /// Rises whenever this voter may have lost a command or skipped an outcome for any other reason
    /// than a new leader. A voter never loses either silently, so nobody repeats them on a timer.
    pub losses: u32,
    /// There is no leader for the reason of [`ClusterStatus::awaited_voters`].
    pub awaits_voters: bool,
    /// The log is new, and waits to hear from servers that may be following another. It takes no
    /// unknown ID, and its placements are not the last word.
    pub shut: bool,
    /// It is a shut successor that has heard from every server, and takes IDs in runs that none has.
    pub takes_new_runs: bool,
    /// The log is a shut successor, and lacks a majority of the servers or of the former voters.
    pub in_minority: bool,
    /// Why the log calls no ID `not-found`, and why it is `shut` if it is.
    pub wait: Option<Wait>,
    /// Servers that the log awaited at its founding, and that have come with disks of another. A
    /// writer asks them about each ID. With a third, the log is shut.
    pub foreign: [Option<ServerId>; 2],
    /// Writers leave so many milliseconds between their [`Request::Lookup`]s, unless one is full.
    pub check_gap_ms: u8,
    /// The leader commits, and this voter gets none of that. Nodes use another if they can.
    pub is_left_behind: bool,
    /// The cluster runs this version or a later one, and most servers have saved the order for it.
    pub version: crate::Version,
}

impl LeaderStatus {
    /// Whether another log may be live, and have retired a chunk that this one has.
    pub fn may_have_a_rival(&self) -> bool {
        self.shut && !self.takes_new_runs
    }
}

/// The most runs in a [`Message::SearchRuns`].
pub const MAX_ASKED_RUNS: usize = 1024;

/// What a log that has a leader waits for, and how an operator ends that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Wait {
    #[error(
        "a new log cannot know that it is the first until all of its servers have started. \
         Start those that `status` names, or name any that are gone for good in \
         `chunkcast recover --lost`"
    )]
    Founding,
    #[error(
        "the log restarted on disks that could be old, and waits for the servers to confirm it. \
         `status` names the silent ones. Start any that is off. If no voter's folder was restored, \
         `chunkcast resume` goes on without them"
    )]
    RollCall,
    #[error(
        "the log is being recovered, and waits for every server and disk to report. Start those \
         that `status` names and run `chunkcast recover` again, or name any that are gone for good \
         in `chunkcast recover --lost`"
    )]
    Recovery,
    #[error(
        "the log lacks commits that servers know of, as when voters' folders were put back. Run \
         `chunkcast recover`"
    )]
    WentBack,
    #[error(
        "servers that `status` names hold chunks from before a second `init`, and may have this \
         one. Follow the runbook on `foreign-servers`, or give their chunks up: stop them, and \
         name them in `chunkcast recover --lost`"
    )]
    Foreign,
    /// Only clients say this.
    #[error(
        "the run is evicted, and its archive is damaged or out of reach from here. `chunkcast stage \
         RUN` says where it is, and `chunkcast archived verify` what is wrong with it"
    )]
    Archive,
    /// Only clients say this too.
    #[error(
        "a recovery may have lost chunks here, so unknown IDs are neither denied nor written. Bring back \
         the disks that `status` names. Or give those chunks up: `chunkcast recover --adopt PREFIX` \
         closes the run to new IDs, and `--reopen PREFIX` leaves it writable"
    )]
    Doubt,
    /// And this.
    #[error("the servers run {0}. Upgrade the older side")]
    OtherRelease(crate::OtherRelease),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// To a voter. Answered as of a moment after it arrived, with a majority's word.
    Locate(ChunkId),
    /// To a voter, likewise: IDs that start with `prefix` and sort after `after`.
    List {
        prefix: String,
        after: Option<ChunkId>,
        limit: u32,
    },
    /// To a voter, likewise: the IDs that start with `prefix` among the next commits.
    Follow {
        prefix: String,
        from: Cursor,
        after: Option<ChunkId>,
    },
    /// `Follow`, from a follower that has seen all before `from`. The voter holds it until it knows of
    /// a newer commit under `prefix`, or for `hold`, within [`FOLLOWER_HELD`](crate::timeouts::FOLLOWER_HELD).
    FollowWhenNew {
        prefix: String,
        from: u64,
        hold: std::time::Duration,
    },
    /// To a voter, from an admin: delete a run, and refuse its IDs for ever. If there is no such
    /// chunk, nothing happens and the answer is `Located(None)`.
    Retire(Retirement),
    /// To a voter.
    Status,
    /// To a server: the bytes of a chunk that it knows to be committed.
    Read(Chunk),
    /// To a server, from an admin: verify every copy now. Answered when each damaged one is known
    /// to the log.
    Scrub,
    /// To a server or a voter, from a reader that has no majority: which of these IDs it knows by
    /// itself to be committed. A server knows only of its own copies. If it finds none and could
    /// not ask every disk, it refuses as unavailable.
    Lookup(Vec<ChunkId>),
    /// To a server: its last known map, for a peer that finds no voter.
    Map,
    /// To a voter, from a server or an admin: the entries of the catalogue from this number on.
    Catalogue {
        from: u64,
    },
    /// To a server, from an admin: delete the copies that the log cannot account for.
    Discard,
    /// To a server: what it tells an operator about itself.
    Vitals,
    /// To a server: the same by beamline.
    Beamlines,
    /// To a server, from an admin: keep this, and pass it on. The answer is `Done` once it is saved.
    Restrict(Box<SignedRestriction>),
    /// To a server, from an admin: all those that it has.
    Restrictions,
    /// To a voter, like `List`: the quotas that bound any ID with this prefix, and those that did.
    Quotas {
        prefix: String,
    },
    Recovery(RecoveryRequest),
    /// To a voter, like `List`: the runs directly within a run, or the outermost ones.
    Runs {
        within: Option<Run>,
        after: Option<Run>,
    },
    /// To a voter: is there anything under this name to retire? It changes nothing. The answer is
    /// `Retirable`, or else `Located(None)`.
    FindRetirable(Retirable),
    /// To a server that has answered `Read` with `Undecided`. It counts only just after the chunk's
    /// [`Message::Proof`], unless it comes from a server or an admin, who may read any copy.
    ReadCommitted(Chunk),
    /// `Read`, or `ReadCommitted`, of only the [slice](crate::Slice::covering) that covers `range`.
    ReadSlice {
        chunk: Chunk,
        range: Range<u64>,
        committed: bool,
    },
    /// To a voter, from a writer: these holders have not confirmed their copies, and fresh ones may
    /// take their places. The answer is `Done` once the log has that.
    Suspect(ChunkId, Suspects),
    /// To a server: whether each of its copies has a receipt that a reader can check, if the reader's
    /// cluster file has these `voters`.
    HasReceipts(Vec<ServerId>),
    /// To a voter, from an admin: like `Retire`, but also if nothing is stored under the name.
    RetireEvenIfAbsent(Retirement),
    /// To a voter, like `List`: the retired runs that start with `prefix`, and hold `from` or sort
    /// after it.
    RetiredRuns {
        prefix: String,
        from: String,
    },
    /// `Locate`, from a writer whose chunk a server has called [barred](crate::Verdict::Barred). The
    /// answer is `Barred` in place of `Located(None)`, if that is so.
    WhyBarred(Chunk),
    /// To a voter, like `List`.
    Versions,
    /// To a voter, from an admin. The answer is `Done` once most servers have the order, or else
    /// `Versions`, which shows who lacks the version.
    Activate(crate::Version),
    /// To a voter, like `List`.
    RunState(Run),
    /// To each voter, from an admin: the holds under this prefix that its own clients have told it.
    Holds {
        prefix: String,
    },
    /// To a voter, from an admin: what a scrub has found, for the status. In version 1 it goes to each
    /// voter, which keeps it in memory.
    NoteArchive {
        archive: crate::ArchiveAt,
        is_damaged: bool,
    },
    /// To a voter, like `List`: the next evicted run that may have IDs which start with `prefix`.
    EvictedRun {
        prefix: String,
        after: Option<Run>,
    },
    /// To a voter.
    FollowerGroup(GroupRequest),
    /// To a voter, like `List`: the next run within this one that was ever archived by itself.
    ArchivedRun {
        within: Run,
        after: Run,
    },
    /// To a voter, from a writer that was told [`Reply::Withdrawn`] and still wants the chunk stored.
    /// The answer is `Located(None)` once claims for it count again.
    Readmit {
        chunk: Chunk,
        withdrawn_at: u64,
    },
    /// To a server, from an admin.
    StandingOrders,
    /// Of a page of `List`, the last record and those with a damaged copy. The holder of such a copy has
    /// the incarnation 0, which no disk has.
    Damaged {
        prefix: String,
        after: Option<ChunkId>,
    },
    /// To a voter, from an admin: start or stop emptying a server. The order counts only while the map
    /// has this version, so that no late copy of it undoes a later order. The reply is the map if that
    /// has another version. It is `Done` once the map has moved on, by this order or otherwise.
    DrainAsOf {
        server: ServerId,
        draining: bool,
        map_version: u64,
    },
    /// To a voter, like `List`: the doubts that touch IDs with this prefix.
    Doubts {
        prefix: String,
        after: Option<Doubt>,
    },
    /// `List`, of the records that the log has, although it may lack others. It leaves archives out.
    ListKnown {
        prefix: String,
        after: Option<ChunkId>,
    },
    /// To a voter, from an admin who has looked at the log while it had `adopted` so many chunks. The answer
    /// is `Done` once the decision is firm. It is `Doubtful` if a server is reporting, or has brought more.
    Decide {
        decision: SignedDecision,
        adopted: u64,
    },
    /// To a voter, which needs no majority for it: its signed word that the chunk is committed.
    Receipt(Chunk),
    /// To each voter: the last reports of the writers that use it, and that this key may know of.
    Writers,
    /// To a voter, like `List`, from an admin: the log's holds under this prefix. Since version 2.
    HeldRuns {
        prefix: String,
        after: Option<u64>,
    },
    /// To a voter, from a reader that has no majority: the archive of the evicted run around this ID, if
    /// its own table has one. Since version 2.
    KnownEviction(ChunkId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// `None` is a current majority's word that the ID is not committed.
    Located(Option<Record>),
    Listed {
        records: Vec<Record>,
        more: bool,
    },
    Followed(FollowPage),
    RetiredRuns(RetiredPage),
    /// The ID or the prefix lies in a retired run.
    Retired,
    /// Answers `Lookup`. A placement may have a later generation, and an ID that is left out may be
    /// committed all the same.
    Unconfirmed(Vec<Record>),
    Status(Box<ClusterStatus>),
    Done,
    Bytes(Bytes),
    Map(MapUpdate),
    Refused(Refusal),
    /// Consecutive entries. The log numbers them from 0.
    Catalogue {
        epoch: Option<Founding>,
        first: u64,
        page: Vec<CatalogueEntry>,
    },
    Vitals(Box<Vitals>),
    Beamlines(Vec<BeamlineVitals>),
    /// The cursor lies beyond the `newest` commit, so this log never gave it out.
    CursorInFuture {
        newest: u64,
    },
    Restrictions(Vec<Restriction>),
    Quotas(Vec<QuotaUse>),
    Recovery(RecoveryReply),
    Runs(RunPage),
    /// The name has chunks, or is retired already.
    Retirable,
    /// The server has a good copy, but has not heard whether the chunk is committed.
    Undecided,
    /// The part has a [pin](Retirable::pin), and was not retired.
    Pinned,
    HasReceipts(bool),
    Barred(Bar),
    RunState(Box<RunState>),
    Holds(crate::HeardHolds),
    EvictedRun(Option<EvictedRun>),
    /// The ID, or the run that was asked about, lies in an evicted run. Only this archive knows more.
    Evicted(Box<Archived>),
    /// `Listed`, where these evicted runs lie before or among the records. If there are `more`, they
    /// follow the last record and the last of these runs.
    ListedBesideArchives {
        records: Vec<Record>,
        evicted: Vec<Archived>,
        /// Those of these runs that are only archived. A recovery has lost chunks that their archives have.
        short: Vec<Run>,
        more: bool,
    },
    FollowerGroup(GroupReply),
    ArchivedRun(Option<Run>),
    /// Answers `WhyBarred`: the chunk fits its quotas now, but the entry at this index has refused it.
    Withdrawn {
        at: u64,
    },
    /// What `recover` must know of a server's restrictions.
    StandingOrders {
        dismissals: Vec<SignedRestriction>,
        /// Those that new keys have voided, and that no admin has set again.
        void_quotas: Vec<(Run, Quota)>,
    },
    /// An empty page is the end.
    Doubts(Vec<Doubt>),
    Versions(crate::VersionStatus),
    /// `None` if the voter's own table lacks the chunk.
    Receipt(Option<Box<Receipt>>),
    Writers(crate::ReportedWriters),
    /// If there may be more, `next` is the `after` of the next request.
    HeldRuns {
        holds: crate::Holds,
        next: Option<u64>,
    },
    /// The run may have been retired or moved since.
    KnownEviction(Option<Box<Archived>>),
}

/// The cluster's health, as the leader sees it, or as one voter does when there is no leader.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub leader: Option<ServerId>,
    pub term: u64,
    pub seats: Vec<Seat>,
    /// How many voters the cluster keeps, if it has the servers.
    pub wanted_seats: usize,
    /// Three voters that have been four: the log stops without any one of them.
    pub needs_every_voter: bool,
    /// Servers that are not heard, and may be attached to another voter or on their way to one.
    pub unknown_servers: Vec<ServerId>,
    /// Servers whose seats are silent, behind or damaged. Such a server may be up, with a new disk.
    pub absent_voters: Vec<ServerId>,
    /// A majority runs, but some of it may be on old disks. There is no leader until these servers'
    /// voters answer, or an operator vouches for the disks.
    pub awaited_voters: Vec<ServerId>,
    /// For how long all of those have been silent, or all the servers that a roll call awaits.
    pub awaited_for: std::time::Duration,
    /// Servers whose voters have nearly filled their disks.
    pub voters_short_of_space: Vec<ServerId>,
    /// So many have that new writes are refused.
    pub log_is_full: bool,
    pub servers: Vec<ServerStatus>,
    pub groups: u32,
    pub chunks: u64,
    pub bytes: u64,
    /// Rises by one with each chunk that is committed. Unlike `chunks`, it never falls.
    pub commits: u64,
    /// The claims that wait for others, and those that servers owe for their replaced copies.
    pub pending_claims: u64,
    /// Log entries that placed at least one chunk.
    pub batches: u64,
    /// Leaders that the log has had.
    pub leaders: u64,
    pub healing: Healing,
    /// Some of the archives that scrubs have found damaged.
    pub damaged_archives: Vec<crate::ArchiveAt>,
    pub custody: CustodyStatus,
}

impl ClusterStatus {
    /// Whether nothing is known of a server that is not up.
    pub fn is_unknown(&self, server: &ServerStatus) -> bool {
        self.unknown_servers.contains(&server.member.location.server)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerStatus {
    pub member: Member,
    /// The process that the log has registered was heard from lately.
    pub up: bool,
    /// The newest that the log has given it.
    pub session: Session,
    /// As it last reported, if it is up.
    pub space: Option<Space>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Healing {
    /// Whether the counts below reflect every failure that the log knows of.
    pub surveyed: bool,
    /// Chunks by how many sound copies they have left: none, one, two.
    pub short: [u64; 3],
    /// Whole chunks that still have a copy on a draining server, and its claims that may yet commit.
    pub to_move: u64,
    /// Copies rebuilt or moved since the founding.
    pub rebuilt: u64,
    pub balance: Balance,
    pub advances: Advances,
}

/// The jobs that are under way, counted from this leader's first look at each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advances {
    /// In copies.
    pub rebuilding: Option<Advance>,
    /// In chunks.
    pub draining: Option<Advance>,
    /// In copies that move to other racks.
    pub spreading: Option<Advance>,
    /// In bytes.
    pub levelling: Option<Advance>,
}

/// What is left to move among the copies of whole chunks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balance {
    /// Whether the leader has looked at the racks of every chunk.
    pub counted: bool,
    /// Whether `in_one_rack` is complete all the same, because an earlier leader had left none.
    pub began_spread: bool,
    /// Chunks with all their copies in one rack, although servers of another are in use.
    pub in_one_rack: u64,
    /// Likewise in two, although there is a third.
    pub in_two_racks: u64,
    /// What full servers have yet to hand to emptier ones.
    pub bytes_to_level: u64,
}

impl Balance {
    /// Whether it is known that no rack of several holds all of a chunk.
    pub fn survives_a_rack(&self) -> bool {
        (self.counted || self.began_spread) && self.in_one_rack == 0
    }

    pub fn is_at_rest(&self) -> bool {
        self.counted && [self.in_one_rack, self.in_two_racks, self.bytes_to_level] == [0; 3]
    }
}
