//! The leader's side.

use std::collections::BTreeMap;
use std::io;
use std::ops::ControlFlow;
use std::sync::{Arc, OnceLock};

use chunkcast_disk::{Table, View};
use chunkcast_wire::{ServerId, Time};

use super::{MAX_PAGES_IN_FLIGHT, PAGE_BYTES, STALLED_AFTER, append_row};
use crate::Out;
use crate::council::Council;
use crate::machine::Machine;
use crate::work::Job;

/// Frozen by the first read, because freezing waits for any checkpoint that is being written.
type LazyView = Arc<OnceLock<Arc<dyn View>>>;

pub(crate) struct PageRead {
    transfer: u64,
    table: Arc<dyn Table>,
    view: LazyView,
    from: Vec<u8>,
}

pub(crate) struct Page {
    transfer: u64,
    rows: Vec<u8>,
    /// The first key that did not fit.
    next: Option<Vec<u8>>,
}

impl PageRead {
    pub fn run(self) -> io::Result<Page> {
        let mut page = Page { transfer: self.transfer, rows: Vec::new(), next: None };
        self.view.get_or_init(|| self.table.freeze()).scan(&self.from, &mut |key, value| {
            if page.rows.len() >= PAGE_BYTES {
                page.next = Some(key.to_vec());
                return ControlFlow::Break(());
            }
            append_row(&mut page.rows, key, value);
            ControlFlow::Continue(())
        })?;
        Ok(page)
    }
}

struct Transfer {
    id: u64,
    /// The table must reach this index first, so that it knows of the receiver's seat.
    needs_saved: u64,
    view: LazyView,
    /// Where to read on; `None` during a read, and after the last.
    cursor: Option<Vec<u8>>,
    all_sent: bool,
    sent: u64,
    stored: u64,
    deadline: Time,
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

    pub fn start(&mut self, now: Time, to: ServerId, machine: &mut Machine) {
        self.last_id = self.last_id.wrapping_add(1);
        let transfer = Transfer {
            id: self.last_id,
            needs_saved: machine.save_soon().max(1),
            view: LazyView::default(),
            cursor: Some(Vec::new()),
            all_sent: false,
            sent: 0,
            stored: 0,
            deadline: now + STALLED_AFTER,
        };
        self.transfers.insert(to, transfer);
    }

    pub fn abandon_all(&mut self) {
        self.transfers.clear();
    }

    /// The stream to `to` broke, and took pages with it.
    pub fn on_broken(&mut self, to: ServerId) {
        self.transfers.entry(to).and_modify(|transfer| transfer.deadline = Time::ZERO);
    }

    pub fn on_page(&mut self, page: Page) -> Option<(ServerId, Council)> {
        let (&to, transfer) = self.transfers.iter_mut().find(|(_, t)| t.id == page.transfer)?;
        let (number, last) = (transfer.sent, page.next.is_none());
        (transfer.sent, transfer.all_sent, transfer.cursor) = (number + 1, last, page.next);
        Some((to, Council::Page { transfer: transfer.id, number, rows: page.rows.into(), last }))
    }

    pub fn on_stored(&mut self, now: Time, from: ServerId, id: u64, next: u64) {
        if let Some(transfer) = self.transfers.get_mut(&from).filter(|transfer| transfer.id == id) {
            transfer.stored = next.min(transfer.sent);
            transfer.deadline = now + STALLED_AFTER;
        }
    }

    /// Starts the reads that are due. Returns the receivers whose transfers ended, well or not.
    pub fn poll(&mut self, now: Time, machine: &Machine, out: &mut Out) -> Vec<ServerId> {
        let ended = self.transfers.extract_if(.., |_, transfer| {
            now >= transfer.deadline || (transfer.all_sent && transfer.stored == transfer.sent)
        });
        let ended = ended.map(|(to, _)| to).collect();
        for transfer in self.transfers.values_mut() {
            if machine.saved >= transfer.needs_saved
                && transfer.sent - transfer.stored < MAX_PAGES_IN_FLIGHT
                && let Some(from) = transfer.cursor.take()
            {
                let (table, view) = (machine.records.table().clone(), transfer.view.clone());
                Job::ReadPage(PageRead { transfer: transfer.id, table, view, from }).submit(out);
            }
        }
        ended
    }
}
