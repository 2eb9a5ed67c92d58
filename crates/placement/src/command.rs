//! What goes into the rule, and what comes out.

use std::collections::BTreeSet;

use chunkcast_wire::codec::{self, DecodeError};
use chunkcast_wire::{
    Addr, Admission, Build, Chunk, ChunkId, Claims, Fact, Founding, GroupRequest, Location,
    LogPosition, Outcome, Quota, RecoveryStep, Registration, Retirable, Retirement, Run, ServerId,
    Session, SignedDecision, Site, Version, VoterCertificate, links_beside,
};
use serde::{Deserialize, Serialize};

use crate::{CatalogueCommand, Condition, Entry, Joined, Move, RunNote};

/// Any command may be lost, repeated or delayed on its way to the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// `Claims`, of which a draining server's may commit a chunk. Old logs have it.
    ClaimsEvenIfDraining(Claims),
    Register(Registration),
    /// Stop counting on a silent server, unless it has opened a newer session since.
    Fence {
        server: ServerId,
        session: Session,
    },
    /// Release the pending claims that entered the log at or before this index.
    Expire {
        through: u64,
    },
    Drain {
        server: ServerId,
        draining: bool,
    },
    /// As logs had it before retirements were signed. It does nothing after `Found`.
    RetireUnsigned(Run),
    /// Does nothing. Old logs have it from when the records of retired runs were removed in steps.
    Purge,
    /// Give the log this identity, unless it has one.
    Found(Founding),
    /// The rule does not look at the signature: keys may be replaced, and a voter that replays an
    /// entry must decide as it did before. The leader verifies it before it proposes the command.
    Retire(Retirement),
    /// This server has a disk of another founding.
    Foreign(ServerId),
    /// This server keeps so many copies that the log cannot account for.
    Unexplained {
        server: ServerId,
        copies: u64,
    },
    /// The leader has not heard from this server for so long, or with 0, has heard from it again.
    /// It only lets the next leader go on counting, and does nothing if there is a newer session.
    Silent {
        server: ServerId,
        session: Session,
        millis: u64,
    },
    /// An admin moves a recovery on.
    Recover(RecoveryStep),
    /// The server has reported its marked copies to a successor log, or if `complete`, all.
    Reported {
        server: ServerId,
        complete: bool,
    },
    /// A voter signs for another. Those who are shown the voter certificate check its signature.
    VoterCertificate(VoterCertificate),
    /// `FoundWithAll`, but the log does without two of its servers. Old logs have it.
    FoundAnew(Founding),
    /// `Reported`, for the disks with which the server opened this session. Old logs have that.
    Report {
        server: ServerId,
        session: Session,
        complete: bool,
    },
    /// `Retire`, for a retirement that an earlier log committed. It does nothing if it would delete
    /// a chunk of a log that is open, which may have been acknowledged while the name was free.
    Inherit(Retirement),
    /// A leader's first command, which begins an epoch of this name. It begins another whenever it
    /// hears of a voter's doubt: a random number that stands for a start on disks that may be old.
    Begin {
        epoch: u64,
        doubts: Vec<u64>,
    },
    /// The newest entry that this server has heard of.
    Shown {
        server: ServerId,
        position: Option<LogPosition>,
    },
    /// `Foreign`, for a server that has followed a successor of this log. In a roll call that is its
    /// answer: the voters' folders are from before a recovery.
    Succeeded(ServerId),
    /// A writer has told a voter that this holder does not confirm its copy of this chunk.
    Suspect(ChunkId, ServerId),
    /// The only server that has reported this chunk to a successor log has shown a voter its receipt.
    Proven(Chunk),
    /// No release wrote this tag. It keeps the later ones in their places.
    Reserved,
    /// `Register`, with the site of each disk's store. It is refused if a mount is missing.
    RegisterAt(Registration, Vec<Option<Site>>),
    /// `Found`, for a log that then waits for every server of the cluster file.
    FoundWithAll(Founding),
    /// The leader lets one server's next claim for this chunk take the place of a sound holder.
    Move(ChunkId, Move),
    /// The leader has found that at this index no chunk had all its copies in one rack.
    Spread {
        as_of: u64,
    },
    /// Bring the copysets up to date with the map. If `narrow`, also give up those that no placement
    /// has needed since the last such command.
    RenewCopysets {
        narrow: bool,
    },
    /// This server has this position on its disks.
    Saved {
        server: ServerId,
        position: LogPosition,
    },
    /// The roll call that this entry has begun excuses nobody.
    CallEveryServer(Summons),
    /// `Shown`, by a process whose disks the log has yet to judge.
    ShownWithoutSession {
        server: ServerId,
        position: Option<LogPosition>,
    },
    /// The leader had seen this index committed, so no history goes by copysets that ended by then.
    ForgetCopysets {
        through: u64,
    },
    /// The disks with which the server opened this session have no earlier log's copy in these runs.
    LacksRuns {
        server: ServerId,
        session: Session,
        runs: Vec<Run>,
    },
    /// It does nothing if the log has a later one for the run.
    Quota(Run, Quota),
    /// For [`FollowerGroups`](crate::FollowerGroups), from this key, or from any of this beamline.
    FollowerGroup {
        key: u64,
        request: GroupRequest,
    },
    /// A writer's lookup there has been refused, so a shut successor asks whether the run is new.
    AskAbout(Run),
    /// What the leader's cluster file said at `init`. It comes just before the founding, so that every
    /// voter starts from the same table, whatever its own file said.
    Seed {
        multicast: Addr,
        servers: Vec<Location>,
    },
    /// `Withdraw`, unless that would forget others while three servers are silent. Old logs have it.
    WithdrawIfRoom(Chunk),
    /// A writer offers the chunk again. It undoes only the `Withdraw` at this index.
    Readmit {
        chunk: Chunk,
        withdrawn_at: u64,
    },
    /// A voter has shown the leader a commit that this log lacks, which closes the log for good.
    WentBack,
    /// A writer is about to be told `over-quota`, so no claim may commit this chunk.
    Withdraw(Chunk),
    Claims(Claims),
    /// Any three servers will do as witnesses of the proposed copysets.
    WaiveCopysetQuorum,
    /// `Drain`, if the map still has this version. It always leaves the map with a later one.
    DrainAsOf {
        server: ServerId,
        draining: bool,
        map_version: u64,
    },
    Catalogue(CatalogueCommand),
    /// It does nothing unless the log has still `adopted` so many chunks. The voter has verified it.
    Decide {
        decision: SignedDecision,
        adopted: u64,
    },
    /// `RegisterAt`, if the build supports the active version. Old logs have that and `Register`.
    RegisterBuild(Registration, Vec<Option<Site>>, Build),
    /// It does nothing unless the version is newer, and every server that counts supports it.
    Activate(Version),
    /// Only the leader makes it, [of other commands](crate::join).
    Joined(Joined),
    RunNote(RunNote),
}

/// What a roll call awaits, besides the log's own servers, if the voters have too many bad disks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summons {
    /// Servers that a voter knows of and its log does not. They may have joined in a part that is lost.
    pub strangers: BTreeSet<ServerId>,
    /// Voters that went on beside empty folders although their own may be copies. Only an admin can
    /// say that nothing was committed since.
    pub copies: BTreeSet<ServerId>,
}

impl Command {
    /// Whether the command counts only in an entry that the leader made after verifying it.
    pub fn needs_verifying(&self) -> bool {
        matches!(self, Command::Retire(_) | Command::Inherit(_))
    }

    /// Shows `visit` each ID whose record, or whose runs, the rule may read for this command.
    pub fn for_each_id(&self, mut visit: impl FnMut(&ChunkId)) {
        match self {
            Command::Claims(batch) | Command::ClaimsEvenIfDraining(batch) => {
                for claim in &batch.claims {
                    visit(&claim.chunk.id);
                    if claim.kind.is_report() {
                        links_beside(&claim.chunk.id).iter().flatten().for_each(&mut visit);
                    }
                }
            }
            Command::Joined(joined) => joined.chunks().for_each(|it| visit(&it.0.id)),
            Command::Proven(chunk)
            | Command::Recover(RecoveryStep::ReturnLink(chunk, _) | RecoveryStep::AddLink(chunk)) => {
                visit(&chunk.id)
            }
            Command::Recover(RecoveryStep::AdoptWithheld(ids) | RecoveryStep::FillGaps(ids)) => {
                ids.iter().for_each(visit)
            }
            Command::Recover(RecoveryStep::RecallOrders(targets)) => {
                targets.iter().flat_map(ids_of).for_each(|id| visit(&id))
            }
            Command::Recover(RecoveryStep::Inherit(page)) => {
                let orders = page.entries.iter().filter_map(|(_, entry)| entry.fact.order());
                orders.flat_map(|it| ids_of(&it.target)).for_each(|id| visit(&id));
                for (_, entry) in &page.entries {
                    if let Fact::Uncounted(run) = &entry.fact {
                        visit(&run.first_id());
                    }
                }
            }
            Command::RetireUnsigned(run) => visit(&run.first_id()),
            Command::Retire(it) | Command::Inherit(it) => {
                ids_of(&it.target).for_each(|id| visit(&id))
            }
            Command::FollowerGroup { request, .. } => {
                request.run_to_join().iter().for_each(|run| visit(&run.first_id()))
            }
            Command::Register(_)
            | Command::RegisterAt(..)
            | Command::RegisterBuild(..)
            | Command::Activate(_)
            | Command::Fence { .. }
            | Command::Expire { .. }
            | Command::Drain { .. }
            | Command::DrainAsOf { .. }
            | Command::Purge
            | Command::Found(_)
            | Command::FoundAnew(_)
            | Command::FoundWithAll(_)
            | Command::Seed { .. }
            | Command::Foreign(_)
            | Command::Unexplained { .. }
            | Command::Silent { .. }
            | Command::Recover(_)
            | Command::Reported { .. }
            | Command::Report { .. }
            | Command::VoterCertificate(_)
            | Command::Begin { .. }
            | Command::Shown { .. }
            | Command::Succeeded(_)
            | Command::Suspect(..)
            | Command::Move(..)
            | Command::Spread { .. }
            | Command::RenewCopysets { .. }
            | Command::Saved { .. }
            | Command::LacksRuns { .. }
            | Command::AskAbout(_)
            | Command::CallEveryServer(_)
            | Command::ShownWithoutSession { .. }
            | Command::ForgetCopysets { .. }
            | Command::Quota(..)
            | Command::Withdraw(_)
            | Command::WithdrawIfRoom(_)
            | Command::Readmit { .. }
            | Command::WentBack
            | Command::RunNote(_)
            | Command::Catalogue(_)
            | Command::Decide { .. }
            | Command::WaiveCopysetQuorum
            | Command::Reserved => {}
        }
    }

    /// Appends the command to a batch. Batches have no frame, so two join by concatenation.
    pub fn append_to(&self, batch: &mut Vec<u8>) {
        codec::encode_into(self, batch);
    }

    /// The commands of a batch. An error is the last item.
    pub fn read_batch(mut batch: &[u8]) -> impl Iterator<Item = Result<Command, DecodeError>> {
        std::iter::from_fn(move || {
            let rest = Some(std::mem::take(&mut batch)).filter(|rest| !rest.is_empty())?;
            Some(postcard::take_from_bytes(rest).map_err(DecodeError::from).map(
                |(command, rest)| {
                    batch = rest;
                    command
                },
            ))
        })
    }
}

/// The IDs whose records and runs decide what retiring `target` does.
pub(crate) fn ids_of(target: &Retirable) -> impl Iterator<Item = ChunkId> {
    std::iter::once(target.first_id()).chain(target.pin())
}

/// A decision that somebody waits for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    Admitted {
        server: ServerId,
        nonce: u64,
        admission: Admission,
    },
    Outcome {
        server: ServerId,
        session: Session,
        number: u64,
        outcome: Outcome,
    },
    SessionEnded {
        server: ServerId,
        session: Session,
    },
    /// Another copy has taken the place of this server's, which it can now claim and have released.
    Replaced {
        server: ServerId,
        chunk: Chunk,
    },
    /// For the healer: these chunks are retired, and need no more copies.
    Retired(Retirable),
    /// For the healer: a record changed, or was born needing work or in too few racks.
    Changed {
        id: ChunkId,
        condition: Condition,
        entry: Entry,
    },
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_join_by_concatenation() {
        let commands = [Command::Expire { through: 7 }, Command::Expire { through: 1 << 40 }];
        let mut batch = Vec::new();
        commands.iter().for_each(|command| command.append_to(&mut batch));
        assert_eq!(Command::read_batch(&batch).collect::<Result<Vec<_>, _>>().unwrap(), commands);
        batch.pop();
        assert!(matches!(Command::read_batch(&batch).collect::<Vec<_>>()[..], [Ok(_), Err(_)]));
    }

    #[test]
    fn fuzz_plausible_command() {
        bolero::check!()
            .for_each(|noise| drop(chunkcast_wire::fuzz::make_and_damage::<Command>(noise)));
    }

    #[test]
    fn fuzz_batch() {
        bolero::check!()
            .for_each(|bytes| assert!(Command::read_batch(bytes).count() <= bytes.len()));
    }
}
