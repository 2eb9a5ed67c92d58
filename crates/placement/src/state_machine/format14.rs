//! Up to format 14, the map in a table's state machine ends before its losses.

use std::collections::{BTreeMap, BTreeSet};

use chunkcast_wire::codec::{self, DecodeError};
use chunkcast_wire::{
    Addr, Founding, Group, GroupId, Losses, Member, Seat, ServerId, ServerMap, VoterCertificate,
};

type IndexAndTerm = (u64, u64);
type BeforeFounding = (u64, Addr, ServerMap<Member>, BTreeMap<GroupId, Group>, Vec<Seat>);
type AfterFounding = (Vec<VoterCertificate>, BTreeSet<ServerId>, bool);

pub(crate) fn with_losses(state_machine: &[u8]) -> Result<Vec<u8>, DecodeError> {
    type Head = (IndexAndTerm, BeforeFounding, Option<Founding>, AfterFounding);
    codec::insert_after(state_machine, |(_, _, founding, _): Head| Losses::unrecorded(founding))
}
