//! Turns the changes that share one sync of the journal into entries, each seeing those before it.

use ahash::{HashMap, HashMapExt};
use bytes::Bytes;
use chunkcast_wire::{
    Chunk, LogPosition, MAX_PROOF_BYTES, MAX_VOUCHER_BYTES, Placement, Receipt, Record, SharedProof,
};

use super::{Change, Store};
use crate::Failure;
use crate::index::{Slot, Update, VoucherName};
use crate::journal::{Entry, KeptReceipt, Page, SharedReceipt};
use crate::record::directory_of;

/// About so many notes fit a page. A lookup hashes once for each.
const MAX_SHARING_NOTES: usize = 32;
/// Shared receipts are numbered from this many times their batch's first page. A page holds fewer,
/// so no number that the journal has is given again.
const RECEIPT_NUMBERS_PER_PAGE: u64 = 64;

pub(super) struct Batch<'a> {
    store: &'a Store,
    updates: Vec<Update>,
    /// It is never iterated, so its order cannot change a run.
    slots: HashMap<&'a Chunk, Option<Slot>>,
    position: Option<LogPosition>,
    vouchers: Vec<(&'a Bytes, VoucherName)>,
    /// These are in `slots`, and have no entries yet.
    signed_notes: Vec<SignedNote<'a>>,
    next_shared_receipt: u64,
}

struct SignedNote<'a> {
    chunk: &'a Chunk,
    receipt: &'a Receipt,
    /// What it has in common with the notes that may share its receipt.
    voucher: VoucherName,
    directory: &'a str,
    signature: Option<&'a [u8]>,
    old: Slot,
    new: Slot,
}

impl SignedNote<'_> {
    fn update(&self, shared_receipt: Option<u64>) -> Update {
        let slot = Slot { shared_receipt, ..self.new };
        Update { entry: Entry::Copy(self.chunk.clone(), Some(slot)), old: Some(self.old) }
    }
}

impl<'a> Batch<'a> {
    pub fn new(store: &'a Store, first_page: u64, changes: usize) -> Batch<'a> {
        Batch {
            store,
            updates: Vec::with_capacity(changes + changes.div_ceil(8)),
            slots: HashMap::with_capacity(changes),
            position: store.index.position(),
            vouchers: Vec::new(),
            signed_notes: Vec::new(),
            next_shared_receipt: first_page * RECEIPT_NUMBERS_PER_PAGE,
        }
    }

    pub fn add(&mut self, change: &'a Change) -> Result<(), Failure> {
        match change {
            &Change::Stored { ref chunk, extent, .. } => {
                let unnoted = Slot { extent, noted: None, shared_receipt: None };
                self.replace(chunk, |old| Some(Slot { extent, ..old.unwrap_or(unnoted) }))?;
            }
            Change::Position(position) => self.move_to(*position),
            Change::Note(record, position) => {
                position.inspect(|&position| self.move_to(position));
                self.note(record)?;
            }
            Change::Free(chunk) => self.replace(chunk, |_| None)?,
            Change::Moved { chunk, from, to, .. } => self.replace(chunk, |old| {
                old.map(|old| if old.extent == *from { Slot { extent: *to, ..old } } else { old })
            })?,
            Change::Identity(identity) => self.push(Entry::Identity(*identity)),
            Change::Retire(run) => {
                if self.store.index.may_have_copy_of(run).map_err(|it| self.store.fail(it))? {
                    self.push(Entry::Retire(run.clone()));
                }
            }
            Change::Recycle(next) => self.push(Entry::Recycle(*next)),
        }
        Ok(())
    }

    pub fn finish(mut self) -> Vec<Update> {
        self.push_signed_notes();
        self.updates
    }

    fn move_to(&mut self, position: LogPosition) {
        if self.position.replace(position) != Some(position) {
            self.push(Entry::Position(position));
        }
    }

    fn push(&mut self, entry: Entry) {
        self.updates.push(Update { entry, old: None });
    }

    /// The slot that a change to this copy replaces. All earlier changes to it have their entries then.
    fn slot(&mut self, chunk: &Chunk) -> Result<Option<Slot>, Failure> {
        let Some(&slot) = self.slots.get(chunk) else { return self.store.slot(chunk) };
        self.push_signed_notes();
        Ok(slot)
    }

    fn replace(
        &mut self,
        chunk: &'a Chunk,
        change: impl FnOnce(Option<Slot>) -> Option<Slot>,
    ) -> Result<(), Failure> {
        self.slot(chunk).map(|old| self.set(chunk, old, change(old)))
    }

    fn set(&mut self, chunk: &'a Chunk, old: Option<Slot>, new: Option<Slot>) {
        if new != old {
            self.slots.insert(chunk, new);
            self.updates.push(Update { entry: Entry::Copy(chunk.clone(), new), old });
        }
    }

    fn note(&mut self, record: &'a Record) -> Result<(), Failure> {
        let Record { chunk, placement, receipt, .. } = record;
        let old = self.slot(chunk)?.ok_or(Failure::Missing)?;
        let newer = old
            .noted
            .filter(|it| it.generation > placement.generation || placement.is_provisional());
        let newer = newer.filter(|_| *placement != Placement::SUPERSEDED);
        let new = Slot { noted: newer.or(Some(*placement)), ..old };
        let is_possible = |it: &&Receipt| {
            it.proof.len() <= MAX_PROOF_BYTES && it.voucher.len() <= MAX_VOUCHER_BYTES
        };
        if let Some(receipt) = receipt.as_deref().filter(is_possible) {
            let voucher = self.name_of(&receipt.voucher);
            let (directory, signature) = (directory_of(chunk), receipt.signature());
            self.slots.insert(chunk, Some(new));
            let note = SignedNote { chunk, receipt, voucher, directory, signature, old, new };
            self.signed_notes.push(note);
        } else {
            self.set(chunk, Some(old), Some(new));
        }
        Ok(())
    }

    /// Sees to it that the voucher is kept.
    fn name_of(&mut self, voucher: &'a Bytes) -> VoucherName {
        let is_same = |known: &Bytes| std::ptr::eq(&known[..], &voucher[..]) || known == voucher;
        if let Some(&(_, name)) = self.vouchers.iter().find(|it| is_same(it.0)) {
            return name;
        }
        let (name, entries) = self.store.index.name_voucher(voucher);
        entries.into_iter().for_each(|entry| self.push(entry));
        self.vouchers.push((voucher, name));
        name
    }

    fn push_signed_notes(&mut self) {
        let mut notes = std::mem::take(&mut self.signed_notes);
        let common = |note: &SignedNote<'a>| (note.voucher, note.directory, note.signature);
        notes.sort_by_key(common);
        for alike in notes.chunk_by(|a, b| common(a) == common(b)) {
            let each = alike.len().div_ceil(alike.len().div_ceil(MAX_SHARING_NOTES));
            alike.chunks(each).for_each(|notes| self.push_with_receipts(notes));
        }
    }

    /// Notes that are too long for one page, or whose proofs disagree, are halved until they are not.
    fn push_with_receipts(&mut self, notes: &[SignedNote<'a>]) {
        let SignedNote { chunk, receipt, voucher, directory, .. } = notes[0];
        if let [alone] = notes {
            let receipt = KeptReceipt { voucher, proof: receipt.proof.clone() };
            self.push(Entry::Receipt(chunk.clone(), receipt));
            return self.updates.push(alone.update(None));
        }
        if let Some(proof) = SharedProof::of(notes.iter().map(|it| (it.chunk, it.receipt))) {
            let (first, number) = (self.updates.len(), self.next_shared_receipt);
            let shared = Box::new(SharedReceipt { voucher, proof });
            self.push(Entry::SharedReceipt(directory.into(), number, shared));
            self.updates.extend(notes.iter().map(|note| note.update(Some(number))));
            if Page::holds(self.updates[first..].iter().map(|update| &update.entry)) {
                return self.next_shared_receipt += 1;
            }
            self.updates.truncate(first);
        }
        notes.chunks(notes.len().div_ceil(2)).for_each(|half| self.push_with_receipts(half));
    }
}
