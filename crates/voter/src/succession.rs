//! What a stopped voter's folder passes on to a successor log.

use std::collections::BTreeSet;
use std::io;
use std::ops::{Bound, ControlFlow};

use bytes::Bytes;
use chunkcast_consensus::{self as consensus, LogEnd, OpenError};
use chunkcast_disk::{Disk, Table, is_damage, is_full, is_shortage, is_unreadable};
use chunkcast_placement::scan_table;
use chunkcast_wire::{
    ChunkId, ClusterId, ClusterMap, Doubting, MAX_UNSETTLED_SCOPES, Scope, StoppedVoter, VoterTable,
};

use crate::applier::{Applier, no_position_row, position_row};
use crate::entries::commands_of;
use crate::folder::{Slot, format};
use crate::scrubber::mark_damaged;

/// Unsettled names are told apart by so many folders at most.
const MAX_SCOPE_DEPTH: u8 = 8;

/// Makes the folder that of a successor log's first voter, whose seat is the one in `seed`. If the
/// folder has a table, the successor starts from that table's last checkpoint.
///
/// A table that turns out to be damaged is marked, so that no later promise offers it.
pub fn succeed(
    disk: &dyn Disk,
    cluster: ClusterId,
    seed: &ClusterMap,
    doubting: &Doubting,
) -> Result<(), OpenError> {
    let founded = found_successor(disk, cluster, seed, doubting);
    if matches!(&founded, Err(OpenError::Io(error)) if is_rot(error)) {
        mark_damaged(disk);
    }
    founded
}

fn is_rot(error: &io::Error) -> bool {
    is_damage(error) || is_unreadable(error)
}

/// The old seat goes first, so that after a crash the old log is never replayed on the new table.
fn found_successor(
    disk: &dyn Disk,
    cluster: ClusterId,
    seed: &ClusterMap,
    doubting: &Doubting,
) -> Result<(), OpenError> {
    let [seat] = seed.seats[..] else { return Err(OpenError::NoSeat) };
    consensus::abandon(disk)?;
    if Slot::in_use(disk)?.is_none() {
        format(disk, seed.clone())?;
    }
    let slot = Slot::in_use(disk)?.expect("it was just made");
    let (Applier { state_machine, mut records, .. }, _) = Applier::open(slot.open(disk)?)?;
    // An earlier attempt may have come this far.
    if state_machine.founding() != seed.founding || !state_machine.owes_report(seat.server) {
        records.end_log(&state_machine);
        let mut successor =
            state_machine.into_successor(seed.clone(), doubting.run_depth, &mut records)?;
        successor.note_old_scopes(&doubting.unsettled, &records)?;
        // The inheritance will pass over the orders that the table has already.
        for number in 0..successor.catalogue().length() {
            if let Some(order) = records.catalogue_entry(number)?.fact.order() {
                let ids = order.target.scope().owned();
                successor.note_old_scopes(&[ids], &records)?;
            }
        }
        let first = records.begin_checkpoint(&successor).expect("no other is open");
        first.write(no_position_row())?;
    }
    consensus::found(disk, cluster, seat.id, &[(seat.id, seat.server)])
}

/// What a successor could start from, in the folder of a voter that does not run. The table first
/// takes in all that the voter knew to be committed.
pub fn settle_table(disk: &dyn Disk) -> io::Result<StoppedVoter> {
    let slot = Slot::in_use(disk)?;
    if let Some(slot) = slot
        && !slot.is_damaged(disk)?
    {
        match replay_into_table(disk, slot) {
            Err(error) if is_rot(&error) => {
                tracing::warn!(%error, "the voter's table is damaged")
            }
            result => return result,
        }
    }
    // No successor starts from a damaged or missing table, but whatever can be read of it or its log is still a record.
    let LogEnd { committed, mut unsettled, .. } = LogEnd::read(disk, None)?;
    unsettled.extend(committed.into_iter().map(|it| it.command));
    let mut roots = Vec::new();
    // With no marker, either table may be the one that was in use.
    for slot in slot.map_or(vec![Slot::A, Slot::B], |it| vec![it]) {
        match slot.open(disk) {
            Ok(table) => roots.extend(roots_of(&*table)?),
            Err(error) if is_shortage(&error) => return Err(error),
            Err(error) => tracing::warn!(%error, "the voter's table cannot be opened"),
        }
    }
    Ok(StoppedVoter { table: None, unsettled: scopes_of(&unsettled, &roots) })
}

/// The first folders of the table's IDs. If a damaged row hides the next of them, that may be any.
fn roots_of(table: &dyn Table) -> io::Result<Vec<Scope>> {
    let (mut roots, mut from) = (Vec::new(), Bound::Unbounded);
    loop {
        let mut first = None;
        let read = scan_table(table, from.as_ref(), |id, _| {
            first = ChunkId::new(id).ok();
            ControlFlow::Break(())
        });
        match read {
            Err(error) if is_shortage(&error) => return Err(error),
            Err(_) => return Ok(vec![Scope::under("").owned()]),
            Ok(_) => {}
        }
        let Some(id) = first.filter(|_| roots.len() <= MAX_UNSETTLED_SCOPES) else {
            return Ok(roots);
        };
        let root = Scope::root_of(id.as_str(), 1).owned();
        // A zero follows the slash among the bytes.
        let past =
            root.prefix.strip_suffix('/').and_then(|it| ChunkId::new(&format!("{it}0")).ok());
        from = past.map_or(Bound::Excluded(id), Bound::Included);
        roots.push(root);
        roots.dedup();
    }
}

fn replay_into_table(disk: &dyn Disk, slot: Slot) -> io::Result<StoppedVoter> {
    let (mut applier, checkpoint) = Applier::open(slot.open(disk)?)?;
    let LogEnd { committed, position, mut unsettled } = LogEnd::read(disk, checkpoint)?;
    let mut table = describe(&applier);
    if !committed.is_empty() {
        for entry in &committed {
            applier.apply(entry.clone(), commands_of(&entry.command), &mut Vec::new())?;
        }
        let last = applier.records.begin_checkpoint(&applier.state_machine);
        match last.expect("no other is open").write(position_row(&position)) {
            Ok(_) => table = describe(&applier),
            Err(error) if is_full(&error) => {
                unsettled.extend(committed.into_iter().map(|it| it.command));
            }
            Err(error) => return Err(error),
        }
    }
    Ok(StoppedVoter { table, unsettled: scopes_of(&unsettled, &[]) })
}

fn describe(Applier { state_machine: it, .. }: &Applier) -> Option<VoterTable> {
    let table = VoterTable {
        log: it.founding()?,
        continues: it.catalogue().resumable().map(|(epoch, _)| epoch),
        applied: it.index(),
        voter_certificates: it.map().voter_certificates.clone(),
    };
    (table.applied > 0 || table.continues.is_some()).then_some(table)
}

/// The narrowest folders that hold all the IDs of these entries and these roots, and are not too many.
fn scopes_of(entries: &[Bytes], roots: &[Scope]) -> Vec<Scope> {
    let mut ids = BTreeSet::new();
    for command in entries.iter().flat_map(|entry| commands_of(entry)).flatten() {
        command.for_each_id(|id| _ = ids.insert(id.clone()));
    }
    let scopes_at = |depth| {
        let of_ids = ids.iter().map(|id| Scope::root_of(id.as_str(), depth));
        BTreeSet::from_iter(of_ids.chain(roots.iter().map(Scope::borrowed)))
    };
    let fitting =
        (1..=MAX_SCOPE_DEPTH).rev().map(scopes_at).find(|it| it.len() <= MAX_UNSETTLED_SCOPES);
    fitting.unwrap_or([Scope::under("")].into()).into_iter().map(Scope::owned).collect()
}
