//! What a server has to tell each writer, gathered over one turn of its event loop.
//!
//! A busy server has long turns, so the busier it is, the more each status covers.

use std::collections::BTreeMap;

use chunkcast_wire::{
    MAX_CONTROL_BYTES, Progress, Report, Source, Stamp, Status, TransferId, TransferStatus,
};

use super::inbound::Key;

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
    /// As few packets as will hold it. Only the verdicts on one large batch can exceed
    /// [`MAX_CONTROL_BYTES`], and its writer has allowed for that.
    pub fn into_statuses(self, report: Report) -> Vec<Status> {
        let mut statuses = Vec::new();
        let mut status = Status { report, transfers: Vec::new() };
        let mut bytes = Status::EMPTY_BYTES;
        for transfer in self.transfers.into_values() {
            let more = transfer.max_bytes();
            if bytes + more > MAX_CONTROL_BYTES && !status.transfers.is_empty() {
                // One question gives one sample of the round trip.
                let next =
                    Status { report: Report { echo: None, ..report }, transfers: Vec::new() };
                statuses.push(std::mem::replace(&mut status, next));
                bytes = Status::EMPTY_BYTES;
            }
            bytes += more;
            status.transfers.push(transfer);
        }
        statuses.push(status);
        statuses
    }
}
