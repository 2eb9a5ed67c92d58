//! Applying faults to running relays, and reading their counters.
//!
//! Over TCP, each message is a version byte, a length of four bytes, and an encoded value.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use chunkcast_wire::{Addr, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::context;
use crate::{Counters, Fault, FaultId};

const VERSION: u8 = 1;
const MESSAGE_BYTES_MAX: u32 = 16 << 20;
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Command {
    Apply { id: FaultId, fault: Fault, lasts: Option<Duration> },
    Undo(FaultId),
    Heal,
    ResetCounters,
    Counters,
}

/// Empty counters, unless they were asked for.
pub(super) type Answer = Result<Counters, String>;

pub(super) fn write_message(stream: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    let body = codec::encode(value);
    stream.write_all(&[&[VERSION][..], &(body.len() as u32).to_be_bytes(), &body].concat())
}

pub(super) fn read_message<T: DeserializeOwned>(stream: &mut impl Read) -> io::Result<T> {
    let mut head = [0; 5];
    stream.read_exact(&mut head)?;
    let [version, length @ ..] = head;
    let length = u32::from_be_bytes(length);
    if version != VERSION || length > MESSAGE_BYTES_MAX {
        return Err(io::Error::other("not this release's relay control; check the address"));
    }
    let mut body = Vec::new();
    stream.take(length.into()).read_to_end(&mut body)?;
    codec::decode(&body).map_err(io::Error::other)
}

/// Speaks to all of a cluster's relays as one. A call returns once it is in force on each.
pub struct Controller {
    relays: Vec<(Addr, TcpStream)>,
}

impl Controller {
    /// Takes each relay's [`RelayFile::control`](super::RelayFile::control). A relay that accepts
    /// is ready for nodes.
    pub fn connect(controls: &[Addr]) -> io::Result<Controller> {
        let connect = |addr: Addr| {
            let stream = TcpStream::connect_timeout(&addr.into(), PATIENCE)?;
            stream.set_nodelay(true)?;
            stream.set_read_timeout(Some(PATIENCE))?;
            Ok((addr, stream))
        };
        let relays = controls.iter().map(|&addr| connect(addr).map_err(|error| blame(addr, error)));
        Ok(Controller { relays: relays.collect::<io::Result<_>>()? })
    }

    /// The relays themselves end the fault after exactly `lasts`, if that is given.
    pub fn apply(&mut self, id: FaultId, fault: Fault, lasts: Option<Duration>) -> io::Result<()> {
        self.call(&Command::Apply { id, fault, lasts }).map(drop)
    }

    /// Does nothing if the fault has ended.
    pub fn undo(&mut self, id: FaultId) -> io::Result<()> {
        self.call(&Command::Undo(id)).map(drop)
    }

    /// Undoes every fault.
    pub fn heal(&mut self) -> io::Result<()> {
        self.call(&Command::Heal).map(drop)
    }

    /// Zeroes the counters, and starts the timeline now.
    pub fn reset_counters(&mut self) -> io::Result<()> {
        self.call(&Command::ResetCounters).map(drop)
    }

    /// Of all relays together.
    pub fn counters(&mut self) -> io::Result<Counters> {
        self.call(&Command::Counters)
    }

    /// Tells all before waiting for any, so that a short fault falls on them together.
    fn call(&mut self, command: &Command) -> io::Result<Counters> {
        for (addr, stream) in &mut self.relays {
            write_message(stream, command).map_err(|error| blame(*addr, error))?;
        }
        let mut merged = Ok(Counters::default());
        for (addr, stream) in &mut self.relays {
            let answer: Answer = read_message(stream).map_err(|error| blame(*addr, error))?;
            match (&mut merged, answer) {
                (Ok(merged), Ok(counters)) => merged.merge(&counters),
                (_, Err(refusal)) => merged = Err(io::Error::other(refusal)),
                (Err(_), Ok(_)) => {}
            }
        }
        merged
    }
}

fn blame(addr: Addr, error: io::Error) -> io::Error {
    context(error, format_args!("cannot control the relay at {addr}; is it running?"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_control_messages() {
        bolero::check!().for_each(|bytes: &[u8]| {
            let framed = [&[VERSION][..], &(bytes.len() as u32).to_be_bytes(), bytes].concat();
            for input in [bytes, &framed] {
                let _ = read_message::<Command>(&mut &*input);
                let _ = read_message::<Answer>(&mut &*input);
            }
        });
    }
}
