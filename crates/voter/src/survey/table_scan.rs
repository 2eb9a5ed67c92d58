//! One pass over all records, in slices that run side by side, off the voter's thread.
//!
//! The pass is a circle. When more goes wrong during one, the next carries on from where it was and
//! ends there, so a server that keeps coming and going cannot hide the end of the table.
//!
//! A dead server may have held more chunks than fit in memory. So a slice names only its first
//! findings, and counts the rest. That *remainder* is read once more when the backlog has room.

use std::collections::VecDeque;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use chunkcast_disk::Table;
use chunkcast_placement::{Condition, Sieve};
use chunkcast_wire::ChunkId;

use super::backlog::{CLASSES, MAX_ADDED_AT_ONCE, class_of};
use crate::applier::Applier;
use crate::workers::{Pool, SURVEY_WORKERS};
use crate::{Out, Submit};

#[derive(Clone)]
struct Keys {
    from: Vec<u8>,
    until: Option<Vec<u8>>,
}

/// Where chunks of one class lie that were only counted.
struct Remainder {
    keys: Keys,
    count: u64,
}

#[derive(Clone, Copy)]
enum Purpose {
    /// To name chunks of these classes, and to count all others.
    Discover([bool; CLASSES]),
    /// To name the next of a remainder's chunks.
    Refill { class: usize, count: u64 },
}

#[derive(Clone, Copy)]
struct Ticket {
    pass: u64,
    worker: usize,
    purpose: Purpose,
}

pub(crate) struct Slice {
    ticket: Ticket,
    table: Arc<dyn Table>,
    sieve: Arc<Sieve>,
    keys: Keys,
}

pub(crate) struct Scanned(Ticket, io::Result<Box<Findings>>);

#[derive(Default)]
struct Findings {
    named: Vec<(ChunkId, Condition)>,
    remainders: [Option<Remainder>; CLASSES],
}

impl Slice {
    pub fn worker(&self) -> usize {
        self.ticket.worker
    }

    pub fn run(self) -> Scanned {
        let Slice { ticket, table, sieve, keys: Keys { from, until } } = self;
        let mut room: [_; CLASSES] = std::array::from_fn(|class| match ticket.purpose {
            Purpose::Discover(wanted) if wanted[class] => MAX_ADDED_AT_ONCE,
            Purpose::Refill { class: wanted, .. } if wanted == class => MAX_ADDED_AT_ONCE,
            _ => 0,
        });
        let mut findings = Box::<Findings>::default();
        let outcome = sieve.scan(&*table, (&from, until.as_deref()), |key, condition| {
            let class = class_of(condition).expect("it is not settled");
            let rest =
                |count| Remainder { keys: Keys { from: key.into(), until: until.clone() }, count };
            match ticket.purpose {
                _ if room[class] > 0 => {
                    room[class] -= 1;
                    let id = str::from_utf8(key).ok().and_then(|id| ChunkId::new(id).ok());
                    findings.named.extend(id.map(|id| (id, condition)));
                }
                Purpose::Discover(_) => {
                    findings.remainders[class].get_or_insert_with(|| rest(0)).count += 1;
                }
                Purpose::Refill { class: wanted, count } if wanted == class => {
                    let left = count.saturating_sub(MAX_ADDED_AT_ONCE as u64).max(1);
                    findings.remainders[class] = Some(rest(left));
                    return ControlFlow::Break(());
                }
                Purpose::Refill { .. } => {}
            }
            ControlFlow::Continue(())
        });
        Scanned(ticket, outcome.map(|()| findings))
    }
}

struct Pass {
    /// Records that changed before the pass began must be in the table. Later changes are reported.
    needs_saved: u64,
    sieve: Arc<Sieve>,
    unread: VecDeque<Keys>,
    /// The parts that are unread, or being read for the first time.
    undiscovered: usize,
    remainders: [VecDeque<Remainder>; CLASSES],
    /// The chunks in those, and in the remainders that are being read.
    counted: [u64; CLASSES],
}

impl Pass {
    fn next_slice(&mut self, has_room: [bool; CLASSES]) -> Option<(Keys, Purpose)> {
        for class in (0..CLASSES).filter(|&class| has_room[class]) {
            if let Some(Remainder { keys, count }) = self.remainders[class].pop_front() {
                return Some((keys, Purpose::Refill { class, count }));
            }
        }
        Some((self.unread.pop_front()?, Purpose::Discover(has_room)))
    }
}

pub(super) struct TableScan {
    number: u64,
    pass: Option<Pass>,
    /// Where the last pass was broken off.
    origin: Vec<u8>,
    workers: Pool,
}

impl Default for TableScan {
    fn default() -> TableScan {
        TableScan { number: 0, pass: None, origin: Vec::new(), workers: Pool::new(SURVEY_WORKERS) }
    }
}

impl TableScan {
    /// Whether every chunk that needs work has been named or counted.
    pub fn is_done(&self) -> bool {
        self.pass.as_ref().is_none_or(|pass| pass.undiscovered == 0)
    }

    pub fn is_reading(&self) -> bool {
        !self.workers.is_idle()
    }

    /// The chunks that have yet to be named.
    pub fn counted(&self) -> [u64; CLASSES] {
        self.pass.as_ref().map_or([0; CLASSES], |pass| pass.counted)
    }

    pub fn stop(&mut self) {
        if let Some(next) = self.pass.take().and_then(|mut pass| pass.unread.pop_front()) {
            self.origin = next.from;
        }
    }

    pub fn start(&mut self, applier: &mut Applier) {
        let splits = applier.records.table().split_keys();
        let starts = std::iter::once(Vec::new()).chain(splits.iter().cloned());
        let ends = splits.iter().cloned().map(Some).chain([None]);
        let mut unread =
            VecDeque::from_iter(starts.zip(ends).map(|(from, until)| Keys { from, until }));
        unread.rotate_left(unread.partition_point(|keys| keys.from < self.origin));
        self.number += 1;
        self.pass = Some(Pass {
            needs_saved: applier.save_soon(),
            sieve: Arc::new(Sieve::new(applier.state_machine.map().clone())),
            undiscovered: unread.len(),
            unread,
            remainders: Default::default(),
            counted: [0; CLASSES],
        });
    }

    pub fn poll(&mut self, applier: &Applier, has_room: [bool; CLASSES], out: &mut Out) {
        let Some(pass) = self.pass.as_mut().filter(|it| applier.saved >= it.needs_saved) else {
            return;
        };
        // Records come to name servers that have joined since the pass began.
        let map = applier.state_machine.map();
        if pass.sieve.map_version() != map.version {
            pass.sieve = Arc::new(Sieve::new(map.clone()));
        }
        while let Some((worker, (keys, purpose))) =
            self.workers.assign(|| pass.next_slice(has_room))
        {
            let (table, sieve) = (applier.records.table().clone(), pass.sieve.clone());
            let ticket = Ticket { pass: self.number, worker, purpose };
            Slice { ticket, table, sieve, keys }.submit(out);
        }
    }

    pub fn on_scanned(&mut self, scanned: Scanned) -> io::Result<Vec<(ChunkId, Condition)>> {
        let Scanned(ticket, findings) = scanned;
        self.workers.give_back(ticket.worker);
        let Findings { named, remainders } = *findings?;
        let Some(pass) = self.pass.as_mut().filter(|_| ticket.pass == self.number) else {
            return Ok(Vec::new());
        };
        match ticket.purpose {
            Purpose::Discover(_) => pass.undiscovered -= 1,
            Purpose::Refill { class, count } => pass.counted[class] -= count,
        }
        for (class, remainder) in remainders.into_iter().enumerate() {
            pass.counted[class] += remainder.as_ref().map_or(0, |it| it.count);
            pass.remainders[class].extend(remainder);
        }
        Ok(named)
    }
}
