//! What clients ask during a disaster, and the record of their answers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chunkcast_client::Error;
use chunkcast_client::core::{Answer, Call};
use chunkcast_wire::{
    ChunkId, Digest, MAX_PAGE_RECORDS, Reply, Request, Retirable, Run, RunStep, SimulatedAdmin,
    Time,
};
use chunkcast_workload::{Host, Payload, mix};
use rand::Rng;

use super::judge::{Fact, Log, Order, Told};
use super::{FAR, NEAR, Story, one_of};
use crate::machine::CLUSTER;

pub const TIMEOUT: Duration = Duration::from_secs(2);
/// Within each run. The last two lie in an inner run, as the chunks of a Zarr array do.
const NAMES: [&str; 4] = ["0", "1", "c/0/0", "c/1/0"];
const INNER_RUN: &str = "c/";
const MAX_RUNS: usize = 10;

#[derive(Clone, Debug)]
pub enum Asked {
    Put(String, Digest),
    Get(String),
    Locate(String),
    List(String),
    Order(Order, String),
}

#[derive(Default)]
pub struct Calls {
    open: BTreeMap<(Host, u64), (Asked, Time)>,
    /// Runs begin one after another, so that some are new at each recovery.
    newest_run: usize,
    /// The run and the holders of the last write that was acknowledged.
    pub last_stored: Option<(String, BTreeSet<u16>)>,
}

impl Calls {
    pub fn are_answered(&self) -> bool {
        self.open.is_empty()
    }

    pub fn ids(&self) -> impl Iterator<Item = String> + use<> {
        (0..=self.newest_run).flat_map(|run| NAMES.map(|name| format!("run-{run}/{name}")))
    }

    /// Those that may yet begin, too.
    pub fn runs() -> impl Iterator<Item = String> {
        (0..MAX_RUNS).map(|run| format!("run-{run}/"))
    }
}

impl Story {
    pub(super) fn some_run(&mut self) -> String {
        let newest = self.calls.newest_run;
        let run = if self.dice.random() { newest } else { self.dice.random_range(0..=newest) };
        format!("run-{run}/")
    }

    /// A few calls of each kind, which are left open.
    pub(super) fn start_work(&mut self) {
        if self.dice.random_bool(0.25) {
            self.calls.newest_run = (self.calls.newest_run + 1).min(MAX_RUNS - 1);
        }
        for _ in 0..self.dice.random_range(1..8) {
            let (host, run) = (one_of(&mut self.dice, &[NEAR, NEAR, FAR]), self.some_run());
            let id = format!("{run}{}", one_of(&mut self.dice, &NAMES));
            match self.dice.random_range(0..8) {
                0 => self.ask(host, Asked::Get(id)),
                1 | 2 => self.ask(host, Asked::Locate(id)),
                3 => self.ask(host, Asked::List(run)),
                _ => {
                    let variant = self.dice.random_range(0..3);
                    self.put(host, id, variant);
                }
            }
        }
    }

    pub(super) fn work(&mut self) {
        self.start_work();
        self.wait_until(TIMEOUT / 4, |story| story.calls.are_answered());
    }

    pub(super) fn put(&mut self, host: Host, id: String, variant: u64) {
        let key = mix(&Vec::from_iter(id.bytes().map(u64::from).chain([variant])));
        let name = ChunkId::new(&id).expect("a short, plain ID");
        let (chunk, bytes) = self.world.make_chunk(name, &Payload { key, size: 300 });
        self.record.offers.entry((id.clone(), chunk.digest)).or_insert(self.world.now);
        self.open(host, Asked::Put(id, chunk.digest), Call::Put { chunk, bytes });
    }

    pub(super) fn start_order(&mut self) {
        let written = self.calls.last_stored.clone().filter(|_| self.dice.random());
        let run = written.map_or_else(|| self.some_run(), |(run, _)| run);
        let run = run + one_of(&mut self.dice, &["", "", INNER_RUN]);
        let order = one_of(&mut self.dice, &[Order::Seal, Order::Retire]);
        self.ask(Host::Conductor, Asked::Order(order, run));
    }

    pub(super) fn ask(&mut self, host: Host, asked: Asked) {
        let name = |id: &str| ChunkId::new(id).expect("a short, plain ID");
        let call = match &asked {
            Asked::Put(..) => unreachable!("`put` has the bytes"),
            Asked::Get(id) => Call::Get(name(id)),
            Asked::Locate(id) => Call::LocateByMajority(name(id)),
            Asked::List(prefix) => {
                let (prefix, limit) = (prefix.clone(), MAX_PAGE_RECORDS);
                Call::AskVoter(Request::List { prefix, after: None, limit })
            }
            Asked::Order(order, prefix) => {
                self.record.ordered.push((*order, prefix.clone()));
                let run = Run::new(prefix).expect("a plain name");
                let target = match order {
                    Order::Seal => Retirable::Step(RunStep::Seal(run).into()),
                    Order::Retire => Retirable::Run(run),
                };
                Call::AskVoter(Request::Retire(SimulatedAdmin.retire(CLUSTER, target)))
            }
        };
        self.open(host, asked, call);
    }

    fn open(&mut self, host: Host, asked: Asked, call: Call) {
        let token = self.world.start_inspection(host, call, TIMEOUT);
        self.calls.open.insert((host, token), (asked, self.world.now));
    }

    /// The client's open calls end with no answer.
    pub(super) fn restart_client(&mut self, host: Host) {
        self.take_answers();
        for ((_, _), (asked, _)) in self.calls.open.extract_if(.., |&(own, _), _| own == host) {
            if let Asked::Put(id, _) = asked {
                self.record.note_write(&id, 0);
            }
        }
        self.world.end_client(host);
        self.world.start_client(host);
    }

    pub(super) fn take_answers(&mut self) {
        for (host, token) in Vec::from_iter(self.calls.open.keys().copied()) {
            let client = self.world.client(host);
            let Some((returned, result)) = client.answers.remove(&token) else { continue };
            let founding = client.logs.remove(&token);
            let log = self.log_of(founding);
            let (asked, invoked) = self.calls.open.remove(&(host, token)).expect("it is open");
            self.say(format_args!("{host} in log {log}: {asked:?} gives {}", brief(&result)));
            if let Asked::Put(id, _) = &asked {
                self.record.note_write(id, self.first_log_with(id).map_or(log, |it| it.min(log)));
                if let (Ok(Answer::Placed(it)), Some((run, _))) = (&result, id.split_once('/')) {
                    let holders = it.servers().into_iter().map(|server| server.0).collect();
                    self.calls.last_stored = Some((format!("{run}/"), holders));
                }
            }
            for (name, fact) in self.facts(asked, result) {
                let log = self.record.log_of_answer(&name, fact, log);
                self.record.told.push(Told { name, fact, log, invoked, returned });
            }
        }
    }

    /// A log behind a cut may commit a put whose client then learns of a later log, and hears nothing.
    fn first_log_with(&self, id: &str) -> Option<Log> {
        let id = ChunkId::new(id).expect("a short, plain ID");
        let voters = self.world.voters().map(|(_, it)| it);
        let knowing = voters.filter(|it| it.placement_of(&id).is_ok_and(|it| it.is_some()));
        knowing.map(|it| self.log_of(it.state_machine().founding())).min()
    }

    fn facts(&self, asked: Asked, result: Result<Answer, Error>) -> Vec<(String, Fact)> {
        match (asked, result) {
            (Asked::Put(id, digest), Ok(Answer::Placed(_))) => vec![(id, Fact::Stored(digest))],
            (Asked::Put(id, _), Err(Error::Sealed)) => vec![(id, Fact::Refused)],
            (Asked::Get(id), Ok(Answer::Fetched(bytes))) => {
                vec![(id, Fact::Read(Digest::of(&bytes.unchecked())))]
            }
            (Asked::Locate(id), Ok(Answer::Located(it))) => {
                let fact = if it.confirmed { Fact::Recorded } else { Fact::Read };
                vec![(id, fact(it.record.chunk.digest))]
            }
            (Asked::Get(id) | Asked::Locate(id), Err(Error::NotFound)) => vec![(id, Fact::Absent)],
            (Asked::Put(id, _) | Asked::Get(id) | Asked::Locate(id), Err(Error::Retired)) => {
                vec![(id, Fact::Retired)]
            }
            (Asked::List(prefix), Ok(Answer::Reply(Reply::Listed { records, more: false }))) => {
                let fact = |id: &str| match records.iter().find(|it| it.chunk.id.as_str() == id) {
                    Some(it) if it.chunk.digest == chunkcast_wire::WITHHELD_DIGEST => None,
                    Some(it) => Some(Fact::Recorded(it.chunk.digest)),
                    None => Some(Fact::Unlisted),
                };
                let ids = self.calls.ids().filter(|id| id.starts_with(&prefix));
                ids.filter_map(|id| fact(&id).map(|fact| (id, fact))).collect()
            }
            (Asked::Order(order, prefix), Ok(Answer::Reply(Reply::Done))) => {
                vec![(prefix, Fact::Done(order))]
            }
            _ => Vec::new(),
        }
    }
}

fn brief(result: &Result<Answer, Error>) -> String {
    match result {
        Ok(Answer::Fetched(it)) => format!("the bytes of {:?}", it.chunk),
        Ok(Answer::Reply(Reply::Listed { records, .. })) => {
            format!("{:?}", Vec::from_iter(records.iter().map(|it| it.chunk.id.as_str())))
        }
        other => format!("{other:?}"),
    }
}
