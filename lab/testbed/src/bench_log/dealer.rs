//! Makes up chunks, deals each to three claimants, and judges the outcomes.

use std::collections::{BTreeSet, VecDeque};
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::Result;
use chunkcast_net::Handle;
use chunkcast_wire::{Chunk, ChunkId, Digest, Outcome, Placement, REPLICAS, Record, ServerId};
use chunkcast_workload::{Nanos, mix};

use super::claimant::{Hand, News};
use super::couriers::Couriers;
use crate::interrupt;

const WRITERS: u64 = 64;
const ROUND: Duration = Duration::from_millis(2);
const DRAIN_PATIENCE: Duration = Duration::from_secs(30);
/// What a real server lets wait for the disk or the log before it says `busy` by itself.
const MAX_OPEN_PER_SERVER: usize = 16_384;

#[derive(Clone, Copy)]
pub struct Offering {
    pub seconds: u64,
    /// Chunks a second, whatever the log does. Without it, `in_flight` are kept undecided.
    pub rate: Option<u64>,
    pub in_flight: u64,
    /// IDs in no order, rather than each writer's in sequence.
    pub shuffled: bool,
}

#[derive(Default)]
pub struct Tally {
    pub decided: u64,
    pub refused: u64,
    pub wrong: u64,
    pub waits: Vec<Nanos>,
    /// Leaves out what was decided after the load.
    pub by_second: Vec<u64>,
}

struct Open {
    due: Duration,
    unheard: [Option<ServerId>; REPLICAS],
    placement: Option<Placement>,
}

pub struct Dealer<'a> {
    offering: Offering,
    claimants: &'a [(ServerId, Handle<Hand>)],
    inbox: Receiver<News>,
    overloaded: BTreeSet<ServerId>,
    dealt: u64,
    /// The last chunks dealt, from the oldest that is undecided.
    open: VecDeque<Open>,
    pub tally: Tally,
}

impl<'a> Dealer<'a> {
    pub fn new(
        offering: Offering,
        claimants: &'a [(ServerId, Handle<Hand>)],
        inbox: Receiver<News>,
    ) -> Dealer<'a> {
        let tally = Tally { by_second: vec![0; offering.seconds as usize], ..Tally::default() };
        let (overloaded, open) = Default::default();
        Dealer { offering, claimants, inbox, overloaded, dealt: 0, open, tally }
    }

    pub fn chunk(&self, number: u64) -> Chunk {
        let id = match self.offering.shuffled {
            true => format!("run/{:016x}", mix(&[number])),
            false => format!("run-det{:02}/{:08}", number % WRITERS, number / WRITERS),
        };
        let id = ChunkId::new(&id).expect("a short, plain ID");
        Chunk { id, digest: Digest::of(&number.to_le_bytes()), size: 4_000_000 }
    }

    /// One from each third of the claimants.
    fn places(&self, number: u64) -> [usize; REPLICAS] {
        let third = self.claimants.len() / REPLICAS;
        std::array::from_fn(|copy| copy * third + mix(&[number, copy as u64]) as usize % third)
    }

    fn servers(&self, number: u64) -> [ServerId; REPLICAS] {
        self.places(number).map(|place| self.claimants[place].0)
    }

    fn is_right_placement(&self, number: u64, placement: Placement) -> bool {
        placement.generation == 1 && self.servers(number).iter().all(|&it| placement.names(it))
    }

    pub fn is_right(&self, number: u64, record: &Record) -> bool {
        record.chunk == self.chunk(number) && self.is_right_placement(number, record.placement)
    }

    /// Runs the load, and waits for its last outcomes.
    pub fn run(&mut self) -> Result<()> {
        let couriers =
            Couriers::start(&Vec::from_iter(self.claimants.iter().map(|it| it.1.clone())))?;
        let (began, end) = (Instant::now(), Duration::from_secs(self.offering.seconds));
        loop {
            while let Ok(news) = self.inbox.try_recv() {
                self.on_news(began.elapsed(), news);
            }
            let now = began.elapsed();
            if now < end {
                couriers.send(self.deal(now));
            } else if self.open.is_empty() || now >= end + DRAIN_PATIENCE {
                self.tally.wrong += self.dealt - self.tally.decided;
                return Ok(());
            }
            interrupt::sleep(ROUND.saturating_sub(began.elapsed() - now))?;
        }
    }

    fn deal(&mut self, now: Duration) -> Vec<Hand> {
        let mut hands = vec![Hand::new(); self.claimants.len()];
        while let Some(due) = self.next_due(now) {
            let servers = self.servers(self.dealt);
            let full = self.open.len() * REPLICAS >= MAX_OPEN_PER_SERVER * self.claimants.len();
            let busy = full || servers.iter().any(|server| self.overloaded.contains(server));
            match self.offering.rate {
                None if busy => break,
                Some(_) if busy => self.tally.refused += 1,
                _ => {
                    let (number, chunk) = (self.dealt, self.chunk(self.dealt));
                    for place in self.places(number) {
                        hands[place].push((number, chunk.clone()));
                    }
                    let unheard = self.servers(number).map(Some);
                    self.open.push_back(Open { due, unheard, placement: None });
                    self.dealt += 1;
                }
            }
        }
        hands
    }

    fn next_due(&self, now: Duration) -> Option<Duration> {
        let Some(rate) = self.offering.rate else {
            return (self.dealt - self.tally.decided < self.offering.in_flight).then_some(now);
        };
        let offered = self.dealt + self.tally.refused;
        Some(Duration::from_secs_f64(offered as f64 / rate as f64)).filter(|due| *due <= now)
    }

    fn on_news(&mut self, now: Duration, News { server, overloaded, outcomes }: News) {
        match overloaded {
            true => self.overloaded.insert(server),
            false => self.overloaded.remove(&server),
        };
        for (number, outcome) in outcomes {
            self.tally.wrong += u64::from(self.on_outcome(now, server, number, outcome).is_none());
        }
        while self.open.pop_front_if(|open| open.unheard == [None; REPLICAS]).is_some() {}
    }

    /// Returns `None` if the outcome is wrong.
    fn on_outcome(&mut self, now: Duration, by: ServerId, number: u64, it: Outcome) -> Option<()> {
        let Outcome::Holder { placement, .. } = it else { return None };
        let right = self.is_right_placement(number, placement);
        let oldest = self.dealt - self.open.len() as u64;
        let open = self.open.get_mut(number.checked_sub(oldest)? as usize)?;
        open.unheard.iter_mut().find(|server| **server == Some(by))?.take();
        if open.unheard == [None; REPLICAS] {
            self.tally.decided += 1;
            self.tally.waits.push((now - open.due).as_nanos() as Nanos);
            if let Some(count) = self.tally.by_second.get_mut(now.as_secs() as usize) {
                *count += 1;
            }
        }
        (right && *open.placement.get_or_insert(placement) == placement).then_some(())
    }
}
