//! Flaws planted on purpose, to prove that the tests which defend against them can fail.
//!
//! Without the `plant` feature, which only tests turn on, [`planted`] is the constant `false`.

use serde::Deserialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Flaw {
    ClaimBeforeFsync,
    FreeOnLocalTimeout,
    NotFoundFromLaggingVoter,
    WipedVoterVotes,
    /// `recover` inherits the worst catalogue among the promises.
    ShortestCatalogueWins,
    DuplicateClaimCounts,
    ServeBeforeCommit,
    // The next twelve are flaws of a detector's receiver.
    MessageLeavesMemoryUnsynced,
    FailedSyncCounts,
    FailedResendLeavesTheSpool,
    ConflictCountsAsStored,
    SeriesIsWrittenUnnoted,
    VerdictIgnoresPending,
    SeriesOutlastsItsConnection,
    SeatNeedsNoProof,
    StalledReceiverIsSilent,
    ReceiverTrustsTcpProbes,
    ReceiverHangsUp,
    ReceiverLeavesAtOnce,
    /// Every receiver NACKs every gap at once, and the writer answers each NACK.
    NoNackSuppression,
    /// An entry of the catalogue is firm as soon as it is committed.
    OrdersNeedNoMajority,
    /// Writers ignore credit.
    NoRateControl,
    /// One log entry and one fsync for each claim, and no bound on those that wait.
    NoBatching,
    /// A retry is acknowledged on the word of the log, although holders stay silent.
    RetryTrustsSilentHolders,
    /// A writer opens every write at once, each in a transfer of its own that polls for itself. Its patience
    /// does not grow, and its repeated questions are not spread.
    NoWriteWindow,
    /// A write that committed its chunk is acknowledged although holders stay silent.
    FirstAttemptTrustsSilentHolders,
    /// A holder that has confirmed its copy is not asked again, however long the others take.
    ConfirmationsNeverAge,
    /// A holder that is asked again goes by its note, although it has found the copy damaged.
    NoteVouchesForDamagedCopy,
    /// A holder repeats its verdict to a writer that polls, although it has found the copy damaged since.
    VerdictOutlivesItsCopy,
    /// A restarted voter that has waited for a while takes the word of others that have not recovered.
    OldDisksVouchAfterGrace,
    /// A voter ignores the note which shows that its disk is not old.
    EveryRestartIsSuspect,
    /// No root is doubtful once the silent servers are declared lost.
    LostDisksEndDoubt,
    /// An old mark counts at once, whatever a missing disk may hold, and leaves a seal its count.
    OldMarksCount,
    /// `tier` takes every run for free of holds.
    TierIgnoresHolds,
    /// `tier` takes a run for quiet by its own calendar and the leader's.
    TierTrustsCalendars,
    /// A run is evicted although its archive has not been read.
    EvictionTrustsTheArchive,
    /// A group's worker acknowledges a delivery as soon as it has read it.
    WorkerAcksOnReading,
    /// A node writes its newest version before that is active.
    NewBuildWritesNewVersion,
    /// A server answers every client in the active version.
    OldClientsGetNewAnswers,
    /// A version is activated although some servers lack it.
    ActivationAwaitsNobody,
}

#[cfg(not(feature = "plant"))]
pub const fn planted(_: Flaw) -> bool {
    false
}

#[cfg(feature = "plant")]
pub use active::{plant, planted};

#[cfg(feature = "plant")]
mod active {
    use std::cell::Cell;

    use serde::Deserialize;
    use serde::de::value::{Error, StrDeserializer};

    use super::Flaw;

    thread_local! {
        static PLANTED: Cell<Option<Flaw>> = Cell::new(from_environment());
    }

    fn from_environment() -> Option<Flaw> {
        let name = std::env::var("CHUNKCAST_PLANT").ok()?;
        let flaw = Flaw::deserialize(StrDeserializer::<Error>::new(&name));
        Some(flaw.expect("CHUNKCAST_PLANT names a flaw"))
    }

    /// Plants a flaw on this thread. `CHUNKCAST_PLANT=claim-before-fsync` does so on all.
    pub fn plant(flaw: Option<Flaw>) {
        PLANTED.set(flaw);
    }

    pub fn planted(flaw: Flaw) -> bool {
        PLANTED.get() == Some(flaw)
    }
}
