//! Requests that wait: for a majority's word, for the log, or for the leader.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::time::Duration;

use chunkcast_placement::Command;
use chunkcast_wire::{
    ClusterStatus, MAX_PAGE_RECORDS, Message, NetOut, Refusal, Reply, Request, ServerId, StreamId,
    Time,
};

use crate::intake::Intake;
use crate::machine::Machine;

const MAX_WAITING: usize = 32_768;
/// Bounds the time that one turn gives to reads rather than commits.
const MAX_RECORDS_PER_TURN: usize = 2048;
const DRAIN_WITHIN: Duration = Duration::from_secs(2);
const STATUS_WITHIN: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub(crate) struct Asker {
    pub stream: StreamId,
    pub number: u64,
}

impl Asker {
    pub fn reply(self, reply: Reply, net: &mut NetOut) {
        net.send(self.stream, Message::Reply { number: self.number, reply });
    }
}

#[derive(Default)]
pub(crate) struct Queries {
    /// Arrived in this turn. They share one round of confirmation, which starts after all of them.
    fresh: Vec<(Asker, Request)>,
    confirming: BTreeMap<u64, Vec<(Asker, Request)>>,
    confirmed: VecDeque<(Asker, Request)>,
    drains: Vec<(Asker, ServerId, bool, Time)>,
    statuses: BTreeMap<u64, (Asker, Time)>,
    /// In `fresh`, `confirming` and `confirmed`.
    reads: usize,
    last_token: u64,
}

impl Queries {
    pub fn is_full(&self) -> bool {
        self.reads + self.drains.len() + self.statuses.len() >= MAX_WAITING
    }

    pub fn await_majority(&mut self, asker: Asker, request: Request) {
        self.reads += 1;
        self.fresh.push((asker, request));
    }

    pub fn skip_majority(&mut self, asker: Asker, request: Request) {
        self.reads += 1;
        self.confirmed.push_back((asker, request));
    }

    /// The token of a round of confirmation to start, if any request needs one.
    pub fn next_round(&mut self) -> Option<u64> {
        if self.fresh.is_empty() {
            return None;
        }
        self.last_token += 1;
        self.confirming.insert(self.last_token, std::mem::take(&mut self.fresh));
        Some(self.last_token)
    }

    pub fn on_confirmed(&mut self, token: u64) {
        self.confirmed.extend(self.confirming.remove(&token).unwrap_or_default());
    }

    pub fn on_unconfirmed(&mut self, token: u64, net: &mut NetOut) {
        for (asker, _) in self.confirming.remove(&token).unwrap_or_default() {
            self.reads -= 1;
            asker.reply(Reply::Refused(Refusal::NoMajority), net);
        }
    }

    /// Answers what it can. Returns whether work is left for another turn at once.
    pub fn answer(
        &mut self,
        now: Time,
        machine: &Machine,
        intake: &mut Intake,
        net: &mut NetOut,
    ) -> io::Result<bool> {
        let members = &machine.ledger.map().members;
        let mut cost = 0;
        while cost < MAX_RECORDS_PER_TURN
            && let Some((asker, request)) = self.confirmed.pop_front()
        {
            self.reads -= 1;
            cost += 1;
            let reply = match request {
                Request::Locate(id) => {
                    Reply::Located(machine.records.find(&id)?.map(|entry| entry.record(id)))
                }
                Request::List { prefix, after, limit } => {
                    let limit = limit.min(MAX_PAGE_RECORDS) as usize;
                    let (records, more) = machine.records.list(&prefix, after.as_ref(), limit)?;
                    cost += records.len();
                    Reply::Listed { records, more }
                }
                Request::Drain { server, draining } if members.contains_key(&server) => {
                    intake.push(&Command::Drain { server, draining });
                    self.drains.push((asker, server, draining, now + DRAIN_WITHIN));
                    continue;
                }
                Request::Drain { .. } => Reply::Refused(Refusal::UnknownServer),
                _ => Reply::Refused(Refusal::Unavailable),
            };
            asker.reply(reply, net);
        }
        self.drains.retain(|&(asker, server, draining, deadline)| {
            let done = members.get(&server).is_some_and(|member| member.draining == draining);
            if done || now >= deadline {
                asker.reply(
                    if done { Reply::Done } else { Reply::Refused(Refusal::NoMajority) },
                    net,
                );
            }
            !done && now < deadline
        });
        Ok(!self.confirmed.is_empty())
    }

    /// Returns the token under which to ask the leader.
    pub fn await_status(&mut self, now: Time, asker: Asker) -> u64 {
        self.last_token += 1;
        self.statuses.insert(self.last_token, (asker, now + STATUS_WITHIN));
        self.last_token
    }

    pub fn on_status(&mut self, token: u64, status: Box<ClusterStatus>, net: &mut NetOut) {
        if let Some((asker, _)) = self.statuses.remove(&token) {
            asker.reply(Reply::Status(status), net);
        }
    }

    /// Those whom the leader did not answer in time.
    pub fn overdue_statuses(&mut self, now: Time) -> Vec<Asker> {
        let overdue = self.statuses.extract_if(.., |_, (_, deadline)| now >= *deadline);
        overdue.map(|(_, (asker, _))| asker).collect()
    }
}
