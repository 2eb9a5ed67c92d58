//! Whether a server may be drained, and when it can be stopped.

use chunkcast_wire::{ClusterStatus, Healing, REPLICAS, ServerId, ServerStatus};

use super::{custody, undrained};

/// Why a server must stay although nothing is left to wait for.
pub enum Undrained {
    CalledOff,
    /// It may hold chunks that the log does not know.
    Unaccounted,
    /// It may hold the last copies of so many chunks.
    LastCopies(u64),
}

pub fn is_needed_for_writes(status: &ClusterStatus, server: ServerId) -> bool {
    let may_run = |it: &ServerStatus| it.up || status.is_unknown(it);
    undrained(status).filter(|it| may_run(it)).count() <= REPLICAS
        && undrained(status).any(|it| it.member.location.server == server && may_run(it))
}

/// Whether it is an elector, and those that stay would be no majority.
fn is_needed_for_orders(status: &ClusterStatus, server: ServerId) -> bool {
    let electors = &status.custody.catalogue.electors;
    let staying = undrained(status).filter(|it| it.up).map(|it| it.member.location.server);
    electors.contains(&server)
        && 2 * staying.filter(|it| electors.contains(it)).count() <= electors.len()
}

/// In words. `None` if there is nothing more to wait for, which [`confirm_drained`] then judges.
pub fn left_to_drain(status: &ClusterStatus, server: ServerId) -> Option<String> {
    let Healing { surveyed, short: [_, one, two], to_move, .. } = status.healing;
    let member = status.servers.iter().find(|it| it.member.location.server == server);
    if status.leader.is_none() {
        Some("there is no leader".into())
    } else if !member.is_some_and(|it| it.member.draining) || status.custody.history.went_back {
        None
    } else if status.custody.recovery.as_ref().is_some_and(|it| it.reporting.contains(&server)) {
        Some("it is reporting its copies to the recovered log".into())
    } else if member.is_some_and(|it| it.up)
        && status.custody.unaccounted.contains(&server)
        && !custody::may_hold_unknown_chunks(&status.custody, server)
    {
        Some("it has yet to tell the log what it knows".into())
    } else if !surveyed {
        Some("the leader is counting its copies".into())
    } else if to_move + one + two > 0 {
        Some(format!(
            "{to_move} chunks are left to move and {} to rebuild; if that stays so, add servers or \
             retire runs",
            one + two
        ))
    } else if status.seats.iter().any(|seat| seat.server == server) {
        Some("it still votes; if that stays so, add a server that can take its seat".into())
    } else if is_needed_for_orders(status, server) {
        Some(
            "orders still need its vote; if that stays so, start the other servers, or run \
             `chunkcast upgrade finish`"
                .into(),
        )
    } else {
        None
    }
}

/// Healing also comes to rest when a drain is called off, or when a chunk cannot be copied at all.
pub fn confirm_drained(status: &ClusterStatus, server: ServerId) -> Result<(), Undrained> {
    let member = status.servers.iter().find(|it| it.member.location.server == server);
    if !member.is_some_and(|it| it.member.draining) {
        return Err(Undrained::CalledOff);
    }
    if custody::may_hold_unknown_chunks(&status.custody, server)
        || status.custody.unaccounted.contains(&server)
    {
        return Err(Undrained::Unaccounted);
    }
    match status.healing.short {
        [0, _, _] => Ok(()),
        [none, _, _] => Err(Undrained::LastCopies(none)),
    }
}
