//! The voter's part in `chunkcast recover`.

use std::collections::BTreeSet;
use std::time::Duration;

use chunkcast_placement::Command;
use chunkcast_wire::{
    Chunk, ChunkId, GivingUp, Message, NetOut, Receipt, RecoveryRequest, RecoveryStep, Refusal,
    Reply, Request, Run, ServerId, ServerSites, Session, Time,
};

use super::VoterCore;
use crate::queries::{Asker, awaited_witness, ids_in};
use crate::voter_message::VoterMessage;

/// Further proofs are proposed all the same, and may be repeated.
const MAX_PROOFS_REMEMBERED: usize = 4096;
const FORGET_PROOFS_EVERY: Duration = Duration::from_secs(1);

/// The proofs that are on their way into the log, while each reader's question has them shown again.
/// They are soon forgotten, since one may be lost, or be applied when it does not count.
#[derive(Default)]
pub(super) struct ProposedProofs {
    ids: BTreeSet<ChunkId>,
    forget_at: Time,
}

impl VoterCore {
    /// The sender is an admin.
    pub(super) fn on_recovery_request(
        &mut self,
        asker: Asker,
        request: RecoveryRequest,
        net: &mut NetOut,
    ) {
        let log = self.applier.state_machine.founding();
        let request = match request {
            RecoveryRequest::ExcuseVoters(silent) => {
                self.replica.excuse(&silent);
                return asker.reply(Reply::Done, net);
            }
            RecoveryRequest::Certify(it)
                if self
                    .voter_certificates
                    .trust()
                    .is_signed_by_an_admin(log, std::slice::from_ref(&it)) =>
            {
                RecoveryRequest::Certify(it)
            }
            RecoveryRequest::Step(RecoveryStep::Shrink { .. })
            | RecoveryRequest::StepOf(_, RecoveryStep::Shrink { .. }) => {
                return asker.reply(Reply::Refused(Refusal::Denied), net);
            }
            RecoveryRequest::GiveUp { given_up, signature }
                if log.is_some_and(|it| {
                    given_up.is_signed(it, &signature, &self.config.verifier)
                }) =>
            {
                let GivingUp { servers, disks } = given_up;
                RecoveryRequest::Step(RecoveryStep::Shrink { servers, disks })
            }
            RecoveryRequest::StepOf(of, step) if Some(of) == log => {
                // They must be in the log before any copy is adopted.
                self.propose_missing_quotas();
                RecoveryRequest::Step(step)
            }
            step @ RecoveryRequest::Step(_) => step,
            _ => return asker.reply(Reply::Refused(Refusal::Unavailable), net),
        };
        self.queries.await_majority(asker, Request::Recovery(request));
    }

    pub(super) fn on_reported(
        &mut self,
        (server, session): (ServerId, Session),
        complete: bool,
        sites: &[ServerSites],
        net: &mut NetOut,
    ) {
        let state_machine = &self.applier.state_machine;
        if !self.takes_word_of((server, session), sites) {
            return;
        }
        if let Some(command) = sites.iter().find_map(|it| state_machine.distrust_for(it)) {
            self.intake.push(&Command::Catalogue(command));
        } else if state_machine.lacks_report(server, complete) {
            self.intake.push(&Command::Report { server, session, complete });
        } else if complete && self.can_serve() && !state_machine.owes_report(server) {
            self.connections.tell(server, Message::ReportTaken, net);
        }
    }

    /// Whether a server may say what its disks hold, given what else it recalls of the cluster.
    pub(super) fn takes_word_of(
        &self,
        (server, session): (ServerId, Session),
        sites: &[ServerSites],
    ) -> bool {
        let state_machine = &self.applier.state_machine;
        // A disk that is not mounted may have a chunk's last copy. Only this report waits, so a liar holds up no other.
        // Not even a part of it is taken, since that would let unmarked copies be adopted.
        let recalls_a_mount = sites.iter().any(|it| {
            state_machine.has_admitted_without(it) || state_machine.may_admit_without(it)
        });
        state_machine.session(server).0 == session && !recalls_a_mount
    }

    /// Puts the questions that have arisen after this index of the log.
    pub(super) fn ask_about_runs(&mut self, after: u64, net: &mut NetOut) {
        if !self.applier.state_machine.has_asked_about_runs_after(after) {
            return;
        }
        for server in self.connections.attached_servers() {
            let runs =
                Vec::from_iter(self.applier.state_machine.runs_to_ask(server, after).cloned());
            if !runs.is_empty() {
                self.connections.tell(server, Message::SearchRuns(runs), net);
            }
        }
    }

    /// Many writers look before they write. A reader opens no run, since only so many can be open.
    pub(super) fn on_writers_lookup(&mut self, request: &Request) {
        if let Some(run) = self.applier.state_machine.run_to_open_for_lookup(ids_in(request).prefix)
        {
            self.intake.push(&Command::AskAbout(run));
        }
    }

    pub(super) fn on_lacks_runs(&mut self, (server, session): (ServerId, Session), runs: Vec<Run>) {
        let (said, asked) =
            (BTreeSet::from_iter(runs), self.applier.state_machine.runs_to_ask(server, 0));
        let runs = Vec::from_iter(asked.filter(|&run| said.contains(run)).cloned());
        if !runs.is_empty() {
            self.intake.push(&Command::LacksRuns { server, session, runs });
        }
    }

    /// A reader must not wait until the healer has come to its chunk. Only the leader knows which voter
    /// a server uses, so all are told.
    pub(super) fn demand_wanted_receipts(&mut self, now: Time, net: &mut NetOut) {
        let map = self.applier.state_machine.map();
        for (server, ids) in std::mem::take(&mut self.queries.wanted_receipts) {
            let demand = VoterMessage::ShowReceipts(server, ids.clone());
            for seat in map.seats.iter().filter(|seat| seat.server != self.config.me) {
                self.peers.send(now, seat.server, &demand, map, net);
            }
            self.connections.tell(server, Message::ShowReceipts(ids), net);
        }
    }

    /// A signature is checked only if the log waits for it. If the proof is lost, the leader asks again.
    pub(super) fn on_proof(
        &mut self,
        now: Time,
        server: ServerId,
        chunk: Chunk,
        receipt: &Receipt,
    ) {
        let (state_machine, proposed) = (&self.applier.state_machine, &mut self.proposed_proofs);
        if now >= proposed.forget_at {
            proposed.ids.clear();
            proposed.forget_at = now + FORGET_PROOFS_EVERY;
        }
        if !proposed.ids.contains(&chunk.id)
            && awaited_witness(&state_machine.knowledge([]), &self.applier.records, &chunk.id)
                .is_ok_and(|it| it == Some(server))
            && let Ok(Some(entry)) = self.applier.records.find(&chunk.id)
            && (entry.digest, entry.size) == (chunk.digest, chunk.size)
            && self.voter_certificates.trust().is_committed(state_machine.map(), &chunk, receipt)
        {
            if proposed.ids.len() < MAX_PROOFS_REMEMBERED {
                proposed.ids.insert(chunk.id.clone());
            }
            self.intake.push(&Command::Proven(chunk));
        }
    }
}
