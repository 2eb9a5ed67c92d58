//! Hosts and digests, and how a history spells them.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A machine in a run, written `writer:3`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum Host {
    Server(u16),
    Writer(u16),
    Reader(u16),
    /// Whoever applies the faults and reads everything back. Its clock is the run's clock.
    Conductor,
}

impl Host {
    pub fn server(self) -> Option<u16> {
        match self {
            Host::Server(number) => Some(number),
            _ => None,
        }
    }
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Host::Server(number) => write!(f, "server:{number}"),
            Host::Writer(number) => write!(f, "writer:{number}"),
            Host::Reader(number) => write!(f, "reader:{number}"),
            Host::Conductor => f.write_str("conductor"),
        }
    }
}

impl FromStr for Host {
    type Err = String;

    fn from_str(name: &str) -> Result<Host, String> {
        match name.split_once(':').map(|(role, number)| (role, number.parse())) {
            Some(("server", Ok(number))) => Ok(Host::Server(number)),
            Some(("writer", Ok(number))) => Ok(Host::Writer(number)),
            Some(("reader", Ok(number))) => Ok(Host::Reader(number)),
            None if name == "conductor" => Ok(Host::Conductor),
            _ => Err(format!("{name:?} names no host; write server:N, writer:N or reader:N")),
        }
    }
}

impl From<Host> for String {
    fn from(host: Host) -> String {
        host.to_string()
    }
}

impl TryFrom<String> for Host {
    type Error = String;

    fn try_from(name: String) -> Result<Host, String> {
        name.parse()
    }
}

/// A hash of a chunk's bytes, written in hex. The checker only compares these.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Digest(pub [u8; 32]);

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&String::from(*self)[..8])
    }
}

impl From<Digest> for String {
    fn from(digest: Digest) -> String {
        let nibbles = digest.0.into_iter().flat_map(|byte| [byte >> 4, byte & 15]);
        nibbles.filter_map(|nibble| char::from_digit(nibble.into(), 16)).collect()
    }
}

impl TryFrom<String> for Digest {
    type Error = String;

    fn try_from(hex: String) -> Result<Digest, String> {
        let nibbles: Vec<u32> = hex.chars().map_while(|digit| digit.to_digit(16)).collect();
        if hex.len() != 64 || nibbles.len() != 64 {
            return Err("a digest is 64 hex digits".into());
        }
        Ok(Digest(std::array::from_fn(|at| (nibbles[2 * at] << 4 | nibbles[2 * at + 1]) as u8)))
    }
}
