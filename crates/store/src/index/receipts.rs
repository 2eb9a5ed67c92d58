//! The receipts of noted copies. Only a lookup reads them, so they have rows of their own.
//!
//! Copies of one directory that were signed and noted together have one row for all, which their
//! slots name. A retirement clears it with the run's other rows. Otherwise the checkpoint after the
//! last of those copies is freed removes it.
//!
//! A voucher is shared by all of one voter's receipts. It is kept once and for ever, in parts that
//! fit in a page of the journal.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use chunkcast_disk::{Changes, Table};
use chunkcast_wire::{Chunk, Digest, Receipt, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::rows::{self, RECEIPT};
use super::{Index, is_undecided};
use crate::journal::{Entry, KeptReceipt, PartName, SharedReceipt, Slot, VoucherName};
use crate::lock;
use crate::record::directory_of;

const PART_BYTES: usize = 2048;

pub(super) type Vouchers = BTreeMap<PartName, Bytes>;

/// What has happened to receipts since a checkpoint.
#[derive(Default)]
pub(super) struct ReceiptLayer {
    rows: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    /// The copies that need a shared receipt no more, by its key.
    released: BTreeMap<Vec<u8>, Vec<Chunk>>,
}

impl ReceiptLayer {
    pub fn add(&mut self, key: Vec<u8>, receipt: &impl Serialize) {
        self.rows.insert(key, Some(codec::encode(receipt)));
    }

    pub fn on_copy_changed(&mut self, chunk: &Chunk, old: Option<Slot>, new: Option<Slot>) {
        match [old, new].map(|slot| slot?.shared_receipt) {
            [Some(number), now] if now != Some(number) => {
                let key = rows::shared_receipt_key(directory_of(chunk), number);
                self.released.entry(key).or_default().push(chunk.clone());
            }
            [None, now] if (new.is_none() || now.is_some()) && !is_undecided(old) => {
                self.rows.insert(rows::key(RECEIPT, chunk), None);
            }
            _ => {}
        }
    }

    /// Of two changes to one row, the later counts.
    pub fn changes(&self, table: &dyn Table, stays: impl Fn(&[u8]) -> bool) -> io::Result<Changes> {
        let rows = self.rows.iter().filter(|(key, _)| stays(key));
        let mut changes = Vec::from_iter(rows.map(|(key, row)| (key.clone(), row.clone())));
        for (key, chunks) in self.released.iter().filter(|(key, _)| stays(key)) {
            let row = self.rows.get(key).cloned().map_or_else(|| table.get(key), Ok)?;
            if let Some(mut shared) = row.and_then(|it| codec::decode::<SharedReceipt>(&it).ok()) {
                chunks.iter().for_each(|chunk| shared.proof.release(chunk));
                let row = (shared.proof.users() > 0).then(|| codec::encode(&shared));
                changes.push((key.clone(), row));
            }
        }
        Ok(changes)
    }
}

impl Index {
    /// With the entries for the parts of it that are not kept yet.
    pub fn name_voucher(&self, voucher: &Bytes) -> (VoucherName, Vec<Entry>) {
        let name = *Digest::of(voucher).0.first_chunk().expect("it has 32 bytes");
        let kept = &lock(&self.state).vouchers;
        let parts = (0..).zip(voucher.chunks(PART_BYTES));
        let missing = parts.filter(|(number, _)| !kept.contains_key(&(name, *number)));
        let entry = |(number, part)| Entry::Voucher((name, number), Bytes::copy_from_slice(part));
        (name, missing.map(entry).collect())
    }

    /// The receipt of a copy that was found in `slot`.
    pub fn receipt(&self, chunk: &Chunk, mut slot: Slot) -> io::Result<Option<Receipt>> {
        loop {
            if let Some(KeptReceipt { voucher, proof }) = self.kept_receipt(chunk, slot)? {
                let vouchers = &lock(&self.state).vouchers;
                let parts = vouchers.range((voucher, 0)..=(voucher, u8::MAX));
                let voucher = parts.flat_map(|(_, part)| part).copied().collect();
                return Ok(Some(Receipt { voucher, proof }));
            }
            // A newer receipt may have replaced it since the slot was read.
            match self.get(chunk)? {
                Some(now) if now.shared_receipt != slot.shared_receipt => slot = now,
                _ => return Ok(None),
            }
        }
    }

    fn kept_receipt(&self, chunk: &Chunk, slot: Slot) -> io::Result<Option<KeptReceipt>> {
        let Some(number) = slot.shared_receipt else {
            return self.receipt_row(&rows::key(RECEIPT, chunk));
        };
        let shared = self.receipt_row(&rows::shared_receipt_key(directory_of(chunk), number))?;
        Ok(shared.and_then(|SharedReceipt { voucher, proof }| {
            Some(KeptReceipt { voucher, proof: proof.proof_of(chunk)? })
        }))
    }

    fn receipt_row<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
        let state = lock(&self.state);
        let frozen = state.frozen.as_ref().map(|it| &it.receipts);
        let recent = [&state.receipts].into_iter().chain(frozen).find_map(|it| it.rows.get(key));
        let recent = recent.cloned();
        drop(state);
        let row = recent.map_or_else(|| self.table.get(key), Ok)?;
        Ok(row.and_then(|it| codec::decode(&it).ok()))
    }
}
