//! The life of one copy: stored, claimed, and then noted or freed.
//!
//! ```text
//! Keep, Verify ──► Checking ──good──► Claimed ──holder──► Noting ──► at rest
//!                     │                  └──released──► Freeing ──► gone
//!                     └───bad──► Damaged ──released──► Freeing
//! ```
//!
//! A release that rests on the log having *no* record of these bytes, or no later one than the copy's
//! own mark, is not evidence against a copy that is marked committed: it is the log that has lost
//! something. So a release first goes through `Releasing`, which reads the mark.

mod damage;
mod inherited;
mod release;
mod table;
#[cfg(test)]
mod tests;
mod vouched;

use std::collections::VecDeque;

use ahash::HashMap;
use bytes::Bytes;
use chunkcast_store::{Done, Failure, Job, PartialRecord};
use chunkcast_transfer::Ticket;
use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{
    Chunk, ChunkId, ClaimKind, Digest, DiskNumber, Outcome, Placement, Receipt, Record, Refusal,
    Run, Stage, Suspects, Time, Verdict,
};
use smallvec::SmallVec;

use self::inherited::Inherited;
use self::table::Table;
use self::vouched::Vouched;
use super::claims::OpenClaims;
use super::jobs::{Disks, Jobs, Purpose};
use super::served::Served;

/// With this many copies waiting for the disk or the log, new writes are refused as busy.
pub const MAX_COPIES_IN_PROGRESS: usize = 16_384;
/// Beyond this a damaged copy is forgotten once the log has flagged it, so that a ruined disk takes
/// bounded memory. The log has it rebuilt all the same, and a later walk frees it.
const MAX_DAMAGED_REMEMBERED: usize = 2048;
/// Beyond this a reported copy is forgotten if the disk refuses its new note or its release. Its old
/// note still says that it is committed, so a later walk finds it.
const MAX_REFUSALS: usize = 2048;
/// Further writes of one chunk are refused as busy while this many wait for a job on it. If the bytes
/// are wrong, each is checked in turn.
const MAX_DEFERRED_WRITES: usize = 16;
/// The same while this many wait for the log's verdict on it.
const MAX_TICKETS: usize = 1024;

/// Why a copy is wanted.
pub enum Want {
    /// A writer sent these bytes, or with no ticket, the server fetched them to heal.
    Keep {
        bytes: Bytes,
        ticket: Option<Ticket>,
        suspects: Option<Suspects>,
        partial: Option<PartialRecord>,
        turn: Option<u64>,
    },
    /// Verify the copy on the disk and claim it. If it is released, these disks free theirs too.
    Reclaim(Disks),
    /// The same for a copy from before a recovery, which is marked committed with this placement.
    Report {
        placement: Placement,
        /// Otherwise only memory has the mark.
        is_noted: bool,
    },
    /// Verify the copy on the disk, and tell the log only if it is bad.
    Inspect,
    /// An admin has retired its run, and the signature is verified.
    Discard,
}

/// The copies that are not at rest. A copy leaves the disk only when the log releases it.
#[derive(Default)]
pub struct Copies {
    table: Table,
    pub claims: OpenClaims,
    pub served: Served,
    /// For the outcomes that are being taken, by the number of the claim.
    pub receipts: HashMap<u64, Receipt>,
    /// What to tell writers.
    pub reports: Vec<(Ticket, Stage)>,
    /// The copies for which a verdict that has yet to reach its writer no longer holds.
    pub retractions: Vec<Digest>,
    /// Rises with every damaged copy found.
    pub damage_found: u64,
    /// Committed copies that were kept although the log has no record of them.
    pub unexplained: u64,
    /// The most that were counted before a walk that may count the same ones.
    pub unexplained_before: u64,
    /// An admin has ordered such copies to be deleted.
    pub may_discard: bool,
    /// Whether a successor log has yet to hear of every copy.
    is_reporting: bool,
    /// Whether some claim, or a refused note or release, is left to a later walk.
    has_forgotten: bool,
    pub vouched: Vouched,
    writers_waiting: usize,
}

type Tickets = SmallVec<[Ticket; 1]>;

struct Copy {
    chunk: Chunk,
    phase: Phase,
    /// Where the last check found it.
    disk: DiskNumber,
    tickets: Tickets,
    /// The holders that its claim offers to replace.
    suspects: Option<Suspects>,
    /// Whether the last check found no such copy on any disk.
    is_absent: bool,
    inherited: Option<Inherited>,
    /// For a rebuilt copy. It is on the disk before the copy is claimed.
    provisional_mark: Option<Placement>,
    /// Whether a read has found it damaged since its last check began.
    is_doubted: bool,
    /// Whether the log has settled it, and the disk has refused to record that.
    was_refused: bool,
    /// Whether a report has found its note on the disk.
    is_noted: bool,
    /// Whether it was on the disk already, and so may be from before a recovery.
    is_found: bool,
    /// An admin has retired it, so its mark no longer protects it.
    is_discarded: bool,
    /// Those that may have a copy which nothing but this one's [`release`] would free.
    disks: Disks,
    /// Where the release that is under way looks for a mark, and frees the copy.
    released_on: Disks,
    /// Came while a job was open. Each source of wants but the writers bounds its own.
    deferred: VecDeque<Want>,
}

enum Phase {
    Checking {
        job: Check,
    },
    Claimed {
        counted: bool,
    },
    Damaged {
        counted: bool,
    },
    Noting {
        record: Record,
        verdict: Verdict,
    },
    /// The disk refused the note. It is tried again, and meanwhile memory knows the verdict.
    Unnoted {
        record: Record,
        verdict: Verdict,
    },
    /// The log has released it.
    Releasing {
        retired: bool,
        /// The generation in which others hold these bytes, if the log named any.
        held_in: Option<u32>,
    },
    Freeing,
    /// The disk was too full to record the release. It is tried again: the copy may have an old
    /// note, and then nothing else would ever look at it.
    Unfreed,
}

#[derive(Clone, Copy, PartialEq)]
enum Check {
    Keep,
    /// Keeping, over a copy that the log has yet to settle. If that fails, the old one is still there.
    Replace,
    /// Giving a rebuilt copy its provisional mark.
    Mark,
    Reclaim,
    Inspect,
    /// Inspecting a copy that a read has found damaged.
    Doubt,
}

impl Copy {
    fn claim_kind(&self, damaged: bool) -> ClaimKind {
        match (self.inherited, damaged) {
            (Some(Inherited::Marked(placement)), _) => {
                let (recoveries, holders) = (placement.recoveries(), placement.servers());
                ClaimKind::Marked { recoveries, holders, damaged }
            }
            (Some(Inherited::Superseded), false) => ClaimKind::Superseded,
            (Some(Inherited::Unmarked), false) => ClaimKind::Inherited { marked: None, damaged },
            (None, false) if self.is_found && self.tickets.is_empty() => ClaimKind::Leftover,
            (None, false) => self.suspects.map_or(ClaimKind::Holds, ClaimKind::Replaces),
            (_, true) if self.is_absent => ClaimKind::Absent,
            (_, true) => ClaimKind::Damaged,
        }
    }

    /// Does nothing unless the copy has a claim open.
    fn claim_again(&mut self, claims: &mut OpenClaims) {
        let damaged = matches!(self.phase, Phase::Damaged { .. });
        if let Phase::Claimed { counted } | Phase::Damaged { counted } = &mut self.phase {
            *counted = false;
            claims.open(self.chunk.clone(), self.claim_kind(damaged), self.disk);
        }
    }
}

impl Copies {
    pub fn len(&self) -> usize {
        self.table.len()
    }

    /// How many are damaged copies that the log has counted.
    pub fn damaged(&self) -> usize {
        self.table.count(|copy| matches!(copy.phase, Phase::Damaged { counted: true }))
    }

    /// Whether some writer waits for a verdict.
    pub fn writers_waiting(&self) -> bool {
        self.writers_waiting > 0
    }

    /// Whether the log has yet to hear, or to decide, something about this copy.
    pub fn in_progress(&self, chunk: &Chunk) -> bool {
        self.table.get(chunk).is_some_and(|copy| {
            !matches!(copy.phase, Phase::Damaged { counted: true } | Phase::Unnoted { .. })
        })
    }

    pub fn awaits_verdict(&self, chunk: &Chunk) -> bool {
        let copy = self.table.get(chunk);
        copy.is_some_and(|it| matches!(it.phase, Phase::Checking { .. } | Phase::Claimed { .. }))
    }

    /// The record in which the log has named this server a holder, if the disk may not say so yet.
    pub fn unnoted_record(&self, id: &ChunkId) -> Option<&Record> {
        let mut records = self.table.rivals(id).filter_map(|copy| match &copy.phase {
            Phase::Noting { record, .. } | Phase::Unnoted { record, .. } => Some(record),
            _ => None,
        });
        records.find(|it| it.placement != Placement::SUPERSEDED)
    }

    pub fn record_being_noted(&self, chunk: &Chunk) -> Option<&Record> {
        match &self.table.get(chunk)?.phase {
            Phase::Noting { record, .. } => Some(record),
            _ => None,
        }
    }

    /// Whether a writer has sent the copy that is being noted, for a chunk that was committed before.
    pub fn is_written_again(&self, chunk: &Chunk) -> bool {
        self.table.get(chunk).is_some_and(|copy| {
            !copy.tickets.is_empty()
                && matches!(
                    copy.phase,
                    Phase::Noting { verdict: Verdict::Found(_) | Verdict::Short(_), .. }
                )
        })
    }

    /// For an ID with a copy that is not at rest: whether a note may be expected.
    pub fn note_expected(&self, id: &ChunkId) -> Option<bool> {
        self.table
            .rivals(id)
            .filter(|copy| !matches!(copy.phase, Phase::Unfreed))
            .map(|copy| !matches!(copy.phase, Phase::Unnoted { .. } | Phase::Damaged { .. }))
            .max()
    }

    pub fn want(&mut self, chunk: Chunk, want: Want, jobs: &mut Jobs) {
        let Some(copy) = self.table.get_mut(&chunk) else { return self.check(chunk, want, jobs) };
        copy.is_discarded |= matches!(want, Want::Discard);
        copy.disks.add(want.disks());
        match (&copy.phase, want) {
            (_, Want::Keep { ticket: Some(ticket), .. })
                if copy.deferred.len() >= MAX_DEFERRED_WRITES
                    || copy.tickets.len() >= MAX_TICKETS =>
            {
                self.reports.push((ticket, Stage::Failed(Refusal::Busy)));
            }
            (Phase::Claimed { .. } | Phase::Damaged { .. }, Want::Report { placement, .. }) => {
                copy.inherited = Some(Inherited::with(placement));
                copy.claim_again(&mut self.claims);
            }
            // The copy may have gone bad since its claim, and these bytes can mend it.
            (Phase::Claimed { .. }, Want::Keep { bytes, ticket: Some(ticket), suspects, .. }) => {
                self.claims.close(&chunk);
                copy.phase = Phase::Checking { job: Check::Replace };
                copy.suspects = suspects.or(copy.suspects);
                copy.tickets.push(ticket);
                self.writers_waiting += 1;
                let keep = Job::keep(chunk.clone(), bytes);
                jobs.submit_to(Some(copy.disk), keep, Purpose::Copy(chunk));
            }
            (Phase::Damaged { .. }, want @ Want::Keep { .. }) => {
                self.claims.close(&chunk);
                self.check_again(chunk, want, jobs);
            }
            (
                Phase::Unnoted { .. },
                want @ (Want::Keep { .. } | Want::Reclaim(_) | Want::Report { .. }),
            )
            | (Phase::Unfreed, want @ (Want::Keep { .. } | Want::Report { .. })) => {
                self.check_again(chunk, want, jobs);
            }
            // It may be meant for other disks than those that have yet to free their copies.
            (Phase::Unfreed, want @ (Want::Reclaim(_) | Want::Discard))
                if !copy.released_on.covers(want.disks()) =>
            {
                self.check_again(chunk, want, jobs);
            }
            (
                Phase::Claimed { .. } | Phase::Damaged { .. } | Phase::Unnoted { .. },
                Want::Discard,
            ) => {
                self.claims.close(&chunk);
                self.free(chunk, Stage::Failed(Refusal::Unavailable), jobs);
            }
            (Phase::Claimed { .. } | Phase::Damaged { .. }, _) => {}
            (Phase::Unnoted { .. } | Phase::Unfreed, _) => {}
            // One inspection at a time is enough, however many readers trip over the copy.
            (_, Want::Inspect) => {}
            (_, want) => copy.deferred.push_back(want),
        }
    }

    /// Stores bytes that were fetched from the record's holders. The claim for them may have another copy
    /// freed, so they are marked first: a recovery could not tell them from those of a refused write.
    pub fn keep_rebuilt(
        &mut self,
        Record { chunk, placement, .. }: Record,
        bytes: Bytes,
        jobs: &mut Jobs,
    ) {
        let want = Want::Keep { bytes, ticket: None, suspects: None, partial: None, turn: None };
        self.want(chunk.clone(), want, jobs);
        if let Some(copy) = self.table.get_mut(&chunk) {
            copy.provisional_mark = Some(placement.provisional());
        }
    }

    /// Claims the copies that a start finds with no note. A rebuilt index has no others, so most of
    /// those are left to a walk.
    pub fn reclaim_undecided<'a>(
        &mut self,
        mut chunks: impl Iterator<Item = &'a Chunk>,
        jobs: &mut Jobs,
    ) {
        for chunk in chunks.by_ref().take(MAX_COPIES_IN_PROGRESS) {
            self.want(chunk.clone(), Want::Reclaim(Disks::ALL), jobs);
        }
        self.has_forgotten |= chunks.next().is_some();
    }

    /// Frees those of a retired run's copies that are not at rest. The disks free all others.
    pub fn discard_run(&mut self, run: &Run, jobs: &mut Jobs) {
        for chunk in self.table.chunks_where(|it| it.chunk.id.as_str().starts_with(run.prefix())) {
            // The log answers a claim only once the order is firm, so this may come first. A writer that
            // is not told goes on to send the rest of the run.
            if let Some(copy @ Copy { phase: Phase::Claimed { .. }, .. }) =
                self.table.get_mut(&chunk)
            {
                let mut tickets = std::mem::take(&mut copy.tickets);
                self.tell_last(&mut tickets, Stage::Decided(Verdict::Retired));
            }
            self.want(chunk, Want::Discard, jobs);
        }
    }

    fn check_again(&mut self, chunk: Chunk, want: Want, jobs: &mut Jobs) {
        self.check(chunk.clone(), want, jobs);
        if let Some(Copy { phase: Phase::Checking { job: job @ Check::Keep }, .. }) =
            self.table.get_mut(&chunk)
        {
            *job = Check::Replace;
        }
    }

    fn check(&mut self, chunk: Chunk, want: Want, jobs: &mut Jobs) {
        let checking = |job| Phase::Checking { job };
        let suspects = if let Want::Keep { suspects, .. } = want { suspects } else { None };
        let inherited = self.inheritance(&chunk, &want);
        let is_noted = matches!(want, Want::Report { is_noted: true, .. });
        let is_found = matches!(want, Want::Reclaim(_));
        let disks = if self.table.get(&chunk).is_some() { Disks::ALL } else { want.disks() };
        let is_discarded = match want {
            Want::Report { .. } => self.table.get(&chunk).is_some_and(|copy| copy.is_discarded),
            _ => matches!(want, Want::Discard),
        };
        let (phase, job, ticket) = match want {
            Want::Keep { bytes, ticket, partial, turn, .. } => (
                checking(Check::Keep),
                Job::Keep { chunk: chunk.clone(), bytes, partial, turn },
                ticket,
            ),
            Want::Reclaim(_) | Want::Report { .. } => {
                (checking(Check::Reclaim), Job::Verify(chunk.clone()), None)
            }
            Want::Inspect => (checking(Check::Inspect), Job::Verify(chunk.clone()), None),
            Want::Discard => (Phase::Freeing, Job::Free(chunk.clone()), None),
        };
        jobs.submit(job, Purpose::Copy(chunk.clone()));
        let tickets = Tickets::from_iter(ticket);
        self.writers_waiting += tickets.len();
        self.table.insert(Box::new(Copy {
            chunk,
            phase,
            disk: 0,
            tickets,
            suspects,
            is_absent: false,
            inherited,
            provisional_mark: None,
            is_doubted: false,
            was_refused: false,
            is_noted,
            is_found,
            is_discarded,
            disks,
            released_on: Disks::ALL,
            deferred: VecDeque::new(),
        }));
    }

    pub fn on_done(
        &mut self,
        chunk: Chunk,
        disk: DiskNumber,
        result: Result<Done, Failure>,
        jobs: &mut Jobs,
    ) {
        let Some(mut copy) = self.table.remove(&chunk) else { return };
        let mut deferred = std::mem::take(&mut copy.deferred);
        if result.is_ok() && matches!(copy.phase, Phase::Noting { .. } | Phase::Freeing) {
            self.served.forget(&chunk);
        }
        copy.disks.add(if result == Err(Failure::Damaged) { Disks::ALL } else { Disks::one(disk) });
        let next = match (&copy.phase, result) {
            (&Phase::Releasing { retired, held_in }, Ok(Done::Listed(listed))) => {
                // The mark names this server, and a generation has one set of holders.
                let found = listed.iter().find(|it| it.chunk == chunk);
                let is_committed = found.is_some_and(|it| match it.noted {
                    Some(noted) if noted.is_provisional() => held_in.is_none() && !retired,
                    Some(noted) => held_in <= Some(noted.generation),
                    None => held_in.is_none() && !retired && self.served.contains(&chunk),
                });
                if is_committed && !copy.is_discarded {
                    // A retired copy goes when the server has the retirement and has verified it.
                    // During a report, the walk may not have reached this copy yet.
                    if !retired && (copy.inherited.is_some() || !self.is_reporting) {
                        tracing::error!(id = %chunk.id, "keeping a copy that the log does not know");
                        self.unexplained += 1;
                    }
                    None
                } else {
                    let free = Job::Free(chunk.clone());
                    jobs.submit_to(copy.released_on, free, Purpose::Copy(chunk.clone()));
                    Some(Phase::Freeing)
                }
            }
            (Phase::Checking { .. } | Phase::Noting { .. }, Ok(_)) if copy.is_doubted => {
                Some(self.check_doubted(&mut copy, jobs))
            }
            (Phase::Checking { job: Check::Inspect | Check::Doubt }, Ok(_)) => None,
            (Phase::Checking { job: Check::Keep | Check::Replace }, Ok(_))
                if let Some(mark) = copy.provisional_mark =>
            {
                let note = Job::Note(Record::new(chunk.clone(), mark));
                jobs.submit_to(Some(disk), note, Purpose::Copy(chunk.clone()));
                Some(Phase::Checking { job: Check::Mark })
            }
            (Phase::Checking { .. }, Ok(_))
            | (Phase::Checking { job: Check::Mark }, Err(Failure::Full)) => {
                self.reports.extend(copy.tickets.iter().map(|&ticket| (ticket, Stage::Stored)));
                self.claims.open(chunk.clone(), copy.claim_kind(false), disk);
                Some(Phase::Claimed { counted: false })
            }
            (&Phase::Checking { job: job @ (Check::Keep | Check::Replace) }, Err(failure)) => {
                let has_old_copy = job == Check::Replace || copy.is_doubted;
                deferred.extend(has_old_copy.then_some(Want::Reclaim(Disks::ALL)));
                let wrong = failure == Failure::WrongBytes;
                let refusal = if wrong { Refusal::Unavailable } else { Refusal::NoSpace };
                self.tell_last(&mut copy.tickets, Stage::Failed(refusal));
                None
            }
            (Phase::Checking { .. }, Err(failure @ (Failure::Damaged | Failure::Missing))) => {
                if failure == Failure::Damaged {
                    tracing::error!(id = %chunk.id, "a copy is damaged and will be rebuilt");
                    self.damage_found += 1;
                }
                self.retract(&chunk);
                self.tell_last(&mut copy.tickets, Stage::Failed(Refusal::Unavailable));
                (copy.is_absent, copy.is_doubted) = (failure == Failure::Missing, false);
                self.claims.open(chunk.clone(), copy.claim_kind(true), disk);
                Some(Phase::Damaged { counted: false })
            }
            (&Phase::Noting { verdict, .. }, Ok(_)) => {
                if !copy.tickets.is_empty() {
                    self.vouched.add(&chunk);
                }
                self.tell_last(&mut copy.tickets, Stage::Decided(verdict));
                None
            }
            // Its disk is gone, and the log will learn that from the next registration.
            (Phase::Noting { .. }, Err(Failure::Missing)) => {
                self.tell_last(&mut copy.tickets, Stage::Failed(Refusal::Unavailable));
                None
            }
            (Phase::Noting { record, verdict }, Err(_)) => {
                self.tell_last(&mut copy.tickets, Stage::Failed(Refusal::NoSpace));
                let phase = Phase::Unnoted { record: record.clone(), verdict: *verdict };
                self.on_refused(&mut copy, phase)
            }
            (Phase::Freeing, Err(Failure::Full)) => self.on_refused(&mut copy, Phase::Unfreed),
            // A failed disk cannot record that its copies were claimed again after an expiry
            // either, so the next start claims them.
            _ => {
                self.tell_last(&mut copy.tickets, Stage::Failed(Refusal::Unavailable));
                None
            }
        };
        if let Some(phase) = next {
            (copy.phase, copy.disk) = (phase, disk);
            self.table.insert(copy);
        }
        for want in deferred {
            self.want(chunk.clone(), want, jobs);
        }
    }

    /// The phase in which the copy waits for room, unless it is left to a later walk.
    fn on_refused(&mut self, copy: &mut Copy, phase: Phase) -> Option<Phase> {
        copy.was_refused = true;
        let forgets = copy.is_noted && !copy.is_discarded && self.table.len() >= MAX_REFUSALS;
        self.has_forgotten |= forgets;
        (!forgets).then_some(phase)
    }

    /// Whether a walk must claim the forgotten copies again, now that the disk takes changes.
    pub fn take_forgotten(&mut self) -> bool {
        let is_due =
            self.has_forgotten && !self.is_reporting && !self.table.any(|copy| copy.was_refused);
        self.has_forgotten &= !is_due;
        is_due
    }

    pub fn on_outcome(&mut self, now: Time, number: u64, outcome: Outcome, jobs: &mut Jobs) {
        let is_evicting = outcome == Outcome::Evicting;
        let outcome = if is_evicting { Outcome::Pending } else { outcome };
        let Some(chunk) = self.claims.on_outcome(now, number, outcome) else { return };
        let crowded = self.table.len() > MAX_DAMAGED_REMEMBERED;
        let Some(copy) = self.table.get_mut(&chunk) else { return };
        let stage = match outcome {
            Outcome::Pending if crowded && matches!(copy.phase, Phase::Damaged { .. }) => {
                self.claims.close(&chunk);
                self.table.remove(&chunk);
                return;
            }
            Outcome::Pending | Outcome::Evicting => {
                if let Phase::Claimed { counted } | Phase::Damaged { counted } = &mut copy.phase {
                    *counted = true;
                }
                if is_evicting {
                    let mut tickets = std::mem::take(&mut copy.tickets);
                    return self.tell_last(&mut tickets, Stage::Decided(Verdict::Retired));
                }
                self.reports.extend(copy.tickets.iter().map(|&ticket| (ticket, Stage::Counted)));
                return;
            }
            Outcome::Holder { placement, whole, existing } => {
                let verdict = if !whole {
                    Verdict::Short(placement)
                } else if existing {
                    Verdict::Found(placement)
                } else {
                    Verdict::Placed(placement)
                };
                let receipt = self.receipts.remove(&number).map(Box::new);
                let record = Record { receipt, ..Record::new(chunk.clone(), placement) };
                jobs.submit_to(Some(copy.disk), Job::Note(record.clone()), Purpose::Copy(chunk));
                copy.phase = Phase::Noting { record, verdict };
                return;
            }
            Outcome::Superseded => {
                tracing::error!(id = %chunk.id, "keeping a copy that was given up, or whose ID has other bytes");
                self.unexplained += 1;
                let record = Record::new(chunk.clone(), Placement::SUPERSEDED);
                jobs.submit_to(Some(copy.disk), Job::Note(record.clone()), Purpose::Copy(chunk));
                copy.phase = Phase::Noting { record, verdict: Verdict::Conflict };
                return;
            }
            Outcome::GivenUp if self.may_discard => Stage::Failed(Refusal::Unavailable),
            Outcome::Withheld | Outcome::GivenUp => {
                // The log asks for a marked copy again.
                if !matches!(copy.inherited, Some(Inherited::Marked(_) | Inherited::Superseded)) {
                    let Chunk { id, size, digest } = &chunk;
                    tracing::warn!(%id, size, %digest, "keeping a copy that may never have been committed");
                }
                let mut tickets = std::mem::take(&mut copy.tickets);
                self.table.remove(&chunk);
                // A writer that is barred asks a voter why.
                let stage = match outcome {
                    Outcome::GivenUp => Stage::Decided(Verdict::Barred),
                    _ => Stage::Failed(Refusal::Unavailable),
                };
                return self.tell_last(&mut tickets, stage);
            }
            Outcome::Surplus { placement } => Stage::Decided(Verdict::Found(placement)),
            Outcome::Conflict => Stage::Decided(Verdict::Conflict),
            Outcome::Retired => Stage::Decided(Verdict::Retired),
            Outcome::Barred(_) => Stage::Decided(Verdict::Barred),
            Outcome::Expired => Stage::Failed(Refusal::Unavailable),
        };
        self.release(chunk, outcome, stage, jobs);
    }

    /// Forgets the claims for copies on a disk that is no longer used. They die with the session.
    pub fn on_disk_dropped(&mut self, disk: DiskNumber) {
        let lost = self.table.chunks_where(|copy| {
            copy.disk == disk && matches!(copy.phase, Phase::Claimed { .. } | Phase::Damaged { .. })
        });
        for chunk in lost {
            let Some(mut copy) = self.table.remove(&chunk) else { continue };
            self.claims.close(&chunk);
            self.tell_last(&mut copy.tickets, Stage::Failed(Refusal::Unavailable));
        }
    }

    /// Call a few times a second.
    pub fn on_tick(&mut self, now: Time, jobs: &mut Jobs) {
        self.claims.repeat_due(now);
        let is_refused = |it: &Copy| matches!(it.phase, Phase::Unnoted { .. } | Phase::Unfreed);
        for copy in self.table.copies_where(is_refused) {
            let chunk = &copy.chunk;
            if let Phase::Unnoted { record, verdict } = &copy.phase {
                jobs.submit_to(
                    Some(copy.disk),
                    Job::Note(record.clone()),
                    Purpose::Copy(chunk.clone()),
                );
                copy.phase = Phase::Noting { record: record.clone(), verdict: *verdict };
            } else if let Phase::Unfreed = copy.phase {
                let free = Job::Free(chunk.clone());
                jobs.submit_to(copy.released_on, free, Purpose::Copy(chunk.clone()));
                copy.phase = Phase::Freeing;
            }
        }
        if planted(Flaw::FreeOnLocalTimeout) {
            let claimed = self.table.chunks_where(|c| matches!(c.phase, Phase::Claimed { .. }));
            if let Some(chunk) = claimed.into_iter().next() {
                self.claims.close(&chunk);
                self.free(chunk, Stage::Failed(Refusal::Unavailable), jobs);
            }
        }
    }

    /// For when the jobs that they wait behind may be stuck on one disk. A single write that waits for
    /// long would make the whole server refuse writes.
    pub fn refuse_deferred_writes(&mut self) {
        for copy in self.table.copies_where(|copy| !copy.deferred.is_empty()) {
            copy.deferred.retain(|want| {
                let &Want::Keep { ticket: Some(ticket), .. } = want else { return true };
                self.reports.push((ticket, Stage::Failed(Refusal::Busy)));
                false
            });
        }
    }

    fn tell_last(&mut self, tickets: &mut Tickets, stage: Stage) {
        self.writers_waiting -= tickets.len();
        self.reports.extend(tickets.drain(..).map(|ticket| (ticket, stage)));
    }
}
