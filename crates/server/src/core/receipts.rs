//! Putting together the receipts that come before a voter's outcomes.

use std::collections::VecDeque;

use ahash::HashMap;
use bytes::Bytes;
use chunkcast_wire::{Branch, Receipt, StreamId};

/// More than the streams that a server has to voters.
const MAX_STREAMS: usize = 16;

/// The stream that was heard last comes first.
#[derive(Default)]
pub struct Receipts(VecDeque<FromVoter>);

struct FromVoter {
    stream: StreamId,
    voucher: Bytes,
    branches: Vec<Branch>,
}

impl Receipts {
    pub fn on_message(&mut self, stream: StreamId, voucher: Option<Bytes>, branches: Vec<Branch>) {
        let place = self.0.iter().position(|it| it.stream == stream);
        let earlier = place.and_then(|place| self.0.remove(place));
        let Some(voucher) = voucher.or(earlier.map(|it| it.voucher)) else { return };
        self.0.push_front(FromVoter { stream, voucher, branches });
        self.0.truncate(MAX_STREAMS);
    }

    /// Those for the next outcomes on this stream, by the number of the claim.
    pub fn take(&mut self, stream: StreamId) -> HashMap<u64, Receipt> {
        let from = self.0.iter_mut().find(|it| it.stream == stream);
        let Some(FromVoter { voucher, branches, .. }) = from else { return HashMap::default() };
        std::mem::take(branches).iter().flat_map(|it| it.receipts(voucher)).collect()
    }
}
