//! Replies that rest on entries of the catalogue which are not firm yet.

use chunkcast_placement::{StateMachine, Subject, name_of_group};
use chunkcast_wire::{GroupRequest, Refusal, Reply, Request, Time, codec, timeouts};

use super::Asker;
use super::reading::ids_in;

/// A reply counts against its client's share as one request for so many bytes.
const BYTES_PER_WEIGHT: usize = 1024;

/// An answer was true when it was made, so it may be sent at any time later.
pub(super) struct Held {
    pub asker: Asker,
    pub weight: usize,
    pub reply: Reply,
    /// So many entries must be firm, and so many orders witnessed.
    pub entries: u64,
    pub orders: u64,
    /// For when that takes too long.
    pub refusal: Refusal,
    pub deadline: Option<Time>,
}

impl Held {
    pub fn new(asker: Asker, reply: Reply, entries: u64) -> Held {
        let weight = 1 + codec::encoded_len(&reply) / BYTES_PER_WEIGHT;
        Held {
            asker,
            weight,
            reply,
            entries,
            orders: 0,
            refusal: Refusal::Unavailable,
            deadline: None,
        }
    }

    /// Whether the reply is due. If it is too late, the refusal has taken its place.
    pub fn is_due(&mut self, now: Time, state_machine: &StateMachine) -> bool {
        if self.entries <= state_machine.catalogue().firm()
            && self.orders <= state_machine.witnessed_retirements()
        {
            return true;
        }
        let is_late = now >= *self.deadline.get_or_insert(now + timeouts::ADMIN_ORDER);
        if is_late {
            self.reply = Reply::Refused(self.refusal);
        }
        is_late
    }
}

/// How many entries must be firm before the present answer to `request` is given.
pub(crate) fn entries_needed(state_machine: &StateMachine, request: &Request) -> u64 {
    let (name, subject) = match request {
        Request::Catalogue { .. } | Request::Lookup(_) | Request::Map | Request::Suspect(..) => {
            return 0;
        }
        Request::Recovery(_) | Request::Readmit { .. } => return 0,
        Request::HeldRuns { .. } | Request::NoteArchive { .. } | Request::KnownEviction(_) => {
            return 0;
        }
        Request::Versions | Request::Activate(_) => {
            return state_machine.entries_needed_for_version();
        }
        // The reply may show the drain of an earlier try.
        Request::DrainAsOf { .. } => {
            return state_machine.catalogue().length();
        }
        Request::Follow { prefix, .. }
        | Request::EvictedRun { prefix, .. }
        | Request::Damaged { prefix, .. }
        | Request::Quotas { prefix } => (prefix.as_str(), Subject::Chunks),
        Request::Runs { .. } | Request::RunState(_) | Request::WhyBarred(_) => {
            (ids_in(request).prefix, Subject::Stages)
        }
        Request::ArchivedRun { within, .. } => (within.prefix(), Subject::Stages),
        Request::FindRetirable(target) => (target.name(), Subject::Stages),
        Request::Retire(it) | Request::RetireEvenIfAbsent(it) => {
            (it.target.name(), Subject::Stages)
        }
        Request::FollowerGroup(it) => return entries_needed_by_group(state_machine, it),
        _ => (ids_in(request).prefix, Subject::Chunks),
    };
    unless_firm(state_machine, name, subject)
}

/// A worker waits for no other group, and once it has joined, not for its own either.
pub(crate) fn entries_needed_by_group(state_machine: &StateMachine, request: &GroupRequest) -> u64 {
    let by_run = unless_firm(state_machine, request.prefix(), Subject::Chunks);
    let has_joined = request.turn().is_some_and(|(_, turn)| turn.number > 0);
    by_run.max(match request.group() {
        _ if has_joined => 0,
        Some(group) => unless_firm(state_machine, &name_of_group(group), Subject::Groups),
        None => unless_firm(state_machine, request.prefix(), Subject::Groups),
    })
}

fn unless_firm(state_machine: &StateMachine, name: &str, subject: Subject) -> u64 {
    let needed = state_machine.entries_needed_for(name, subject);
    if needed > state_machine.catalogue().firm() { needed } else { 0 }
}
