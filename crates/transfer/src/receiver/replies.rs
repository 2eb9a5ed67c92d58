//! What a server has to tell each writer, gathered over one turn of its event loop.
//!
//! A busy server has long turns, so the busier it is, the more each status covers.

use std::collections::BTreeMap;

use chunkcast_wire::codec::encoded_len;
use chunkcast_wire::{
    Control, MAX_CONTROL_BYTES, Progress, Report, Source, Stamp, Status, TransferId, TransferStatus,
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
    /// As few packets as will hold it.
    pub fn into_statuses(self, report: Report) -> Vec<Status> {
        let mut statuses = Vec::new();
        let mut status = Status { report, transfers: Vec::new() };
        // The count of transfers may take a second byte.
        let (room, mut bytes) =
            (MAX_CONTROL_BYTES - encoded_len(&Control::Status(status.clone())) - 1, 0);
        for (transfer, more) in self.transfers.into_values().flat_map(|it| split(it, room)) {
            if bytes + more > room {
                // One question gives one sample of the round trip.
                let next =
                    Status { report: Report { echo: None, ..report }, transfers: Vec::new() };
                statuses.push(std::mem::replace(&mut status, next));
                bytes = 0;
            }
            bytes += more;
            status.transfers.push(transfer);
        }
        statuses.push(status);
        statuses
    }
}

/// Parts that fit into `room`, each with its encoded size. A transfer with many verdicts takes several.
fn split(status: TransferStatus, room: usize) -> impl Iterator<Item = (TransferStatus, usize)> {
    let mut rest = Some(status);
    std::iter::from_fn(move || {
        let mut part = rest.take()?;
        let (mut bytes, mut kept) = (encoded_len(&part), part.verdicts.len());
        while bytes > room && kept > 1 {
            kept -= 1;
            bytes -= encoded_len(&part.verdicts[kept]);
        }
        if kept < part.verdicts.len() {
            rest = Some(TransferStatus { verdicts: part.verdicts.split_off(kept), ..part });
        }
        Some((part, bytes))
    })
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{ChunkSet, Holder, MAX_BATCH_CHUNKS, Placement, ServerId, Verdict};

    use super::*;

    #[test]
    fn any_reply_is_told_in_full_by_statuses_that_fit_a_packet() {
        let report = Report {
            server: ServerId(u16::MAX),
            echo: Some(Stamp(u32::MAX)),
            arrived: Some(Stamp(u32::MAX)),
            refusal: None,
            share_kb_s: u32::MAX,
            capacity_kb_s: u32::MAX,
            carried_kb_s: u32::MAX,
            load_percent: 100,
            transfers: u16::MAX,
            disk_us: u32::MAX,
            disk_class: Default::default(),
        };
        let holders = [1, 2, 3].map(|it| Holder { server: ServerId(it), incarnation: 1000 });
        for (transfers, chunks) in [(1000, 0), (50, 7), (3, MAX_BATCH_CHUNKS)] {
            let verdict = |chunk| {
                let placement = Placement { generation: chunk as u32, holders };
                let mut set = ChunkSet::default();
                set.insert(chunk);
                (Verdict::Found(placement), set)
            };
            let status = |transfer| {
                let verdicts = (0..chunks).map(verdict).collect();
                (
                    transfer,
                    TransferStatus { transfer, serial: 1, progress: Progress::Decided, verdicts },
                )
            };
            let all = (0..transfers as u64).map(TransferId).map(status).collect();
            let statuses = Reply { echo: None, transfers: all }.into_statuses(report);
            let told =
                statuses.iter().flat_map(|it| &it.transfers).map(|it| it.verdicts.len().max(1));
            assert_eq!(told.sum::<usize>(), transfers * chunks.max(1));
            let sizes = statuses.into_iter().map(|it| encoded_len(&Control::Status(it)));
            assert!(sizes.max().unwrap() <= MAX_CONTROL_BYTES);
        }
    }
}
