//! The leader's leave for one server to take over another's sound copy.
//!
//! A move is made like any repair: the new holder verifies, fsyncs and claims, and only that claim
//! takes the old holder out of the record. So a chunk has three sound copies throughout.

use std::collections::BTreeMap;

use chunkcast_wire::{ChunkId, ServerId};
use serde::{Deserialize, Serialize};

use super::{MAX_REPLACED_PER_SERVER, StateMachine};
use crate::{Entry, Notice};

/// Further moves are ignored, and the leader orders them again.
const MAX_MOVES: usize = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Move {
    /// The placement that the leader judged. The move is void in any other.
    pub generation: u32,
    pub from: ServerId,
    pub to: ServerId,
}

/// The newest of each chunk, with its index. They expire as pending claims do.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Moves(BTreeMap<ChunkId, (Move, u64)>);

impl Moves {
    pub fn add(&mut self, id: ChunkId, planned: Move, index: u64) {
        if self.0.len() < MAX_MOVES {
            self.0.insert(id, (planned, index));
        }
    }

    pub fn has_through(&self, index: u64) -> bool {
        self.0.values().any(|&(_, added_at)| added_at <= index)
    }

    pub fn expire(&mut self, through: u64) {
        self.0.retain(|_, (_, added_at)| *added_at > through);
    }
}

/// Lets a new leader know at once what the last one took a pass over the table to find out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Spread {
    checked_at: u64,
    /// The last entry that may have left a chunk in one rack.
    upset_at: u64,
}

impl StateMachine {
    /// Whether no chunk has been in one rack since a leader last found none.
    pub fn is_spread(&self) -> bool {
        self.spread.is_some_and(|it| it.checked_at >= it.upset_at)
    }

    /// The first such word only starts the watch, so a log without one replays as it always did.
    pub(super) fn on_spread(&mut self, as_of: u64) {
        let upset_at = self.spread.map_or(self.index, |it| it.upset_at);
        self.spread =
            Some(Spread { checked_at: as_of.min(self.index.saturating_sub(1)), upset_at });
    }

    pub(super) fn upset_spread(&mut self) {
        self.spread = self.spread.map(|it| Spread { upset_at: self.index, ..it });
    }

    pub(super) fn watch_racks(&mut self, notices: &[Notice]) {
        let is_in_one_rack = |it: &Notice| matches!(it, Notice::Changed { entry, .. } if entry.racks(self.map()) == 1);
        if self.spread.is_some() && notices.iter().any(is_in_one_rack) {
            self.upset_spread();
        }
    }

    /// The place that a move gives to `claimant`.
    pub(super) fn place_to_move_to(
        &mut self,
        id: &ChunkId,
        entry: &Entry,
        claimant: ServerId,
    ) -> Option<usize> {
        let &(Move { generation, from, .. }, _) =
            self.moves.0.get(id).filter(|(planned, _)| planned.to == claimant)?;
        // With a full list of replaced copies, the old holder would lose its session.
        let holds = generation == entry.placement.generation
            && !self.map().members.get(&claimant)?.draining
            && self.replaced_count(from) < MAX_REPLACED_PER_SERVER / 2;
        let place = entry.placement.servers().iter().position(|&server| holds && server == from);
        if place.is_none() {
            self.end_move(id, claimant);
        }
        place
    }

    /// A move that holds outlasts a claim that is deferred.
    pub(super) fn end_move(&mut self, id: &ChunkId, claimant: ServerId) {
        if self.moves.0.get(id).is_some_and(|(planned, _)| planned.to == claimant) {
            self.moves.0.remove(id);
        }
    }
}
