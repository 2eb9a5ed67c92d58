//! Getting commands into the log: the leader proposes them, and the others forward them to it.

use std::sync::Arc;
use std::time::Duration;

use chunkcast_placement::Command;
use chunkcast_wire::{CommitTime, Founding, NetOut, Restrictions, ServerId, Time, Trust, timeouts};

use super::VoterCore;
use crate::channel::Channel;
use crate::entries::{batch_entry, dated_entry, propose_own, verified_entry};
use crate::headroom::RoomFor;
use crate::intake::{InFlight, Ration};
use crate::voter_message::VoterMessage;

const MAX_QUOTAS_PER_TICK: usize = 256;

#[derive(Default)]
pub(super) struct Proposer {
    /// The term in which this voter proposed an identity for the log.
    pub founding_proposed_in: Option<u64>,
    /// When the calendar was last read, and what it said.
    pub calendar: Option<(Time, Duration)>,
    pub last_reached_leader: Time,
    /// The leader to which commands were last forwarded.
    pub forwarded_to: Option<ServerId>,
    pub restrictions: Arc<Restrictions>,
}

impl VoterCore {
    /// Returns whether it proposed anything.
    pub(super) fn pass_on_commands(&mut self, now: Time, net: &mut NetOut) -> bool {
        if self.leader_state.is_none() {
            self.headroom.on_following(now);
        }
        let mut proposed = self.begin_epoch();
        if self.replica.is_leader() && !self.has_begun_epoch() {
            // The log refused it, and would refuse the commands too.
        } else if self.replica.is_leader() && !self.can_serve() {
            proposed |= self.propose_founding();
        } else if self.replica.is_leader() && self.headroom.is_rationed() {
            // Each tick proposes the little that cannot wait.
        } else if self.replica.is_leader() {
            let since_1970 =
                self.proposer.calendar.map(|(read_at, reading)| reading + (now - read_at));
            let time = since_1970.and_then(|it| CommitTime::from_millis(it.as_millis() as u64));
            while let in_flight = self.in_flight()
                && let Some(batch) = self.intake.due(now, in_flight, &self.cadence)
                && self.headroom.spend(now, batch.len() as u64)
                && self.replica.propose(dated_entry(&batch, time)).is_ok()
            {
                self.intake.on_proposed();
                proposed = true;
            }
        } else if let Some(leader) =
            self.other_leader().filter(|&leader| self.peers.is_up(leader, Channel::Bulk))
        {
            while let Some(batch) = self.intake.pop() {
                self.say(now, leader, &VoterMessage::Forward(batch), net);
                self.proposer.forwarded_to = Some(leader);
            }
        } else if now - self.proposer.last_reached_leader < timeouts::HOLD_COMMANDS {
            return false;
        } else {
            self.intake.drop_all();
        }
        self.proposer.last_reached_leader = now;
        self.cadence.follow_log(now, self.replica.last_index(), self.replica.last_proposed());
        proposed
    }

    fn in_flight(&self) -> InFlight {
        let replica = &self.replica;
        InFlight {
            entries: replica.last_proposed() - replica.commit_index(),
            bytes: replica.uncommitted_bytes() + replica.untaken_bytes(),
        }
    }

    /// Returns whether it proposed any.
    pub(super) fn propose_own(&mut self, commands: impl IntoIterator<Item = Command>) -> bool {
        let active = self.applier.state_machine.active_version();
        propose_own(&mut self.replica, active, commands).unwrap_or(false)
    }

    /// A tick's proposals while the log lives on its reserve.
    pub(super) fn propose_rationed(&mut self) {
        // A retirement is acknowledged once enough servers have saved it. For that, and to
        // answer a roll call, they need sessions.
        let needs_servers = self.headroom.room_of_log >= RoomFor::Retirements
            || self.applier.state_machine.is_in_doubt();
        let batch = self.intake.ration(|command| match command {
            // Listings and retirements wait for the end of a roll call.
            Command::Shown { .. }
            | Command::ShownWithoutSession { .. }
            | Command::Succeeded(_)
            | Command::Foreign(_)
            | Command::Recover(_) => Ration::Propose,
            // An order that has found room holds up reads until it is firm.
            Command::Catalogue(_) => Ration::Propose,
            Command::RegisterBuild(..) | Command::Saved { .. } => {
                if needs_servers {
                    Ration::Propose
                } else {
                    Ration::Drop
                }
            }
            // Its run may be the one that frees the disks.
            Command::RunNote(note) if note.releases() && needs_servers => Ration::Propose,
            Command::RunNote(_)
            | Command::FollowerGroup { .. }
            | Command::Quota(..)
            | Command::Withdraw(_)
            | Command::Readmit { .. }
            | Command::VoterCertificate(_)
            | Command::Drain { .. }
            | Command::DrainAsOf { .. }
            | Command::Activate(_)
            | Command::Unexplained { .. }
            | Command::AskAbout(_)
            | Command::LacksRuns { .. }
            | Command::Suspect(..) => Ration::Drop,
            _ => Ration::Keep,
        });
        if !batch.is_empty() {
            _ = self.replica.propose(batch_entry(&batch));
        }
    }

    /// Returns whether it proposed anything. The seed is random, and only the first proposal counts.
    pub(super) fn propose_founding(&mut self) -> bool {
        let term = Some(self.replica.term());
        let commands =
            self.applier.state_machine.commands_to_found(Founding::first(self.config.seed));
        let proposed = self.proposer.founding_proposed_in != term && self.propose_own(commands);
        if proposed {
            self.proposer.founding_proposed_in = term;
        }
        proposed
    }

    /// The signature has been verified here. If the retirement is lost, the admin repeats it.
    pub(super) fn pass_on_retirement(&mut self, now: Time, order: VoterMessage, net: &mut NetOut) {
        if let Some(leader) = self.other_leader() {
            return self.say(now, leader, &order, net);
        }
        let command = match order {
            // The voter that accepted it may have done so before the log went back.
            VoterMessage::Retire(_)
                if self.doubts.any() || self.applier.state_machine.is_in_doubt() =>
            {
                return;
            }
            // Or before it heard that the key is revoked.
            VoterMessage::Retire(it)
                if self.proposer.restrictions.revokes(&it.certificate, &self.config.verifier) =>
            {
                return;
            }
            VoterMessage::Retire(retirement) => Command::Retire(retirement),
            _ => return,
        };
        if self.can_serve()
            && self.headroom.room_of_log >= RoomFor::Retirements
            && self.has_begun_epoch()
            && let Err(reason) = self.replica.propose(verified_entry(&command))
        {
            tracing::debug!(%reason, "a retirement cannot be proposed now");
        }
    }

    /// What the process has of admins' standing orders. The voter takes their quotas into the log.
    pub fn set_restrictions(&mut self, restrictions: Arc<Restrictions>) {
        self.proposer.restrictions = restrictions;
    }

    /// Whether an admin whom these restrictions dismiss has founded its log.
    pub fn is_usurper(&self, restrictions: Arc<Restrictions>) -> bool {
        let mut trust = Trust::clone(self.voter_certificates.trust());
        trust.heed(restrictions);
        trust.is_usurped(self.applier.state_machine.map())
    }

    /// The log lacks one that an admin has just set, and a successor may lack any. Only the leader
    /// proposes them, since a voter that was cut off may have a dismissed admin's.
    pub(super) fn propose_missing_quotas(&mut self) {
        if self.has_state && self.replica.is_leader() {
            let logged = self.applier.state_machine.quotas();
            let ordered = self.proposer.restrictions.quotas().iter();
            let missing = ordered.filter(|&(run, &quota)| logged.is_news(run, quota));
            for (run, &quota) in missing.take(MAX_QUOTAS_PER_TICK) {
                self.intake.push(&Command::Quota(run.clone(), quota));
            }
        }
    }

    /// A seat lacks one if an earlier release made it, or the cluster has new keys.
    pub(super) fn sign_missing_voter_certificates(&mut self) {
        let map = self.applier.state_machine.map();
        if self.has_state && self.replica.leader_in_touch().is_some() {
            for voter_certificate in
                map.seats.iter().filter_map(|seat| self.voter_certificates.owed(map, seat.server))
            {
                self.intake.push(&Command::VoterCertificate(voter_certificate));
            }
        }
    }
}

#[cfg(test)]
impl VoterCore {
    pub(crate) fn room_of_log(&self) -> RoomFor {
        self.headroom.room_of_log
    }

    pub(crate) fn queued_bytes(&self) -> usize {
        self.intake.bytes()
    }
}
