//! What a server has to tell each writer, gathered over one turn of its event loop.
//!
//! A busy server has long turns, so the busier it is, the more each status covers.

use std::collections::BTreeMap;

use chunkcast_wire::{
    MAX_CONTROL_BYTES, Progress, Report, Source, Stamp, Status, TransferId, TransferStatus,
};

use super::inbound::Key;

/// Upper bounds on the encoded sizes of the parts of a status.
const REPORT_BYTES: usize = 96;
const TRANSFER_BYTES: usize = 38;
/// Its set of chunks takes a byte for each seven, and is counted as five at least.
const VERDICT_BYTES: usize = 31;
/// A transfer with more verdicts than this takes several statuses.
const MAX_VERDICTS: usize = 24;

/// It is emptied in every turn, so the packets that one turn takes in bound it.
#[derive(Default)]
pub struct Replies(BTreeMap<Source, Reply>);

#[derive(Default)]
pub struct Reply {
    /// The stamp of the writer's newest question.
    pub echo: Option<Stamp>,
    transfers: BTreeMap<TransferId, TransferStatus>,
}

impl Replies {
    pub fn echo(&mut self, writer: Source, stamp: Stamp) {
        self.0.entry(writer).or_default().echo = Some(stamp);
    }

    /// Replaces anything older about the same transfer.
    pub fn status(&mut self, writer: Source, status: TransferStatus) {
        self.0.entry(writer).or_default().transfers.insert(status.transfer, status);
    }

    /// For a transfer that is not open here.
    pub fn progress(&mut self, (writer, transfer): Key, progress: Progress) {
        self.status(writer, TransferStatus { transfer, serial: 0, progress, verdicts: Vec::new() });
    }

    pub fn take(&mut self) -> BTreeMap<Source, Reply> {
        std::mem::take(&mut self.0)
    }
}

impl Reply {
    /// As few packets as will hold it.
    pub fn into_statuses(self, report: Report) -> Vec<Status> {
        let mut statuses = Vec::new();
        let mut status = Status { report, transfers: Vec::new() };
        let mut bytes = REPORT_BYTES;
        for transfer in self.transfers.into_values().flat_map(split) {
            let verdicts = transfer.verdicts.iter().map(|(_, chunks)| verdict_bytes(chunks.span()));
            let more = TRANSFER_BYTES + verdicts.sum::<usize>();
            if bytes + more > MAX_CONTROL_BYTES {
                // One question gives one sample of the round trip.
                let next =
                    Status { report: Report { echo: None, ..report }, transfers: Vec::new() };
                statuses.push(std::mem::replace(&mut status, next));
                bytes = REPORT_BYTES;
            }
            bytes += more;
            status.transfers.push(transfer);
        }
        statuses.push(status);
        statuses
    }
}

const fn verdict_bytes(chunks: usize) -> usize {
    VERDICT_BYTES + 5 + chunks.div_ceil(7).saturating_sub(5)
}

fn split(status: TransferStatus) -> impl Iterator<Item = TransferStatus> {
    let mut rest = Some(status);
    std::iter::from_fn(move || {
        let mut part = rest.take()?;
        if part.verdicts.len() > MAX_VERDICTS {
            rest = Some(TransferStatus { verdicts: part.verdicts.split_off(MAX_VERDICTS), ..part });
        }
        Some(part)
    })
}

const _: () = assert!(
    REPORT_BYTES + TRANSFER_BYTES + MAX_VERDICTS * verdict_bytes(chunkcast_wire::MAX_BATCH_CHUNKS)
        <= MAX_CONTROL_BYTES,
    "each part of a transfer's status fits one packet"
);
