//! Noticing that the log has lost commits, which the voters alone cannot.
//!
//! A server saves the newest position of the log that it has heard of with each note, and shows it
//! when it attaches. So the three holders of an acknowledged chunk all know of its commit.
//!
//! Voters know when they *may* have lost commits: one of them took part on the word of disks that
//! could all be old, or on an operator's. The log then holds a *roll call*, and is in doubt until
//! the unheard servers include no [copyset](super::copysets). No wait ends that, nor a fence. If the voters
//! have too many bad disks, two holders may have lost theirs too, so every server must answer.
//!
//! Each server has one say in a roll call, early or late, and one position that the log lacks
//! closes it for good. At other times that takes three servers, so one stolen key cannot do it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use chunkcast_wire::{
    HistoryStatus, Incarnations, LogPosition, REPLICAS, RecoveryStep, ServerId, ServerProgress,
    Session,
};
use serde::{Deserialize, Serialize};

use super::StateMachine;
use crate::{Command, Summons};

/// A position from before so many epochs is taken to be in the log.
const MAX_EPOCHS: usize = 1024;
/// A doubt from before so many others would cost one needless roll call.
const MAX_DOUBTS: usize = 64;
/// A server shows its position again after each new epoch, so it is never many behind.
const MAX_EPOCHS_TOLD: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct History {
    /// Oldest first.
    epochs: VecDeque<Epoch>,
    /// Where the last epoch that was dropped from them ended.
    forgotten_through: u64,
    /// The doubts that roll calls were held for.
    doubts: VecDeque<u64>,
    /// The entry that began the last roll call, or 0.
    called_at: u64,
    /// The servers that have yet to answer it.
    unheard: BTreeMap<ServerId, Awaited>,
    /// The servers whose last position was one that this log lacks.
    ahead: BTreeSet<ServerId>,
    went_back: bool,
}

/// How much a roll call needs a server's answer. Older tables have the first two as false and true.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Awaited {
    No,
    /// It counts towards the three.
    WithOthers,
    EvenAlone,
    /// Its answer can close the log, but only an admin's word opens it.
    UntilExcused,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Epoch {
    name: u64,
    /// Its last entry that has a command. The next leader's empty entry must not count, because
    /// another history may have a commit at that index.
    last: u64,
}

impl History {
    fn awaited(&self) -> impl Iterator<Item = ServerId> {
        self.unheard.iter().filter(|(_, it)| **it > Awaited::No).map(|(server, _)| *server)
    }

    fn is_calling(&self) -> bool {
        self.awaited().nth(REPLICAS - 1).is_some()
            || self.unheard.values().any(|it| *it >= Awaited::EvenAlone)
    }

    pub(super) fn has_begun(&self) -> bool {
        !self.epochs.is_empty()
    }

    pub(super) fn on_command(&mut self, index: u64) {
        if let Some(epoch) = self.epochs.back_mut() {
            epoch.last = index;
        }
    }

    pub(super) fn has_yet_to_answer(&self, server: ServerId) -> bool {
        self.unheard.contains_key(&server)
    }

    pub(super) fn awaits(&self, server: ServerId) -> bool {
        self.unheard.get(&server) > Some(&Awaited::No)
    }

    /// They keep their say, in case they do return.
    pub(super) fn stop_awaiting(&mut self, servers: &[ServerId]) {
        for server in servers {
            self.unheard.entry(*server).and_modify(|it| *it = Awaited::No);
        }
    }

    /// The entry that began the last roll call.
    pub(super) fn called_at(&self) -> u64 {
        self.called_at
    }

    pub(super) fn is_ahead(&self, server: ServerId) -> bool {
        self.ahead.contains(&server)
    }

    pub(super) fn went_back(&self) -> bool {
        self.went_back
    }

    pub(super) fn close(&mut self) {
        self.went_back = true;
    }

    pub(super) fn is_disputed(&self) -> bool {
        !self.ahead.is_empty()
    }

    pub(super) fn status(&self) -> HistoryStatus {
        let is_waiting = self.is_calling() && !self.went_back;
        HistoryStatus {
            went_back: self.went_back,
            ahead: self.ahead.iter().copied().collect(),
            awaited: self.awaited().filter(|_| is_waiting).collect(),
            roll_call: if is_waiting { self.called_at } else { 0 },
        }
    }
}

impl StateMachine {
    /// Whether the log may have lost commits. It then denies no chunk, takes no new ID, moves no
    /// copy and releases none.
    pub fn is_in_doubt(&self) -> bool {
        self.history.went_back || self.history.is_calling()
    }

    /// Whether it is in doubt for good.
    pub fn went_back(&self) -> bool {
        self.history.went_back
    }

    /// Whether it is in doubt, or some server knows of a commit that it lacks.
    pub fn may_lack_commits(&self) -> bool {
        self.is_in_doubt() || self.history.is_disputed()
    }

    /// Whether a roll call has begun for this doubt of a voter.
    pub fn has_doubt(&self, doubt: u64) -> bool {
        self.history.doubts.contains(&doubt)
    }

    /// The last entry that had a command.
    pub fn position(&self) -> Option<LogPosition> {
        self.epoch_ends().next_back()
    }

    /// Whether it has applied another entry in this place, or is still open where the other log was
    /// `closed`. A leader that is resumed from a snapshot gives two histories the same epoch.
    pub fn has_diverged_from(&self, position: LogPosition, closed: bool) -> bool {
        let missed_the_closing =
            closed && !self.went_back() && self.founding() == Some(position.founding);
        self.index >= position.index && (missed_the_closing || !self.has_position(Some(position)))
    }

    /// For [`Message::Positions`](chunkcast_wire::Message::Positions), to a server that has shown
    /// this position and may have moved on since. Nothing, if the log lacks it.
    pub fn positions_from(&self, shown: Option<LogPosition>) -> Vec<LogPosition> {
        if !self.has_position(shown) {
            return Vec::new();
        }
        let from = shown.filter(|it| Some(it.founding) == self.founding());
        let later = self.epoch_ends().rev().take(MAX_EPOCHS_TOLD);
        let mut positions =
            Vec::from_iter(later.take_while(|end| from.is_none_or(|it| end.index >= it.index)));
        if positions.len() == MAX_EPOCHS_TOLD {
            positions.extend(from);
        }
        positions.reverse();
        positions
    }

    /// Whether [`Command::Shown`] may tell the log something. A voter that
    /// only lags lacks the position too, which is why the log itself has to judge.
    pub fn needs_showing(&self, server: ServerId, position: Option<LogPosition>) -> bool {
        let History { unheard, ahead, .. } = &self.history;
        match self.has_position(position) {
            false => !ahead.contains(&server) || unheard.contains_key(&server),
            true if ahead.contains(&server) => true,
            true => unheard.contains_key(&server) && self.answers_roll_call(position),
        }
    }

    /// Whether [`Command::Succeeded`] may tell the log something.
    pub fn needs_word_of_successor(&self, server: ServerId) -> bool {
        !self.is_foreign(server) || self.history.unheard.contains_key(&server)
    }

    /// Whether the log has had claims in this session that the server has yet to make.
    pub fn has_later_claims(&self, server: ServerId, progress: &ServerProgress) -> bool {
        let account = self.accounts.get(&server).filter(|it| Some(it.session) == progress.session);
        account.is_some_and(|account| {
            account.claimed > Some(progress.last_claim)
                || account.marks.0.iter().zip(&progress.marks).any(|(known, shown)| known > shown)
        })
    }

    /// By disk, the highest marks that the server's claims rest on.
    pub fn claimed_marks(&self, server: ServerId) -> &[chunkcast_wire::Mark] {
        self.accounts.get(&server).map_or(&[], |account| &account.marks.0)
    }

    /// The number of the last claim that the log has taken in this session.
    pub fn last_claim(&self, server: ServerId, session: Session) -> Option<u64> {
        self.accounts.get(&server).filter(|it| it.session == session)?.claimed
    }

    pub(super) fn begin_epoch(&mut self, name: u64, doubts: Vec<u64>) {
        let history = &mut self.history;
        history.epochs.push_back(Epoch { name, last: self.index });
        if history.epochs.len() > MAX_EPOCHS
            && let Some(oldest) = history.epochs.pop_front()
        {
            history.forgotten_through = oldest.last;
        }
        let known = history.doubts.len();
        for doubt in doubts {
            if !history.doubts.contains(&doubt) {
                history.doubts.push_back(doubt);
            }
        }
        if history.doubts.len() == known {
            return;
        }
        history.doubts.drain(..history.doubts.len().saturating_sub(MAX_DOUBTS));
        // A log that has only just been founded has nobody to call.
        if self.accounts.is_empty() {
            return;
        }
        history.called_at = self.index;
        let was_calling = history.is_calling();
        if !was_calling {
            self.copysets.forgetful.clear();
        }
        for (&server, member) in &self.map_history.map().members {
            // Servers that are gone for good stay in the map, fenced. But one that was fenced during
            // a roll call which is still open may be the very one that knows.
            if self.accounts.contains_key(&server) {
                let earlier = history.unheard.get(&server).copied().filter(|_| was_calling);
                let earlier = earlier.unwrap_or(Awaited::No);
                let counts = !member.fenced || earlier > Awaited::No;
                let awaited = if counts { Awaited::WithOthers } else { Awaited::No };
                history.unheard.insert(server, awaited.max(earlier));
            }
        }
    }

    /// A fenced server may have returned in the part that was lost. So only those are left out that an
    /// admin has drained or declared lost.
    pub(super) fn call_every_server(&mut self, Summons { strangers, copies }: Summons) {
        if self.history.called_at != self.index {
            return;
        }
        for &server in self.accounts.keys().chain(&strangers) {
            let member = self.map_history.map().members.get(&server);
            if !member.is_some_and(|it| it.fenced && it.draining)
                && !self.opening.as_ref().is_some_and(|it| it.lost.contains(&server))
            {
                let awaited = self.history.unheard.entry(server).or_insert(Awaited::No);
                *awaited = Awaited::EvenAlone.max(*awaited);
            }
        }
        self.history.unheard.extend(copies.into_iter().map(|it| (it, Awaited::UntilExcused)));
    }

    /// A server that registers without a disk that it had may answer without knowing.
    pub(super) fn note_lost_disks(&mut self, server: ServerId, new: Incarnations) {
        let old = self.map().members.get(&server).map(|it| it.incarnations).unwrap_or_default();
        if self.history.is_calling() && old.0.iter().any(|&it| it != 0 && !new.contains(it)) {
            self.copysets.forgetful.insert(server);
        }
    }

    /// A server that the log has never registered may have joined in the part that was lost. It is
    /// not waited for, but has its say in the last roll call.
    pub(super) fn include_in_roll_call(&mut self, server: ServerId) {
        if self.history.called_at > 0 && !self.accounts.contains_key(&server) {
            self.history.unheard.entry(server).or_insert(Awaited::No);
        }
    }

    pub(super) fn on_shown(
        &mut self,
        server: ServerId,
        position: Option<LogPosition>,
        may_confirm: bool,
    ) {
        self.include_in_roll_call(server);
        if self.has_position(position) {
            self.history.ahead.remove(&server);
            if may_confirm
                && self.answers_roll_call(position)
                && self.history.unheard.get(&server) != Some(&Awaited::UntilExcused)
            {
                self.history.unheard.remove(&server);
                self.end_roll_call_if_safe();
            }
        } else {
            let history = &mut self.history;
            history.ahead.insert(server);
            history.went_back |=
                history.unheard.remove(&server).is_some() || history.ahead.len() >= REPLICAS;
        }
    }

    /// Fenced servers count among the unheard, since they may have returned in the part that was lost.
    fn end_roll_call_if_safe(&mut self) {
        if self.can_end_roll_call(self.history.unheard.keys()) {
            self.history.unheard.values_mut().for_each(|it| *it = Awaited::No);
        }
    }

    /// Whether one is open, and needs none of these servers.
    fn can_end_roll_call<'a>(&'a self, unheard: impl Iterator<Item = &'a ServerId>) -> bool {
        let unsure = unheard.chain(&self.copysets.forgetful);
        self.history.is_calling()
            && self.history.unheard.values().all(|it| *it < Awaited::EvenAlone)
            && !self.copysets.could_hide_a_commit(&unsure.copied().collect())
    }

    /// The command that ends a roll call, if only servers that were drained and fenced before it began
    /// make the silent ones too many. The rule does not do that itself, since old logs must replay as
    /// they ran.
    pub fn excuse_beside_drained_servers(&self) -> Option<Command> {
        let is_gone = |server: &ServerId| {
            !self.history.awaits(*server)
                && self.map().members.get(server).is_some_and(|it| it.fenced && it.draining)
        };
        let unheard = self.history.unheard.keys();
        let is_due = unheard.clone().any(is_gone)
            && self.can_end_roll_call(unheard.filter(|it| !is_gone(it)));
        is_due.then(|| {
            let (roll_call, servers) = (self.history.called_at, self.history.awaited().collect());
            Command::Recover(RecoveryStep::Excuse { roll_call, servers })
        })
    }

    pub(super) fn on_succeeded(&mut self, server: ServerId) {
        self.custody.foreign.insert(server);
        self.include_in_roll_call(server);
        self.history.went_back |= self.history.unheard.remove(&server).is_some();
    }

    /// An earlier position may have been shown before the commits were made that are now lost.
    fn answers_roll_call(&self, position: Option<LogPosition>) -> bool {
        position.is_some_and(|it| {
            Some(it.founding) == self.founding() && it.index >= self.history.called_at
        })
    }

    /// What a server knows of the log before a recovery is for its report to settle.
    pub(super) fn has_position(&self, position: Option<LogPosition>) -> bool {
        position.filter(|it| Some(it.founding) == self.founding()).is_none_or(|position| {
            position.index <= self.history.forgotten_through
                || self.epoch_ends().rev().any(|end| end.covers(position))
        })
    }

    fn epoch_ends(&self) -> impl DoubleEndedIterator<Item = LogPosition> {
        self.history.epochs.iter().filter_map(|&Epoch { name, last }| {
            Some(LogPosition { founding: self.founding()?, epoch: name, index: last })
        })
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::codec;

    use super::*;

    #[test]
    fn a_roll_call_that_was_saved_with_booleans_opens() {
        let saved = codec::encode(&[false, true]);
        assert_eq!(codec::decode(&saved).ok(), Some([Awaited::No, Awaited::WithOthers]));
    }
}
