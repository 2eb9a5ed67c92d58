use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Where datagrams and streams go. A multicast address names a group.
pub type Addr = std::net::SocketAddrV4;

/// Tells clusters apart, so that a folder or a key of one is never used in another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// A machine's name in the cluster, written `server:3`. It outlives the machine's disks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServerId(pub u16);

impl fmt::Display for ServerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "server:{}", self.0)
    }
}

impl fmt::Debug for ServerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for ServerId {
    type Err = String;

    fn from_str(name: &str) -> Result<ServerId, String> {
        name.strip_prefix("server:")
            .and_then(|number| number.parse().ok())
            .map(ServerId)
            .ok_or_else(|| format!("{name:?} names no server; write it like server:3"))
    }
}

/// Whom a key belongs to, as proved by a handshake or a datagram's seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    Server(ServerId),
    Writer,
    Reader,
    Admin,
}

impl Role {
    pub fn may_write(self) -> bool {
        matches!(self, Role::Writer | Role::Admin)
    }
}

/// One attempt to send a chunk or a batch to one address. Writers count up from a random start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransferId(pub u64);

/// Names the client key that seals an exchange of datagrams. Servers can derive every such key; a
/// client has only its own, so it cannot speak to, or for, another client.
///
/// The upper half names the beamline of a limited key, and is zero for any other.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct KeyId(pub u64);

impl KeyId {
    const MAY_WRITE: u64 = 1 << 31;
    pub(crate) const LIMITED: u64 = 1 << 63;

    pub fn new(number: u32, may_write: bool) -> KeyId {
        KeyId(u64::from(number) & !Self::MAY_WRITE | if may_write { Self::MAY_WRITE } else { 0 })
    }

    pub fn limited(beamline: &str, number: u32, may_write: bool) -> KeyId {
        let hash = blake3::hash(beamline.as_bytes());
        let hash = u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"));
        KeyId(Self::LIMITED | u64::from(hash) << 32 | KeyId::new(number, may_write).0)
    }

    pub fn may_write(self) -> bool {
        self.0 & Self::MAY_WRITE != 0
    }

    /// Whether the key has fewer rights than its role gives.
    pub fn is_limited(self) -> bool {
        self.0 & Self::LIMITED != 0
    }

    pub fn beamline(self) -> Beamline {
        Beamline(if self.is_limited() { self.0 >> 32 << 32 } else { self.0 })
    }
}

/// The keys that get one share of a node between them. A key with no limits is a beamline of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Beamline(pub u64);
