//! What voters say to each other, inside [`Message::Voter`].

use bytes::Bytes;
use chunkcast_consensus::{LogId, PeerMessage};
use chunkcast_placement::Summons;
use chunkcast_wire::{
    Addr, ChunkId, ClusterStatus, Founding, LogPosition, Message, Record, Retirement, SeatId,
    ServerId, Session, Space, VoterCertificate, codec,
};
use serde::{Deserialize, Serialize};

use crate::channel::Channel;
use crate::counts::{Boot, Count};
use crate::headroom::RoomFor;
use crate::leader::progress::LagCause;
use crate::snapshot::{Copied, Page};

const VERSION: u8 = 8;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum VoterMessage {
    /// First on each stream: where to answer, for a voter whose map is too old to say.
    Hello(Addr, Channel),
    /// Answered by `Echo` on the same stream, to tell a quiet stream from a stuck one.
    Probe(Count),
    Echo {
        /// The oldest log for which the sender may vote, once it has learnt that. None too if it
        /// does not hear the prober.
        floor: Option<LogId>,
    },
    Raft(PeerMessage),

    /// To the leader: a batch of commands.
    Forward(Bytes),
    /// To the leader: the attached servers that spoke lately.
    Alive(Vec<ServerId>),
    /// To the leader, on each tick for as long as it is true.
    ShortOfSpace(RoomFor),
    /// To the leader, once, when that ends. If it is lost, the last report runs out.
    HasRoom,
    AskStatus(u64),

    /// From the leader, on each tick and when `overloaded` changes.
    Beacon {
        committed: u64,
        overloaded: bool,
        /// The voters' disks have no room for new chunks' records.
        full: bool,
    },
    Status(u64, Box<ClusterStatus>),
    /// From the leader, to be passed on to an attached server.
    Advice(ServerId, Vec<Record>),

    /// From the leader, before the first page of a snapshot.
    AskCopied {
        transfer: u64,
    },
    /// What is left of an earlier transfer, if anything.
    Copied {
        transfer: u64,
        copied: Option<Copied>,
    },
    Page(Page),
    /// Pages below `next` are taken in; after the last, the snapshot is installed.
    PageStored {
        transfer: u64,
        next: u64,
    },

    /// To the leader, which verifies it again.
    Retire(Retirement),

    /// To the leader: what attached servers have said of their room.
    Spaces(Vec<(ServerId, Space)>),
    /// From the leader, to be passed on to writers.
    FullServers(Vec<ServerId>),
    /// To the leader, repeated: rot was found in the table of the sender, which has this seat.
    TableDamaged(SeatId),
    /// Before all else on each stream, if the sender's map has any: for a voter whose map is too old
    /// to say that the sender is one.
    VoterCertificates(Founding, Vec<VoterCertificate>),
    /// After `Hello`, and again before anything else whenever it has changed.
    Belongs(LogIdentity, Count),
    /// On each tick for as long as it is true: the sender cannot recover while these are silent.
    Awaiting(Vec<ServerId>),

    /// `Raft`, from a voter that has these doubts about the log, or whose log is in doubt and has
    /// reached this position. The flag says that it was closed for good by then.
    RaftInDoubt((Vec<u64>, Option<Summons>), Option<(LogPosition, bool)>, PeerMessage),
    /// To the leader, on each tick and when one changes: the sessions of attached servers. `None`
    /// if the process has none, or has just gone.
    Sessions(Vec<(ServerId, Option<Session>)>),
    /// To the leader, on each tick for as long as it is worth telling.
    Hindered(LagCause),
    /// Answers a [`Count`] that is behind, on its stream. Nothing more is heard on that.
    WentBack,
    /// Answered by `LapBack`, on the other voter's own stream. See [`crate::races`].
    Lap {
        sent_ns: u64,
        padding: Bytes,
    },
    LapBack {
        sent_ns: u64,
    },
    /// To all voters, repeated: the sender would commit far sooner than the leader of this term does.
    Blame {
        term: u64,
    },
    /// To be passed on if the server is attached.
    ShowReceipts(ServerId, Vec<ChunkId>),
    /// After `Belongs`, and on each tick: the counts that any voter is known to have heard.
    Gossip(Vec<Boot>),
    /// To the leader, on each tick: the servers that have said [`Message::VoterInShortage`].
    Shortages(Vec<ServerId>),
    /// From version 2 on, on each tick: the voters that have greeted the sender from other addresses than the map's.
    Moved(Vec<(ServerId, Addr)>),
    /// To the leader, from version 2 on, while claims come: see [`chunkcast_wire::LogQueue`].
    LogQueue {
        micros: u32,
    },
}

/// The log that a voter belongs to. Every log that `init` makes has the same seats, so the seats do
/// not tell two of them apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum LogIdentity {
    To(Founding),
    /// It has not applied its log's identity yet.
    Unknown {
        last_index: u64,
    },
}

impl VoterMessage {
    pub fn channel(&self) -> Channel {
        match self {
            VoterMessage::Raft(message) | VoterMessage::RaftInDoubt(.., message)
                if !message.is_append() =>
            {
                Channel::Control
            }
            VoterMessage::Alive { .. }
            | VoterMessage::Sessions(_)
            | VoterMessage::Shortages(_)
            | VoterMessage::LogQueue { .. }
            | VoterMessage::ShortOfSpace(_)
            | VoterMessage::HasRoom
            | VoterMessage::Hindered(_)
            | VoterMessage::Blame { .. }
            | VoterMessage::Awaiting(_)
            | VoterMessage::Gossip(_)
            | VoterMessage::Beacon { .. }
            | VoterMessage::PageStored { .. } => Channel::Control,
            _ => Channel::Bulk,
        }
    }

    pub fn message(&self) -> Message {
        // Growing would copy an append once more, for each follower.
        let mut bytes = Vec::with_capacity(1 + codec::encoded_len(self));
        bytes.push(VERSION);
        codec::encode_into(self, &mut bytes);
        Message::Voter(bytes.into())
    }

    pub fn decode(bytes: &[u8]) -> Option<VoterMessage> {
        codec::decode(bytes.strip_prefix(&[VERSION])?).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_plausible_voter_message() {
        bolero::check!()
            .for_each(|noise| drop(chunkcast_wire::fuzz::make_and_damage::<VoterMessage>(noise)));
    }

    #[test]
    fn fuzz_voter_message() {
        bolero::check!().for_each(|bytes: &[u8]| {
            // Small bytes get past more tags and lengths.
            for mask in [u8::MAX, 31, 3] {
                let shrink =
                    |(at, &byte): (usize, &u8)| byte & if at == 0 { mask.max(31) } else { mask };
                let input = [VERSION].into_iter().chain(bytes.iter().enumerate().map(shrink));
                drop(VoterMessage::decode(&Vec::from_iter(input)));
            }
        });
    }
}
