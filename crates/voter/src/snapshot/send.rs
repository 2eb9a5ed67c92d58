//! The leader's side.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use chunkcast_disk::Table;
use chunkcast_wire::{ServerId, Time};

use super::page::{Item, PAGE_BYTES, in_parts};
use super::{MAX_PAGES_IN_FLIGHT, stall_limit};
use crate::Out;
use crate::Submit;
use crate::applier::Applier;
use crate::voter_message::VoterMessage;

/// A receiver that is this far behind the checkpoints alone, about 256 MiB, would never catch up.
const MAX_QUEUED_PAGES: usize = 512;

/// Reads the next page of the live table.
pub(crate) struct PageRead {
    transfer: u64,
    table: Arc<dyn Table>,
    from: Vec<u8>,
}

pub(crate) struct Page {
    transfer: u64,
    rows: Vec<u8>,
    /// Where to read on, unless the page reached the end of the table.
    next: Option<Vec<u8>>,
}

impl PageRead {
    pub fn run(self) -> io::Result<Page> {
        let mut page = Page { transfer: self.transfer, rows: Vec::new(), next: None };
        self.table.scan(&self.from, &mut |key, value| {
            Item::Copied { key, value }.append_to(&mut page.rows);
            if page.rows.len() < PAGE_BYTES {
                return ControlFlow::Continue(());
            }
            // The very next possible key, because a checkpoint may add rows before the one that
            // comes next now, and the receiver expects those from a page.
            page.next = Some([key, &[0]].concat());
            ControlFlow::Break(())
        })?;
        if page.next.is_none() {
            Item::AllCopied.append_to(&mut page.rows);
        }
        Ok(page)
    }
}

/// How far a transfer has read the table.
enum Scan {
    /// It goes on from this key.
    At(Vec<u8>),
    Reading,
    /// It has reached the end in this many pages. Checkpoints go on being forwarded until the
    /// receiver has stored those, which leaves it as little as possible to take from the log.
    Finished {
        pages: u64,
    },
    /// The last page is sent, and later checkpoints are no part of this snapshot.
    Closed,
}

struct Transfer {
    id: u64,
    /// The table must reach this index first, so that it knows of the receiver's seat.
    needs_saved: u64,
    scan: Scan,
    /// Pages of the table and of checkpoints, in the order in which the disk produced them.
    queue: VecDeque<Bytes>,
    sent: u64,
    stored: u64,
    deadline: Time,
}

impl Transfer {
    fn is_closed(&self) -> bool {
        matches!(self.scan, Scan::Closed)
    }

    fn next_page(&mut self) -> Option<VoterMessage> {
        if self.sent - self.stored >= MAX_PAGES_IN_FLIGHT {
            return None;
        }
        let rows = match (self.queue.pop_front(), &self.scan) {
            (Some(rows), _) => rows,
            (None, Scan::Finished { pages }) if self.stored >= *pages => {
                self.scan = Scan::Closed;
                Bytes::new()
            }
            (None, _) => return None,
        };
        let number = self.sent;
        self.sent += 1;
        Some(VoterMessage::Page { transfer: self.id, number, rows, last: self.is_closed() })
    }

    fn has_ended(&self, now: Time) -> bool {
        let delivered = self.is_closed() && self.stored == self.sent;
        delivered || now >= self.deadline || self.queue.len() > MAX_QUEUED_PAGES
    }
}

pub(crate) struct Outbound {
    transfers: BTreeMap<ServerId, Transfer>,
    last_id: u64,
}

impl Outbound {
    /// `seed` keeps the pages of an earlier boot from being taken for this one's.
    pub fn new(seed: u64) -> Outbound {
        Outbound { transfers: BTreeMap::new(), last_id: seed }
    }

    pub fn start(&mut self, now: Time, to: ServerId, applier: &mut Applier) {
        self.last_id = self.last_id.wrapping_add(1);
        let transfer = Transfer {
            id: self.last_id,
            needs_saved: applier.save_soon().max(1),
            scan: Scan::At(Vec::new()),
            queue: VecDeque::new(),
            sent: 0,
            stored: 0,
            deadline: now + stall_limit(0),
        };
        self.transfers.insert(to, transfer);
    }

    /// Whether a checkpoint that begins now must hand back its pages. One that began while this
    /// was false runs before the first read of any transfer.
    pub fn needs_checkpoints(&self) -> bool {
        !self.transfers.is_empty()
    }

    pub fn abandon_all(&mut self) {
        self.transfers.clear();
    }

    /// The stream to `to` broke, and took pages with it.
    pub fn on_broken(&mut self, to: ServerId) {
        self.transfers.entry(to).and_modify(|transfer| transfer.deadline = Time::ZERO);
    }

    pub fn on_page(&mut self, page: Page) {
        if let Some(transfer) = self.transfers.values_mut().find(|it| it.id == page.transfer) {
            transfer.queue.extend(in_parts(page.rows));
            let pages = transfer.sent + transfer.queue.len() as u64;
            transfer.scan = page.next.map_or(Scan::Finished { pages }, Scan::At);
        }
    }

    /// Returns the receivers whose snapshots will now include this checkpoint.
    pub fn on_checkpoint(&mut self, pages: &[Bytes]) -> Vec<ServerId> {
        let open = self.transfers.iter_mut().filter(|(_, transfer)| !transfer.is_closed());
        let queue = |(&to, transfer): (&ServerId, &mut Transfer)| {
            transfer.queue.extend(pages.iter().cloned());
            to
        };
        open.map(queue).collect()
    }

    pub fn on_stored(&mut self, now: Time, from: ServerId, id: u64, next: u64) {
        if let Some(transfer) = self.transfers.get_mut(&from).filter(|transfer| transfer.id == id) {
            transfer.stored = next.min(transfer.sent);
            transfer.deadline = now + stall_limit(transfer.stored);
        }
    }

    /// The next page that a receiver has room for.
    pub fn next_message(&mut self) -> Option<(ServerId, VoterMessage)> {
        self.transfers.iter_mut().find_map(|(&to, transfer)| Some((to, transfer.next_page()?)))
    }

    /// Starts the reads that are due. Returns the receivers whose transfers ended, well or not.
    pub fn poll(&mut self, now: Time, applier: &Applier, out: &mut Out) -> Vec<ServerId> {
        let ended = self.transfers.extract_if(.., |_, transfer| transfer.has_ended(now));
        let ended = ended.map(|(to, _)| to).collect();
        for transfer in self.transfers.values_mut() {
            if let Scan::At(from) = &mut transfer.scan
                && applier.saved >= transfer.needs_saved
                && transfer.queue.is_empty()
            {
                let (table, from) = (applier.records.table().clone(), std::mem::take(from));
                PageRead { transfer: transfer.id, table, from }.submit(out);
                transfer.scan = Scan::Reading;
            }
        }
        ended
    }
}
