//! The side of a voter that is new, or too far behind for the log.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use chunkcast_consensus::Position;
use chunkcast_disk::{Changes, Disk, Table};
use chunkcast_wire::{ServerId, Time};

use super::{BYTES_PER_LOAD, MAX_PAGES_IN_FLIGHT, ROWS_PER_LOAD, STALLED_AFTER, read_rows};
use crate::Out;
use crate::council::Council;
use crate::folder::Slot;
use crate::machine::Machine;
use crate::work::Job;

/// One step is out at a time, and the spare table travels with it.
pub(crate) enum Step {
    /// Without a table, starts an empty one.
    Store {
        slot: Slot,
        table: Option<Arc<dyn Table>>,
        gathered: Changes,
        rows: Bytes,
        last: bool,
    },
    Install(Slot, Box<Machine>, Position),
    /// Closing a table can take long, so it too is done off the voter's thread.
    Discard(Slot, Arc<dyn Table>),
}

pub(crate) enum Stepped {
    /// With the rows that are not in the table yet.
    Stored(Arc<dyn Table>, Changes),
    Whole(Box<Machine>, Position),
    Installed(Box<Machine>, Position),
    Discarded,
}

impl Step {
    pub fn run(self, disk: &dyn Disk) -> io::Result<Stepped> {
        match self {
            Step::Store { slot, table, mut gathered, rows, last } => {
                let Some(rows) = read_rows(&rows) else { return Ok(Stepped::Discarded) };
                let table = table.map_or_else(|| slot.create(disk), Ok)?;
                gathered.extend(rows);
                let values = gathered.iter().filter_map(|(_, value)| value.as_ref());
                let bytes: usize = values.map(Vec::len).sum();
                if last || gathered.len() >= ROWS_PER_LOAD || bytes >= BYTES_PER_LOAD {
                    table.commit(std::mem::take(&mut gathered))?;
                }
                if !last {
                    return Ok(Stepped::Stored(table, gathered));
                }
                Ok(match Machine::load(table)? {
                    (machine, Some(position)) => Stepped::Whole(Box::new(machine), position),
                    (_, None) => Stepped::Discarded,
                })
            }
            Step::Install(slot, machine, position) => {
                slot.put_in_use(disk).map(|()| Stepped::Installed(machine, position))
            }
            Step::Discard(slot, table) => {
                drop(table);
                if let Err(error) = slot.clear(disk) {
                    tracing::warn!(%error, "an old placement table stays until the next start");
                }
                Ok(Stepped::Discarded)
            }
        }
    }
}

struct Transfer {
    from: ServerId,
    id: u64,
    /// The rows of each page, and whether it is the last.
    waiting: VecDeque<(Bytes, bool)>,
    /// Rows of stored pages that wait for more.
    gathered: Changes,
    received: u64,
    stored: u64,
    /// Whether the step that is out belongs to this transfer, rather than to one that it replaced.
    stepping: bool,
    deadline: Time,
}

#[derive(Default)]
pub(crate) struct Progress {
    pub reply: Option<(ServerId, Council)>,
    pub installed: Option<Position>,
}

pub(crate) struct Inbound {
    spare: Slot,
    /// The spare table, between steps.
    table: Option<Arc<dyn Table>>,
    transfer: Option<Transfer>,
    step_out: bool,
    installing: bool,
}

impl Inbound {
    pub fn new(spare: Slot) -> Inbound {
        Inbound { spare, table: None, transfer: None, step_out: false, installing: false }
    }

    /// While this holds, the machine must stand still: it is about to be replaced.
    pub fn is_installing(&self) -> bool {
        self.installing
    }

    pub fn on_page(
        &mut self,
        now: Time,
        from: ServerId,
        id: u64,
        number: u64,
        page: (Bytes, bool),
    ) {
        let deadline = now + STALLED_AFTER;
        if number == 0 {
            let waiting = VecDeque::new();
            self.transfer = Some(Transfer {
                from,
                id,
                waiting,
                gathered: Changes::new(),
                received: 0,
                stored: 0,
                stepping: false,
                deadline,
            });
        }
        if let Some(transfer) = &mut self.transfer
            && (transfer.from, transfer.id, transfer.received) == (from, id, number)
            && transfer.received - transfer.stored < MAX_PAGES_IN_FLIGHT
        {
            transfer.waiting.push_back(page);
            (transfer.received, transfer.deadline) = (number + 1, deadline);
        }
    }

    pub fn poll(&mut self, now: Time, out: &mut Out) {
        if self.step_out {
            return;
        }
        self.transfer.take_if(|transfer| now >= transfer.deadline);
        let resumes = self.transfer.as_ref().is_some_and(|transfer| transfer.stored > 0);
        if let Some(table) = self.table.take_if(|_| !resumes) {
            self.submit(Step::Discard(self.spare, table), out);
        } else if let Some(transfer) = &mut self.transfer
            && let Some((rows, last)) = transfer.waiting.pop_front()
        {
            transfer.stepping = true;
            let (table, gathered) = (self.table.take(), std::mem::take(&mut transfer.gathered));
            self.submit(Step::Store { slot: self.spare, table, gathered, rows, last }, out);
        }
    }

    pub fn on_stepped(
        &mut self,
        stepped: Stepped,
        machine: &mut Machine,
        out: &mut Out,
    ) -> Progress {
        self.step_out = false;
        let mut progress = Progress::default();
        let (stored, ended) =
            (!matches!(stepped, Stepped::Discarded), !matches!(stepped, Stepped::Stored(..)));
        match stepped {
            Stepped::Stored(table, gathered) => {
                self.table = Some(table);
                if let Some(transfer) = self.transfer.as_mut().filter(|it| it.stepping) {
                    transfer.gathered = gathered;
                }
            }
            Stepped::Whole(new, position) if position.index > machine.ledger.index() => {
                self.installing = true;
                self.submit(Step::Install(self.spare, new, position), out);
                return progress;
            }
            // The log got here first.
            Stepped::Whole(new, _) => self.table = Some(new.records.table().clone()),
            Stepped::Installed(new, position) => {
                self.table = Some(std::mem::replace(machine, *new).records.table().clone());
                (self.spare, self.installing) = (self.spare.other(), false);
                progress.installed = Some(position);
            }
            Stepped::Discarded => {}
        }
        if let Some(transfer) = self.transfer.as_mut().filter(|transfer| transfer.stepping) {
            (transfer.stepping, transfer.stored) = (false, transfer.stored + 1);
            let reply = Council::PageStored { transfer: transfer.id, next: transfer.stored };
            progress.reply = stored.then_some((transfer.from, reply));
            self.transfer.take_if(|_| ended);
        }
        progress
    }

    fn submit(&mut self, step: Step, out: &mut Out) {
        self.step_out = true;
        Job::Receive(step).submit(out);
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_disk::sim::SimDisk;

    use super::super::append_row;
    use super::*;

    #[test]
    fn large_rows_do_not_pile_up_for_one_long_write() {
        let disk = SimDisk::new(1).shared();
        let (mut table, mut gathered) = (None, Changes::new());
        for number in 1..=64 {
            let mut page = Vec::new();
            append_row(&mut page, &[number], &vec![0; 1 << 19]);
            let step =
                Step::Store { slot: Slot::A, table, gathered, rows: page.into(), last: false };
            let Ok(Stepped::Stored(stored, left)) = step.run(&*disk) else { panic!("not stored") };
            (table, gathered) = (Some(stored), left);
        }
        assert!(gathered.len() < 64 && table.unwrap().get(&[1]).unwrap().is_some());
    }
}
