//! The side of a voter that is new, or too far behind for the log.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use chunkcast_consensus::Position;
use chunkcast_disk::{Changes, Disk, KeyRange, Table};
use chunkcast_wire::{ServerId, Time};

use super::page::Item;
use super::{Age, Copied, MAX_PAGES_IN_FLIGHT, Page, stall_limit};
use crate::Out;
use crate::Submit;
use crate::applier::Applier;
use crate::folder::Slot;
use crate::voter_message::VoterMessage;

/// Pages go to the disk this much at a time, so that they make files of a good size. Both ends
/// give up on a write that takes too long.
const BYTES_PER_COMMIT: usize = 24 << 20;
/// Well above the state machine with the most pending claims that it takes.
const MAX_PAGE_BYTES: usize = 512 << 20;
/// Sorts after every key, since no ID has this byte.
const END_OF_TABLE: &[u8] = &[0xff];

/// What the stored pages hold that is not in the spare table yet.
#[derive(Default)]
pub(crate) struct Gathered {
    copied: Changes,
    /// All keys below this one have been copied. The sender's checkpoints matter only there, since
    /// it reads the other keys afterwards. Leaving the rest out keeps the copied rows apart from
    /// all others, so that the table never has to merge them.
    copied_until: Vec<u8>,
    all_copied: bool,
    cleared: Vec<KeyRange>,
    changed: Changes,
    bytes: usize,
    /// The parts so far of a long page.
    parts: Vec<u8>,
}

impl Gathered {
    /// `None` if the page is malformed.
    fn add(&mut self, page: &[u8]) -> Option<()> {
        let Some(Item::Part { bytes, last }) = Item::take_from(&mut { page }) else {
            return self.add_whole(page);
        };
        self.parts.extend_from_slice(bytes);
        if last {
            let page = std::mem::take(&mut self.parts);
            return self.add_whole(&page);
        }
        (self.parts.len() <= MAX_PAGE_BYTES).then_some(())
    }

    fn add_whole(&mut self, mut page: &[u8]) -> Option<()> {
        self.bytes += page.len();
        while !page.is_empty() {
            match Item::take_from(&mut page)? {
                Item::Copied { key, .. } if self.has_copied(key) => return None,
                Item::Copied { key, value } => {
                    self.copied.push((key.to_vec(), Some(value.to_vec())));
                    key.clone_into(&mut self.copied_until);
                    self.copied_until.push(0);
                }
                Item::AllCopied => self.all_copied = true,
                Item::Changed { key, value } if self.has_copied(key) => {
                    self.changed.push((key.to_vec(), value.map(<[u8]>::to_vec)));
                }
                Item::Changed { .. } => {}
                Item::Part { .. } => return None,
                Item::Cleared { start, end } => {
                    let end = if self.has_copied(end) { end } else { &self.copied_until };
                    let keys = start.to_vec()..end.to_vec();
                    self.changed.retain(|(key, _)| !keys.contains(key));
                    self.cleared.push(keys);
                }
            }
        }
        Some(())
    }

    fn has_copied(&self, key: &[u8]) -> bool {
        self.all_copied || key < &self.copied_until[..]
    }

    /// The last copied rows do not wait for more, so that the final write is a small one.
    fn is_due(&self) -> bool {
        self.bytes >= BYTES_PER_COMMIT || (self.all_copied && !self.copied.is_empty())
    }

    fn write(&mut self, table: &dyn Table) -> io::Result<()> {
        self.bytes = 0;
        if !self.copied.is_empty() {
            table.commit(std::mem::take(&mut self.copied))?;
        }
        if self.cleared.is_empty() && self.changed.is_empty() {
            return Ok(());
        }
        table
            .clear_and_commit(&std::mem::take(&mut self.cleared), std::mem::take(&mut self.changed))
    }
}

/// One step is out at a time, and the spare table travels with it.
pub(crate) enum Step {
    /// Without a table, starts an empty one.
    Store {
        slot: Slot,
        table: Option<Arc<dyn Table>>,
        gathered: Gathered,
        rows: Bytes,
        last: bool,
    },
    Install(Slot, Box<Applier>, Position),
    /// Closing a table can take long, so it too is done off the voter's thread.
    Discard(Slot, Arc<dyn Table>),
}

pub(crate) enum Stepped {
    /// With the rows that are not in the table yet.
    Stored(Arc<dyn Table>, Gathered),
    Whole(Box<Applier>, Position),
    Installed(Box<Applier>, Position),
    Discarded,
}

impl Step {
    pub fn run(self, disk: &dyn Disk) -> io::Result<Stepped> {
        match self {
            Step::Store { slot, table, mut gathered, rows, last } => {
                if gathered.add(&rows).is_none() {
                    return Ok(Stepped::Discarded);
                }
                let table = table.map_or_else(|| slot.create(disk), Ok)?;
                if last || gathered.is_due() {
                    gathered.write(&*table)?;
                }
                if !last {
                    return Ok(Stepped::Stored(table, gathered));
                }
                Ok(match Applier::load(table)? {
                    (applier, Some(position)) => Stepped::Whole(Box::new(applier), position),
                    (_, None) => Stepped::Discarded,
                })
            }
            Step::Install(slot, applier, position) => {
                slot.put_in_use(disk).map(|()| Stepped::Installed(applier, position))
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
    waiting: VecDeque<Page>,
    /// Of the rows in the spare table and in `gathered`, once there are any.
    age: Option<Age>,
    /// Those of the transfers that this one goes on from.
    earlier_pages: u64,
    /// Rows of stored pages that wait for more.
    gathered: Gathered,
    received: u64,
    stored: u64,
    /// Whether the step that is out belongs to this transfer, rather than to one that it replaced.
    stepping: bool,
    deadline: Time,
}

impl Transfer {
    /// The copy outlasts its sender's patience, so that the next transfer can go on with it.
    fn renew(&mut self, now: Time) {
        self.deadline = now + 2 * stall_limit(self.earlier_pages + self.received);
    }

    /// No more of the old sender's pages are stored. Returns what those before have left.
    fn pass_to(&mut self, now: Time, from: ServerId, id: u64) -> Option<Copied> {
        self.waiting.clear();
        self.gathered.parts.clear();
        self.earlier_pages += self.stored;
        (self.from, self.id, self.received, self.stored) = (from, id, 0, 0);
        self.renew(now);
        let Gathered { all_copied, copied_until, .. } = &self.gathered;
        let until = if *all_copied { END_OF_TABLE } else { copied_until };
        Some(Copied { until: until.into(), age: self.age.clone()? })
    }
}

#[derive(Default)]
pub(crate) struct Progress {
    pub reply: Option<(ServerId, VoterMessage)>,
    pub installed: Option<Position>,
}

pub(crate) struct Inbound {
    spare: Slot,
    /// The spare table, between steps.
    table: Option<Arc<dyn Table>>,
    transfer: Option<Transfer>,
    /// A sender and its transfer, which wait to hear what has been copied.
    asker: Option<(ServerId, u64)>,
    step_out: bool,
    installing: bool,
    /// Waits until nobody reads the table that it replaces.
    install: Option<Step>,
}

impl Inbound {
    pub fn new(spare: Slot) -> Inbound {
        Inbound {
            spare,
            table: None,
            transfer: None,
            asker: None,
            step_out: false,
            installing: false,
            install: None,
        }
    }

    /// While this holds, the machine must stand still and its table get no new readers: both are
    /// about to be replaced.
    pub fn is_installing(&self) -> bool {
        self.installing
    }

    pub fn on_asked(&mut self, from: ServerId, id: u64) {
        self.asker = Some((from, id));
    }

    pub fn on_page(&mut self, now: Time, from: ServerId, page: Page) {
        let (id, number) = (page.transfer, page.number);
        if number == 0 && !page.resumes {
            self.transfer = Some(Transfer {
                from,
                id,
                waiting: VecDeque::new(),
                age: None,
                earlier_pages: 0,
                gathered: Gathered::default(),
                received: 0,
                stored: 0,
                stepping: false,
                deadline: now,
            });
        }
        if let Some(transfer) = &mut self.transfer
            && (transfer.from, transfer.id, transfer.received) == (from, id, number)
            && transfer.received - transfer.stored < MAX_PAGES_IN_FLIGHT
        {
            transfer.waiting.push_back(page);
            transfer.received += 1;
            transfer.renew(now);
        }
    }

    /// Returns the answer to a sender's question, when it is known.
    pub fn poll(
        &mut self,
        now: Time,
        table_has_readers: bool,
        out: &mut Out,
    ) -> Option<(ServerId, VoterMessage)> {
        if let Some(install) = self.install.take_if(|_| !table_has_readers) {
            self.submit(install, out);
        }
        if self.step_out || self.installing {
            return None;
        }
        if let Some((from, id)) = self.asker.take() {
            let copied = self.transfer.as_mut().and_then(|it| it.pass_to(now, from, id));
            return Some((from, VoterMessage::Copied { transfer: id, copied }));
        }
        self.transfer.take_if(|transfer| now >= transfer.deadline);
        let has_begun = self.transfer.as_ref().is_some_and(|transfer| transfer.age.is_some());
        if let Some(table) = self.table.take_if(|_| !has_begun) {
            self.submit(Step::Discard(self.spare, table), out);
        } else if let Some(transfer) = &mut self.transfer
            && let Some(Page { rows, age, last, .. }) = transfer.waiting.pop_front()
        {
            (transfer.stepping, transfer.age) = (true, Some(age));
            let (table, gathered) = (self.table.take(), std::mem::take(&mut transfer.gathered));
            self.submit(Step::Store { slot: self.spare, table, gathered, rows, last }, out);
        }
        None
    }

    pub fn on_stepped(&mut self, stepped: Stepped, applier: &mut Applier) -> Progress {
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
            Stepped::Whole(new, position) if position.index > applier.state_machine.index() => {
                self.installing = true;
                self.install = Some(Step::Install(self.spare, new, position));
                return progress;
            }
            // The log got here first.
            Stepped::Whole(new, _) => self.table = Some(new.records.table().clone()),
            Stepped::Installed(new, position) => {
                self.table = Some(std::mem::replace(applier, *new).records.table().clone());
                (self.spare, self.installing) = (self.spare.other(), false);
                progress.installed = Some(position);
            }
            Stepped::Discarded => {}
        }
        if let Some(transfer) = self.transfer.as_mut().filter(|transfer| transfer.stepping) {
            (transfer.stepping, transfer.stored) = (false, transfer.stored + 1);
            let reply = VoterMessage::PageStored { transfer: transfer.id, next: transfer.stored };
            progress.reply = stored.then_some((transfer.from, reply));
            self.transfer.take_if(|_| ended);
        }
        progress
    }

    fn submit(&mut self, step: Step, out: &mut Out) {
        self.step_out = true;
        step.submit(out);
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_disk::sim::SimDisk;

    use super::*;

    #[test]
    fn large_rows_do_not_pile_up_for_one_long_write() {
        let disk = SimDisk::new(1).shared();
        let (mut table, mut gathered) = (None, Gathered::default());
        for number in 1..=64 {
            let mut page = Vec::new();
            Item::Copied { key: &[number], value: &vec![0; 1 << 19] }.append_to(&mut page);
            let step =
                Step::Store { slot: Slot::A, table, gathered, rows: page.into(), last: false };
            let Ok(Stepped::Stored(stored, left)) = step.run(&*disk) else { panic!("not stored") };
            (table, gathered) = (Some(stored), left);
        }
        assert!(gathered.copied.len() < 64 && table.unwrap().get(&[1]).unwrap().is_some());
    }
}
