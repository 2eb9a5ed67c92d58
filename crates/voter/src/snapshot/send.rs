//! The leader's side.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use bytes::Bytes;
use chunkcast_consensus::{Position, Replica};
use chunkcast_disk::Table;
use chunkcast_wire::{ServerId, Time};

use super::page::{Item, PAGE_BYTES, in_parts};
use super::{Age, Copied, MAX_PAGES_IN_FLIGHT, Page, stall_limit};
use crate::Out;
use crate::Submit;
use crate::applier::Applier;
use crate::voter_message::VoterMessage;

/// A receiver that is this far behind the checkpoints alone, about 256 MiB, would never catch up.
const MAX_QUEUED_PAGES: usize = 512;
/// The changes of two minutes at 10,000 commits a second, or of ten seconds at the log's best.
const MAX_KEPT_PAGES: usize = MAX_QUEUED_PAGES / 2;

/// Reads the next page of the live table.
pub(crate) struct PageRead {
    transfer: u64,
    table: Arc<dyn Table>,
    from: Vec<u8>,
}

pub(crate) struct ReadRows {
    transfer: u64,
    rows: Vec<u8>,
    /// Where to read on, unless the page reached the end of the table.
    next: Option<Vec<u8>>,
}

impl PageRead {
    pub fn run(self) -> io::Result<ReadRows> {
        let mut page = ReadRows { transfer: self.transfer, rows: Vec::new(), next: None };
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
    /// The receiver has yet to be asked what it has, or to answer.
    Unasked,
    Asked,
    /// The sender may have to apply more of the log before it can build on that.
    Answered(Option<Copied>),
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

/// The changes that took the table from one index to another.
struct Saved {
    indexes: Range<u64>,
    pages: Vec<Bytes>,
}

impl Saved {
    fn queued(&self) -> impl Iterator<Item = (Bytes, u64)> {
        self.pages.iter().map(|page| (page.clone(), self.indexes.start))
    }
}

struct Transfer {
    id: u64,
    /// The table must reach this index first, so that it knows of the receiver's seat.
    needs_saved: u64,
    scan: Scan,
    /// Pages of the table and of checkpoints, in the order in which the disk produced them. Each has
    /// the index up to which all changes have come before it.
    queue: VecDeque<(Bytes, u64)>,
    /// That of the last page sent.
    oldest: u64,
    resumes: bool,
    sent: u64,
    stored: u64,
    deadline: Time,
}

impl Transfer {
    fn is_closed(&self) -> bool {
        matches!(self.scan, Scan::Closed)
    }

    fn begin(&mut self, kept: &VecDeque<Saved>, applier: &mut Applier, replica: &Replica) {
        let Scan::Answered(copied) = &self.scan else { return };
        let usable = copied.as_ref().and_then(|copied @ Copied { age, .. }| {
            let newest = Position::decode(&age.newest).filter(|it| replica.has_entry(it))?;
            let reaches_back = kept.front()?.indexes.start <= age.oldest;
            (reaches_back && age.lineage == applier.records.lineage())
                .then_some((copied, newest.index))
        });
        if usable.is_some_and(|(_, newest)| applier.state_machine.index() < newest) {
            return;
        }
        let mut from = Vec::new();
        if let Some((Copied { until, age }, _)) = usable {
            tracing::info!("going on with a snapshot that was broken off");
            let missed = kept.iter().filter(|saved| saved.indexes.end > age.oldest);
            self.queue.extend(missed.flat_map(Saved::queued));
            (from, self.resumes, self.needs_saved) = (until.clone(), true, applier.save_soon());
        }
        self.scan = Scan::At(from);
    }

    fn takes_checkpoints(&self) -> bool {
        matches!(self.scan, Scan::At(_) | Scan::Reading | Scan::Finished { .. })
    }

    fn next_message(&mut self, applier: &Applier, replica: &Replica) -> Option<VoterMessage> {
        if matches!(self.scan, Scan::Unasked) {
            self.scan = Scan::Asked;
            return Some(VoterMessage::AskCopied { transfer: self.id });
        }
        if self.sent - self.stored >= MAX_PAGES_IN_FLIGHT {
            return None;
        }
        let rows = match (self.queue.pop_front(), &self.scan) {
            (Some((rows, oldest)), _) => {
                self.oldest = oldest;
                rows
            }
            (None, Scan::Finished { pages }) if self.stored >= *pages => {
                self.scan = Scan::Closed;
                Bytes::new()
            }
            (None, _) => return None,
        };
        let number = self.sent;
        self.sent += 1;
        let (newest, lineage) = (replica.position().encode(), applier.records.lineage());
        let age = Age { oldest: self.oldest, newest, lineage };
        let (transfer, resumes, last) = (self.id, self.resumes, self.is_closed());
        Some(VoterMessage::Page(Page { transfer, number, rows, age, resumes, last }))
    }

    fn has_ended(&self, now: Time) -> bool {
        let delivered = self.is_closed() && self.stored == self.sent;
        delivered || now >= self.deadline || self.queue.len() > MAX_QUEUED_PAGES
    }
}

pub(crate) struct Outbound {
    transfers: BTreeMap<ServerId, Transfer>,
    last_id: u64,
    /// The last checkpoints, with none left out, while they hand back their changes.
    kept: VecDeque<Saved>,
}

impl Outbound {
    /// `seed` keeps the pages of an earlier boot from being taken for this one's.
    pub fn new(seed: u64) -> Outbound {
        Outbound { transfers: BTreeMap::new(), last_id: seed, kept: VecDeque::new() }
    }

    pub fn start(&mut self, now: Time, to: ServerId, applier: &mut Applier) {
        self.last_id = self.last_id.wrapping_add(1);
        let transfer = Transfer {
            id: self.last_id,
            needs_saved: applier.save_soon().max(1),
            scan: Scan::Unasked,
            queue: VecDeque::new(),
            oldest: 0,
            resumes: false,
            sent: 0,
            stored: 0,
            deadline: now + stall_limit(0),
        };
        self.transfers.insert(to, transfer);
    }

    /// Whether a checkpoint that begins now must hand back its pages. One that began while this
    /// was false runs before the first read of any transfer.
    pub fn needs_checkpoints(&mut self, applier: &Applier) -> bool {
        let is_joining = applier.state_machine.map().seats.iter().any(|it| it.joining.is_some());
        let needs_them = is_joining || !self.transfers.is_empty();
        if !needs_them {
            self.kept.clear();
        }
        needs_them
    }

    pub fn abandon_all(&mut self) {
        self.transfers.clear();
    }

    /// A snapshot has taken the table past changes that no checkpoint has handed back.
    pub fn on_new_table(&mut self) {
        self.abandon_all();
        self.kept.clear();
    }

    /// The stream to `to` broke, and took pages with it.
    pub fn on_broken(&mut self, to: ServerId) {
        self.transfers.entry(to).and_modify(|transfer| transfer.deadline = Time::ZERO);
    }

    pub fn on_page(&mut self, page: ReadRows, saved: u64) {
        if let Some(transfer) = self.transfers.values_mut().find(|it| it.id == page.transfer) {
            transfer.queue.extend(in_parts(page.rows).into_iter().map(|part| (part, saved)));
            let pages = transfer.sent + transfer.queue.len() as u64;
            transfer.scan = page.next.map_or(Scan::Finished { pages }, Scan::At);
        }
    }

    /// Returns the receivers whose snapshots will now include this checkpoint.
    pub fn on_checkpoint(&mut self, indexes: Range<u64>, pages: Vec<Bytes>) -> Vec<ServerId> {
        let saved = Saved { indexes, pages };
        for transfer in self.transfers.values_mut().filter(|it| it.takes_checkpoints()) {
            transfer.queue.extend(saved.queued());
        }
        match saved.pages.is_empty() {
            true => self.kept.clear(),
            false => self.kept.push_back(saved),
        }
        while self.kept.iter().map(|saved| saved.pages.len()).sum::<usize>() > MAX_KEPT_PAGES {
            self.kept.pop_front();
        }
        self.transfers.iter().filter(|(_, it)| !it.is_closed()).map(|(&to, _)| to).collect()
    }

    pub fn on_copied(&mut self, now: Time, (from, id): (ServerId, u64), copied: Option<Copied>) {
        if let Some(transfer) = self.transfers.get_mut(&from)
            && transfer.id == id
            && matches!(transfer.scan, Scan::Asked)
        {
            (transfer.scan, transfer.deadline) = (Scan::Answered(copied), now + stall_limit(0));
        }
    }

    pub fn on_stored(&mut self, now: Time, from: ServerId, id: u64, next: u64) {
        if let Some(transfer) = self.transfers.get_mut(&from).filter(|transfer| transfer.id == id) {
            transfer.stored = next.min(transfer.sent);
            transfer.deadline = now + stall_limit(transfer.stored);
        }
    }

    /// The next that a receiver has room for.
    pub fn next_message(
        &mut self,
        applier: &Applier,
        replica: &Replica,
    ) -> Option<(ServerId, VoterMessage)> {
        self.transfers
            .iter_mut()
            .find_map(|(&to, it)| Some((to, it.next_message(applier, replica)?)))
    }

    /// Starts the reads that are due. Returns the receivers whose transfers ended, well or not.
    pub fn poll(
        &mut self,
        now: Time,
        applier: &mut Applier,
        replica: &Replica,
        out: &mut Out,
    ) -> Vec<ServerId> {
        let ended = self.transfers.extract_if(.., |_, transfer| transfer.has_ended(now));
        let ended = ended.map(|(to, _)| to).collect();
        for transfer in self.transfers.values_mut() {
            transfer.begin(&self.kept, applier, replica);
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
