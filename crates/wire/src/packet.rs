//! What travels in datagrams.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::frame::Kind;
use crate::{
    Addr, Chunk, ChunkId, DestinationId, Digest, GroupId, Hops, Nack, Offer, PieceSet, Poll,
    Record, Rope, ServerId, Stamp, Status, TransferId, Vitals,
};

/// One piece of a chunk, as it arrives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Data<'a> {
    pub transfer: TransferId,
    pub index: u32,
    /// Sent before, and asked for again.
    pub repair: bool,
    /// When it left the writer, from which a receiver tells how long it has queued.
    pub stamp: Stamp,
    pub held: Held,
    pub payload: &'a [u8],
}

/// A run: one or more consecutive pieces that arrived together. The fields that [`Data`] has too hold
/// for each of them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pieces<'a> {
    pub transfer: TransferId,
    pub indexes: Range<u32>,
    /// The size of every piece but the last, which may be shorter.
    pub piece_bytes: usize,
    pub repair: bool,
    pub stamp: Stamp,
    pub held: Held,
    pub content: Content<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content<'a> {
    /// The pieces, end to end.
    Carried(&'a [u8]),
    /// The driver has put them in this [`Destination`](crate::Destination).
    Placed { destination: DestinationId, bytes: usize },
}

impl<'a> Pieces<'a> {
    pub fn bytes(&self) -> usize {
        match self.content {
            Content::Carried(bytes) => bytes.len(),
            Content::Placed { bytes, .. } => bytes,
        }
    }

    /// The pieces one by one. There are none if they have been placed.
    pub fn carried(&self) -> impl Iterator<Item = Data<'a>> + use<'a> {
        let Pieces { transfer, piece_bytes, repair, stamp, held, content, .. } = *self;
        let bytes = if let Content::Carried(bytes) = content { bytes } else { &[] };
        let pieces = self.indexes.clone().zip(bytes.chunks(piece_bytes.max(1)));
        pieces.map(move |(index, payload)| Data { transfer, index, repair, stamp, held, payload })
    }
}

impl<'a> From<Data<'a>> for Pieces<'a> {
    fn from(Data { transfer, index, repair, stamp, held, payload }: Data<'a>) -> Pieces<'a> {
        let (indexes, content) = (index..index.saturating_add(1), Content::Carried(payload));
        Pieces { transfer, indexes, piece_bytes: payload.len(), repair, stamp, held, content }
    }
}

/// How much of its time since the stamp a packet spent waiting for the processes at either end to
/// run. That says nothing of the network.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Held {
    /// With the time that it spent in the servers that passed it on.
    pub by_writer_us: u32,
    pub in_socket_us: u32,
    /// The part of that in which a lane had taken the packet out already, so that it filled no socket.
    pub after_read_us: u32,
    /// How many servers passed it on. Each adds a link to its way.
    pub forwarders: u8,
    /// See [`Hops::follows_gap`].
    pub follows_gap: bool,
}

/// Consecutive pieces of a chunk, as they leave. Each becomes one [`Data`] packet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Burst {
    pub transfer: TransferId,
    pub first_index: u32,
    pub repair: bool,
    pub stamp: Stamp,
    /// The size of every piece but the chunk's last.
    pub piece_bytes: u16,
    pub payload: Rope,
    pub hops: Hops,
}

impl Burst {
    /// Those of its `packets` that arrive together, counted from its first.
    pub fn part(&self, packets: Range<u32>, held: Held) -> Pieces<'_> {
        let Burst { transfer, first_index, repair, stamp, .. } = *self;
        let piece_bytes = usize::from(self.piece_bytes);
        let offset_of = |packet: u32| self.payload.len().min(packet as usize * piece_bytes);
        let bytes = &self.payload.joined()[offset_of(packets.start)..offset_of(packets.end)];
        let indexes = first_index + packets.start..first_index + packets.end;
        let content = Content::Carried(bytes);
        Pieces { transfer, indexes, piece_bytes, repair, stamp, held, content }
    }

    /// The most pieces of this size that every kernel takes in one segmented send.
    pub fn pieces_of_a_run(piece_bytes: u16) -> u32 {
        let fitting =
            usize::from(u16::MAX) / (usize::from(piece_bytes) + crate::DATA_OVERHEAD_BYTES);
        fitting.clamp(1, 64) as u32
    }

    fn run_bytes(&self) -> usize {
        Burst::pieces_of_a_run(self.piece_bytes) as usize * usize::from(self.piece_bytes)
    }

    pub fn is_long(&self) -> bool {
        self.payload.len() > self.run_bytes()
    }

    /// The bursts as which it passes through the kernels and the network.
    pub fn runs(&self) -> impl Iterator<Item = Burst> {
        let (all, each) = (self.payload.len(), self.run_bytes());
        (0..all).step_by(each).map(move |start| Burst {
            first_index: self.first_index + (start / usize::from(self.piece_bytes)) as u32,
            payload: self.payload.slice(start..all.min(start + each)),
            ..*self
        })
    }

    pub fn wire_bytes(&self) -> usize {
        let pieces = self.payload.len().div_ceil(self.piece_bytes.into());
        self.payload.len() + pieces * crate::DATA_OVERHEAD_BYTES
    }

    pub fn pieces(&self) -> impl Iterator<Item = Data<'_>> {
        let (transfer, repair, stamp) = (self.transfer, self.repair, self.stamp);
        (self.first_index..).zip(self.payload.joined().chunks(self.piece_bytes.into())).map(
            move |(index, payload)| Data {
                transfer,
                index,
                repair,
                stamp,
                held: Held::default(),
                payload,
            },
        )
    }
}

/// Every datagram but data. Switches give these priority.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Control {
    /// To a server: do you know that you hold this ID?
    Ask(ChunkId),
    Answer {
        id: ChunkId,
        server: ServerId,
        holding: Holding,
    },
    Offer(Offer),
    Status(Status),
    Nack(Nack),
    /// To the group: these pieces have been asked for, so nobody else need ask.
    Repairing {
        transfer: TransferId,
        pieces: PieceSet,
    },
    /// To the members: the writer is done with this transfer.
    Release(TransferId),
    Poll(Poll),
    /// From an operator's tool, to a server or a group. Padding makes it a test of the path's MTU.
    Examine {
        token: u64,
        padding: Bytes,
    },
    Examined {
        token: u64,
        vitals: Box<Vitals>,
    },
    /// From a writer to a holder: read your copy of this chunk and check it. The reply is an
    /// `Answer` of `Verified`, `Undecided`, `Nothing`, or `Expecting` if the result is not known yet.
    Verify(Chunk),
    /// From an operator's tool to a server, to test the paths that begin there: send `Bounced` on
    /// to others, or else back.
    Bounce {
        token: u64,
        to: Option<BounceTo>,
        padding: Bytes,
    },
    /// A server that hears this sends `Examined` to the asker.
    Bounced {
        token: u64,
        by: ServerId,
        asker: Addr,
        padding: Bytes,
    },
    /// To a client whose limited key the server does not know yet.
    ShowCertificate,
    /// Answers that. It states the key's [`Grant`](crate::Grant).
    Certificate(Bytes),
    /// From a client that has denied a write by itself, so that the server's metrics show it.
    WriteDenied,
    /// From a server, to an address that it has yet to answer. The client's driver echoes it.
    Cookie(u64),
    CookieEcho(u64),
    /// Between drivers: from a server, to where a client's datagrams have come from through NAT.
    Translated(u64),
    TranslatedEcho(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BounceTo {
    Group(GroupId),
    Server(ServerId),
}

impl Control {
    pub fn kind(&self) -> Kind {
        if matches!(self, Control::Nack(_)) { Kind::Nack } else { Kind::Control }
    }
}

/// What a server knows of an ID without asking anybody.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holding {
    /// It has a copy, and has durably noted that the chunk is committed.
    Noted(Record),
    /// It is waiting for its disk or for the log's verdict, and expects to know more soon.
    Expecting,
    /// It has a copy, but cannot learn or note the verdict now.
    Undecided,
    /// It has no copy. This says nothing about other servers.
    Nothing,
    /// It has just read a copy with this digest from its disk, the copy is good, and it has
    /// durably noted that the chunk is committed.
    Verified(Digest),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_runs_of_a_long_burst_have_all_its_pieces_and_each_fits_a_segmented_send() {
        for (piece_bytes, runs) in [(100, 79), (1396, 9), (8896, 9)] {
            let payload = Vec::from_iter((0..500_001_u32).map(|at| (at % 251) as u8)).into();
            let (transfer, stamp, hops) = (TransferId(1), Stamp(2), Hops::NONE);
            let long = Burst {
                transfer,
                first_index: 3,
                repair: false,
                stamp,
                piece_bytes,
                payload,
                hops,
            };
            let all = Vec::from_iter(long.runs());
            assert!(long.is_long() && all.iter().flat_map(Burst::pieces).eq(long.pieces()));
            assert!(all.iter().all(|run| !run.is_long() && run.wire_bytes() <= 65_535));
            assert_eq!(all.len(), runs);
        }
    }
}
