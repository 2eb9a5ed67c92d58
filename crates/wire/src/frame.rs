//! The bytes of a datagram: a fixed header, a payload, and a seal over both.
//!
//! The header is in the clear and in network byte order, so a switch reads it without keys.
//!
//! ```text
//!  0 version   1 kind    2 to (6)     8 from (6)       14 key (8)     22 sealer (8)
//! 30 count (6)          36 stamp (7) 43 transfer (8)   51 index (3)   54 sent (4)
//! 58 late (2)           60 payload ...       seal (16)
//! ```
//!
//! The kind's byte also holds a data packet's [`Hops`]: whether it follows a gap in bit 3, those passed in bits 4
//! and 5, and those left in 6 and 7.

use std::net::Ipv4Addr;

use crate::forwarding::MAX_HOPS;
use crate::{Addr, Build, Hops, KeyId, Stamp, TransferId, Version};

/// The first byte is this plus the [`Version`]. Releases before 0.3.0 have the bytes up to it.
const VERSION_BASE: u8 = 8;
pub const HEADER_BYTES: usize = 60;
pub const SEAL_BYTES: usize = 16;
/// What IPv4 and UDP put in front of a datagram.
pub const IP_UDP_BYTES: usize = 28;
/// What a packet that servers pass on is counted and sealed for, in place of any one of them.
const CHAIN: Addr = Addr::new(Ipv4Addr::UNSPECIFIED, 0);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    /// A piece of a chunk, sent for the first time.
    Data = 0,
    /// A piece of a chunk, sent again.
    Repair = 1,
    /// A [`Control`](crate::Control) that asks for repairs.
    Nack = 2,
    /// Any other [`Control`](crate::Control).
    Control = 3,
    /// Between drivers: asks a sender for its clock, to tell its replays from its new datagrams.
    ClockQuery = 4,
    ClockAnswer = 5,
    /// [`Kind::Data`] that may overtake earlier pieces, which other threads were still sending.
    EarlyData = 6,
}

impl Kind {
    const ALL: [Kind; 7] = [
        Kind::Data,
        Kind::Repair,
        Kind::Nack,
        Kind::Control,
        Kind::ClockQuery,
        Kind::ClockAnswer,
        Kind::EarlyData,
    ];

    pub fn of_data(repair: bool) -> Kind {
        if repair { Kind::Repair } else { Kind::Data }
    }

    /// Whether it carries chunk bytes. Switches give every other kind priority.
    pub fn is_bulk(self) -> bool {
        matches!(self, Kind::Data | Kind::EarlyData | Kind::Repair)
    }
}

/// Names one run of one sending process. Drawn at random, and never used twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct SealerId(pub [u8; 8]);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// Covers the header, the seal and the encoding of [`Control`](crate::Control).
    pub version: Version,
    pub kind: Kind,
    /// A node's socket address, or a multicast group.
    pub to: Addr,
    /// The sender's socket address, where answers go.
    pub from: Addr,
    pub key: KeyId,
    pub sealer: SealerId,
    /// Counts what the sealer has sent to `to` under `key`, bulk and control apart. 48 bits.
    pub count: u64,
    /// The sealer's clock, in microseconds, by which replays are told from new datagrams. 56 bits.
    pub stamp: u64,
    /// Zero unless the kind is bulk.
    pub transfer: TransferId,
    /// The piece's place in its chunk, in 24 bits. Zero unless the kind is bulk.
    pub index: u32,
    /// The piece's own stamp, as its writer's core gave it. Zero unless the kind is bulk.
    pub sent: Stamp,
    /// How many microseconds after `sent` the writer's host let it go. Zero unless the kind is bulk.
    pub late_us: u16,
    /// None unless the kind is bulk.
    pub hops: Hops,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFrame {
    #[error("a datagram of {0} bytes is too short for chunkcast; is this port used by others?")]
    Short(usize),
    #[error("a datagram begins with {0}, so its release cannot work with this one")]
    Version(u8),
    #[error("a datagram is of the unknown kind {0}; run one release on every node")]
    Kind(u8),
}

impl Header {
    /// A header with only what a switch looks at.
    pub fn new(kind: Kind, to: Addr, from: Addr) -> Header {
        let (key, sealer, transfer) = (KeyId::default(), SealerId::default(), TransferId(0));
        Header {
            version: Build::own().oldest,
            kind,
            to,
            from,
            key,
            sealer,
            count: 0,
            stamp: 0,
            transfer,
            index: 0,
            sent: Stamp(0),
            late_us: 0,
            hops: Hops::NONE,
        }
    }

    /// The header of a driver's own answer to this datagram.
    pub fn reply(&self, kind: Kind, from: Addr) -> Header {
        Header { version: self.version, key: self.key, ..Header::new(kind, self.from, from) }
    }

    /// The header as the seal covers it. A server passes a packet on under the writer's own seal, so that
    /// leaves out what changes on the way: the next stop, the hops passed, the delay and the marks.
    pub fn sealed(&self) -> Header {
        if self.hops == Hops::NONE {
            return *self;
        }
        let kind = Kind::of_data(self.kind == Kind::Repair);
        let hops = Hops::of(self.hops.total());
        Header { kind, to: CHAIN, late_us: 0, hops, ..*self }
    }

    pub fn encode(&self) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        bytes[0] = VERSION_BASE + self.version.0 as u8;
        let Hops { passed, left, follows_gap } = self.hops;
        bytes[1] = self.kind as u8 | u8::from(follows_gap) << 3 | passed << 4 | left << 6;
        bytes[2..8].copy_from_slice(&encode_addr(self.to));
        bytes[8..14].copy_from_slice(&encode_addr(self.from));
        bytes[14..22].copy_from_slice(&self.key.0.to_be_bytes());
        bytes[22..30].copy_from_slice(&self.sealer.0);
        bytes[30..36].copy_from_slice(&self.count.to_be_bytes()[2..]);
        bytes[36..43].copy_from_slice(&self.stamp.to_be_bytes()[1..]);
        bytes[43..51].copy_from_slice(&self.transfer.0.to_be_bytes());
        bytes[51..54].copy_from_slice(&self.index.to_be_bytes()[1..]);
        bytes[54..58].copy_from_slice(&self.sent.0.to_be_bytes());
        bytes[58..60].copy_from_slice(&self.late_us.to_be_bytes());
        bytes
    }

    /// Reads the header of a whole datagram, and returns the payload with it. Checks no seal.
    pub fn decode(datagram: &[u8]) -> Result<(Header, &[u8]), BadFrame> {
        if datagram.len() < HEADER_BYTES + SEAL_BYTES {
            return Err(BadFrame::Short(datagram.len()));
        }
        let version = Version(datagram[0].saturating_sub(VERSION_BASE).into());
        if !Build::own().supports(version) {
            return Err(BadFrame::Version(datagram[0]));
        }
        let hops = Hops {
            passed: datagram[1] >> 4 & 3,
            left: datagram[1] >> 6,
            follows_gap: datagram[1] & 8 != 0,
        };
        let kind = Kind::ALL.get(usize::from(datagram[1] & 7));
        let is_chained = (1..=MAX_HOPS).contains(&hops.total());
        let kind = kind.filter(|kind| hops == Hops::NONE || (is_chained && kind.is_bulk()));
        let header = Header {
            version,
            kind: *kind.ok_or(BadFrame::Kind(datagram[1]))?,
            to: decode_addr(field(datagram, 2)),
            from: decode_addr(field(datagram, 8)),
            key: KeyId(u64::from_be_bytes(field(datagram, 14))),
            sealer: SealerId(field(datagram, 22)),
            count: u64::from_be_bytes(field(datagram, 28)) & ((1 << 48) - 1),
            stamp: u64::from_be_bytes(field(datagram, 35)) & ((1 << 56) - 1),
            transfer: TransferId(u64::from_be_bytes(field(datagram, 43))),
            index: u32::from_be_bytes(field(datagram, 50)) & ((1 << 24) - 1),
            sent: Stamp(u32::from_be_bytes(field(datagram, 54))),
            late_us: u16::from_be_bytes(field(datagram, 58)),
            hops,
        };
        Ok((header, &datagram[HEADER_BYTES..datagram.len() - SEAL_BYTES]))
    }
}

pub fn encode_addr(addr: Addr) -> [u8; 6] {
    let ([a, b, c, d], [high, low]) = (addr.ip().octets(), addr.port().to_be_bytes());
    [a, b, c, d, high, low]
}

pub fn decode_addr([a, b, c, d, high, low]: [u8; 6]) -> Addr {
    Addr::new(Ipv4Addr::new(a, b, c, d), u16::from_be_bytes([high, low]))
}

fn field<const N: usize>(datagram: &[u8], at: usize) -> [u8; N] {
    *datagram[at..].first_chunk().expect("the header is whole")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_field_survives_the_wire() {
        let header = Header {
            version: Build::own().newest,
            kind: Kind::Repair,
            to: "239.1.2.3:7000".parse().unwrap(),
            from: "10.0.0.9:41000".parse().unwrap(),
            key: KeyId::limited("mx1", 7, true),
            sealer: SealerId(*b"my bytes"),
            count: (1 << 47) + 5,
            stamp: (1 << 56) - 2,
            transfer: TransferId(99),
            index: (1 << 23) + 12,
            sent: Stamp(34),
            late_us: 56,
            hops: Hops { passed: 1, left: 1, follows_gap: true },
        };
        let datagram = [&header.encode()[..], b"piece", &[0; SEAL_BYTES]].concat();
        assert_eq!(Header::decode(&datagram), Ok((header, &b"piece"[..])));
    }

    #[test]
    fn only_data_has_hops_and_no_more_than_a_chain_needs() {
        let decodes = |kind, passed, left| {
            let header = Header {
                hops: Hops { passed, ..Hops::of(left) },
                ..Header::new(kind, CHAIN, CHAIN)
            };
            Header::decode(&[&header.encode()[..], &[0; SEAL_BYTES]].concat()).is_ok()
        };
        assert!(decodes(Kind::Data, 0, 2) && decodes(Kind::EarlyData, 2, 0));
        assert!(!decodes(Kind::Data, 0, 3) && !decodes(Kind::Data, 1, 2));
        assert!(!decodes(Kind::Control, 0, 1) && !decodes(Kind::Nack, 1, 0));
    }

    #[test]
    fn fuzz_header() {
        bolero::check!().for_each(|bytes: &[u8]| {
            let _ = Header::decode(bytes);
            let datagram = [&[VERSION_BASE + 1, bytes.len() as u8], bytes].concat();
            if let Ok((header, _)) = Header::decode(&datagram) {
                assert_eq!(header.encode(), datagram[..HEADER_BYTES]);
            }
        });
    }
}
