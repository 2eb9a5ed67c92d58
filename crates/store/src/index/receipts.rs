//! The receipts of noted copies. Only a lookup reads them, so they have rows of their own.
//!
//! A voucher is shared by all of one voter's receipts. It is kept once and for ever, in parts that
//! fit in a page of the journal.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use chunkcast_wire::{Chunk, Digest, MAX_PROOF_BYTES, MAX_VOUCHER_BYTES, Receipt, codec};

use super::Index;
use super::rows::{self, RECEIPT};
use crate::journal::{Entry, KeptReceipt, PartName, VoucherName};
use crate::lock;

const PART_BYTES: usize = 2048;

pub(super) type Vouchers = BTreeMap<PartName, Bytes>;

impl Index {
    /// The entries that keep this receipt. `named` has the vouchers that were seen to already.
    pub fn entries_for<'a>(
        &self,
        chunk: &Chunk,
        Receipt { voucher, proof }: &'a Receipt,
        named: &mut Vec<(&'a Bytes, VoucherName)>,
    ) -> Vec<Entry> {
        let mut entries = Vec::new();
        if proof.len() > MAX_PROOF_BYTES || voucher.len() > MAX_VOUCHER_BYTES {
            return entries;
        }
        let name = named.iter().find(|it| it.0 == voucher).map(|it| it.1).unwrap_or_else(|| {
            let name = *Digest::of(voucher).0.first_chunk().expect("it has 32 bytes");
            let kept = &lock(&self.state).vouchers;
            let parts = (0..).zip(voucher.chunks(PART_BYTES));
            let missing = parts.filter(|(number, _)| !kept.contains_key(&(name, *number)));
            let entry =
                |(number, part)| Entry::Voucher((name, number), Bytes::copy_from_slice(part));
            entries.extend(missing.map(entry));
            named.push((voucher, name));
            name
        });
        let receipt = KeptReceipt { voucher: name, proof: proof.clone() };
        entries.push(Entry::Receipt(chunk.clone(), receipt));
        entries
    }

    pub fn receipt(&self, chunk: &Chunk) -> io::Result<Option<Receipt>> {
        let (key, state) = (rows::key(RECEIPT, chunk), lock(&self.state));
        let frozen = state.frozen.as_ref().map(|it| &it.receipts);
        let recent = [&state.receipts].into_iter().chain(frozen).find_map(|it| it.get(&key));
        let recent = recent.cloned();
        drop(state);
        let row = recent.map_or_else(|| self.table.get(&key), Ok)?;
        let Some(KeptReceipt { voucher, proof }) = row.and_then(|it| codec::decode(&it).ok())
        else {
            return Ok(None);
        };
        let vouchers = &lock(&self.state).vouchers;
        let parts = vouchers.range((voucher, 0)..=(voucher, u8::MAX));
        Ok(Some(Receipt { voucher: parts.flat_map(|(_, part)| part).copied().collect(), proof }))
    }
}
