//! How a node plugs into the relays that stand in for a switch fabric.
//!
//! A node sends a [`Notice::Hello`] from its datagram socket to *every* relay: at the start, when
//! its joins change, every [`HELLO_RETRY`] until that relay's [`Notice::Welcome`] names the same
//! revision, and every [`HELLO_REFRESH`] afterwards, so that a restarted relay relearns (both
//! more slowly where there are many relays). Notices
//! stand for cabling and switch configuration: the modelled network never drops or delays them.
//!
//! All that a node sends, datagrams and streams alike, goes to its [`Place::home`] relay. It
//! receives from all of them. A relay takes datagrams and streams on the same port number.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::codec::{self, DecodeError};
use crate::{Addr, ServerId};

pub const HELLO_RETRY: Duration = Duration::from_millis(20);
pub const HELLO_REFRESH: Duration = Duration::from_millis(500);
/// The most multicast addresses that one node may join.
pub const JOINS_MAX: usize = 4096;

/// Starts every notice and preamble, and no forwarded datagram. The last byte is the version.
const MAGIC: [u8; 4] = *b"\xffRL\x01";

/// Where a node is cabled in. Nodes in one place share its link, as a server and its voter do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Place {
    Server {
        server: ServerId,
        rack: u16,
    },
    Writer(u16),
    Reader(u16),
    /// Any other client. No fault can name it, and its link has no limit.
    Anonymous,
}

impl Place {
    /// The index of the relay, of `relays` in all, that carries what this place sends.
    ///
    /// Dividing by sender keeps each sender's packets in order and its link in one model. Anonymous
    /// clients have no number, and their links no limit. So each draws a random `lot` for its
    /// datagrams, and another for each stream, which spreads them over the relays.
    pub fn home(self, relays: usize, lot: u16) -> usize {
        let number = match self {
            Place::Server { server, .. } => server.0,
            Place::Writer(number) | Place::Reader(number) => number,
            Place::Anonymous => lot,
        };
        usize::from(number) % relays.max(1)
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Place::Server { server, .. } => server.fmt(f),
            Place::Writer(number) => write!(f, "writer:{number}"),
            Place::Reader(number) => write!(f, "reader:{number}"),
            Place::Anonymous => f.write_str("anonymous"),
        }
    }
}

/// Parses a client's place. A server's has a rack too, which its name does not tell.
impl FromStr for Place {
    type Err = String;

    fn from_str(name: &str) -> Result<Place, String> {
        match name.split_once(':').map(|(kind, number)| (kind, number.parse())) {
            Some(("writer", Ok(number))) => Ok(Place::Writer(number)),
            Some(("reader", Ok(number))) => Ok(Place::Reader(number)),
            None if name == "anonymous" => Ok(Place::Anonymous),
            _ => Err(format!("{name:?} is no place for a client; write writer:0 or reader:0")),
        }
    }
}

/// A datagram between a node and a relay itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// The node's address is the one that this comes from. `joins` replaces all earlier joins, and
    /// the node changes `revision` whenever they change.
    Hello { place: Place, revision: u64, joins: Vec<Addr> },
    /// That hello is in force.
    Welcome { revision: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RelayError {
    #[error("not this version of the relay protocol; run the same chunkcast on relays and nodes")]
    Magic,
    #[error("{0} joins are more than the {JOINS_MAX} that a relay takes; use fewer groups")]
    Joins(usize),
    #[error("unknown kind of place {0}; run the same chunkcast on relays and nodes")]
    Place(u8),
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

impl Notice {
    /// Whether `datagram` claims to be a notice, as opposed to one that is forwarded.
    pub fn is_notice(datagram: &[u8]) -> bool {
        datagram.starts_with(&MAGIC)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = MAGIC.to_vec();
        codec::encode_into(self, &mut bytes);
        bytes
    }

    pub fn decode(datagram: &[u8]) -> Result<Notice, RelayError> {
        match codec::decode(datagram.strip_prefix(&MAGIC).ok_or(RelayError::Magic)?)? {
            Notice::Hello { joins, .. } if joins.len() > JOINS_MAX => {
                Err(RelayError::Joins(joins.len()))
            }
            notice => Ok(notice),
        }
    }
}

/// The first bytes of a stream to a relay. All that follows is passed to and from `to`.
///
/// There is no answer: the stream's own bytes may follow at once. The relay closes the stream if
/// `to` refuses, or is neither a server that has said hello nor the port after one's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Preamble {
    pub from: Place,
    pub to: Addr,
}

impl Preamble {
    pub const BYTES: usize = 15;

    pub fn encode(&self) -> [u8; Preamble::BYTES] {
        let (kind, number, rack) = match self.from {
            Place::Anonymous => (0, 0, 0),
            Place::Server { server, rack } => (1, server.0, rack),
            Place::Writer(number) => (2, number, 0),
            Place::Reader(number) => (3, number, 0),
        };
        let mut bytes = [0; Preamble::BYTES];
        bytes[..4].copy_from_slice(&MAGIC);
        bytes[4] = kind;
        bytes[5..7].copy_from_slice(&number.to_be_bytes());
        bytes[7..9].copy_from_slice(&rack.to_be_bytes());
        bytes[9..13].copy_from_slice(&self.to.ip().octets());
        bytes[13..].copy_from_slice(&self.to.port().to_be_bytes());
        bytes
    }

    pub fn decode(bytes: &[u8; Preamble::BYTES]) -> Result<Preamble, RelayError> {
        if !bytes.starts_with(&MAGIC) {
            return Err(RelayError::Magic);
        }
        let word = |at: usize| u16::from_be_bytes([bytes[at], bytes[at + 1]]);
        let from = match bytes[4] {
            0 => Place::Anonymous,
            1 => Place::Server { server: ServerId(word(5)), rack: word(7) },
            2 => Place::Writer(word(5)),
            3 => Place::Reader(word(5)),
            kind => return Err(RelayError::Place(kind)),
        };
        let ip = [bytes[9], bytes[10], bytes[11], bytes[12]];
        Ok(Preamble { from, to: Addr::new(ip.into(), word(13)) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_place_survives_both_encodings() {
        let to: Addr = "10.0.0.7:7001".parse().unwrap();
        let server = Place::Server { server: ServerId(300), rack: 4 };
        for place in [server, Place::Writer(1), Place::Reader(2), Place::Anonymous] {
            let preamble = Preamble { from: place, to };
            assert_eq!(Preamble::decode(&preamble.encode()), Ok(preamble));
            let hello = Notice::Hello { place, revision: 9, joins: vec![to] };
            assert_eq!(Notice::decode(&hello.encode()), Ok(hello));
        }
    }

    #[test]
    fn only_clients_are_placed_by_name() {
        assert_eq!("reader:3".parse(), Ok(Place::Reader(3)));
        assert!("server:3".parse::<Place>().is_err());
    }

    #[test]
    fn fuzz_notice_and_preamble() {
        bolero::check!().for_each(|bytes: &[u8]| {
            let bytes = [&MAGIC, bytes].concat();
            let _ = Notice::decode(&bytes);
            let _ = bytes.first_chunk().map(Preamble::decode);
        });
    }
}
