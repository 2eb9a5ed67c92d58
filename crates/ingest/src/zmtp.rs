//! The PULL side of ZeroMQ's wire protocol, ZMTP 3 with no security: <https://rfc.zeromq.org/spec/23/>.
//!
//! A peer that breaks the protocol gives an error of the kind `InvalidData`.

use std::io::{self, Read, Write};

use crate::cores::link::Command;

const GREETING_BYTES: usize = 64;
/// The signature and the major version. A peer of an older version sends less than a whole greeting.
const VERSION_END: usize = 11;
const SIGNATURE: &[u8; 10] = b"\xff\0\0\0\0\0\0\0\x01\x7f";
const MECHANISM: &[u8] = b"NULL\0";
const MECHANISM_AT: usize = 12;
const READY: &[u8] = b"\x05READY";
const PING: &[u8] = b"\x04PING";
const PONG: &[u8] = b"\x04PONG";
const PING_TTL_BYTES: usize = 2;
const MAX_PING_CONTEXT_BYTES: usize = 16;
const MAX_COMMAND_BYTES: u64 = 1 << 16;
const MORE_FLAG: u8 = 1;
const LONG_FLAG: u8 = 2;
const COMMAND_FLAG: u8 = 4;

pub enum Frame {
    /// A part of a message, whose bytes have yet to be read.
    Part {
        bytes: u64,
        is_last: bool,
    },
    Command(Vec<u8>),
}

/// Returns whether the peer speaks version 3.1, as ZeroMQ does since 4.3.3. Such a peer answers a
/// [`ping`], and deals no message to a connection before [`say_ready`]. An earlier one deals messages
/// from the moment that it accepts a connection.
pub fn greet(peer: &mut (impl Read + Write)) -> io::Result<bool> {
    let mut greeting = [0; GREETING_BYTES];
    greeting[..=VERSION_END].copy_from_slice(&[&SIGNATURE[..], &[3, 1]].concat());
    greeting[MECHANISM_AT..][..MECHANISM.len()].copy_from_slice(MECHANISM);
    peer.write_all(&greeting)?;
    peer.read_exact(&mut greeting[..VERSION_END])?;
    if greeting[0] != 0xff || greeting[9] & 1 == 0 || greeting[10] < 3 {
        return Err(violation("it does not greet like ZeroMQ 4 or later"));
    }
    peer.read_exact(&mut greeting[VERSION_END..])?;
    if !greeting[MECHANISM_AT..].starts_with(MECHANISM) {
        return Err(violation("it asks for a password or a key"));
    }
    Ok((greeting[10], greeting[11]) >= (3, 1))
}

/// ZeroMQ begins its greeting at once.
pub fn await_signature(peer: &mut impl Read) -> io::Result<()> {
    peer.read_exact(&mut [0; SIGNATURE.len()])
}

/// Follows [`await_signature`], on a connection that has had nothing since. ZeroMQ holds its version
/// back until it has our signature, so the version is an answer.
pub fn draw_version(peer: &mut (impl Read + Write)) -> io::Result<()> {
    peer.write_all(SIGNATURE)?;
    peer.read_exact(&mut [0])
}

/// ZeroMQ 4.2 to 4.3.2 have heartbeats and greet as 3.0, so only the answer to a ping tells them from
/// 4.1. That ping goes in the same write, since no sender can have finished before it.
pub fn say_ready(peer: &mut (impl Read + Write), with_ping: bool) -> io::Result<()> {
    let mut commands = Vec::new();
    write_command(&mut commands, READY, b"\x0bSocket-Type\0\0\0\x04PULL")?;
    if with_ping {
        ping(&mut commands, 0)?;
    }
    peer.write_all(&commands)?;
    match read_frame(peer)? {
        Frame::Command(ready) if socket_type(&ready) == Some(b"PUSH") => Ok(()),
        _ => Err(violation("it is no PUSH socket")),
    }
}

pub fn read_frame(peer: &mut impl Read) -> io::Result<Frame> {
    let (mut flags, mut size) = ([0], [0; 8]);
    peer.read_exact(&mut flags)?;
    let [flags] = flags;
    if flags & !(MORE_FLAG | LONG_FLAG | COMMAND_FLAG) != 0 {
        return Err(violation("it sent a frame with unknown flags"));
    }
    peer.read_exact(&mut size[if flags & LONG_FLAG == 0 { 7 } else { 0 }..])?;
    let bytes = u64::from_be_bytes(size);
    if flags & COMMAND_FLAG == 0 {
        return Ok(Frame::Part { bytes, is_last: flags & MORE_FLAG == 0 });
    }
    if bytes > MAX_COMMAND_BYTES {
        return Err(violation("it sent a command that is too long"));
    }
    let mut command = vec![0; bytes as usize];
    peer.read_exact(&mut command).map(|()| Frame::Command(command))
}

/// What the answer to a heartbeat must repeat.
pub fn context_of(command: &[u8]) -> Option<&[u8]> {
    let context = command.strip_prefix(PING)?.get(PING_TTL_BYTES..)?;
    context.get(..context.len().min(MAX_PING_CONTEXT_BYTES))
}

/// The ping's time to live is 0, so the peer expects no further one. Its answer repeats the number.
pub fn ping(peer: &mut impl Write, number: u64) -> io::Result<()> {
    write_command(peer, PING, &[&[0; PING_TTL_BYTES][..], &number.to_be_bytes()].concat())
}

/// A peer with heartbeats takes any traffic for a sign of life, and does not answer a pong.
pub fn pong(peer: &mut impl Write, context: &[u8]) -> io::Result<()> {
    write_command(peer, PONG, context)
}

pub fn kind_of(command: &[u8]) -> Command {
    match command.strip_prefix(PONG).and_then(|it| it.try_into().ok()) {
        Some(number) => Command::Pong(u64::from_be_bytes(number)),
        None if command.starts_with(PING) => Command::Ping,
        None if command == PONG => Command::BarePong,
        None => Command::Other,
    }
}

pub fn violation(why: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

fn write_command(peer: &mut impl Write, name: &[u8], body: &[u8]) -> io::Result<()> {
    peer.write_all(&[&[COMMAND_FLAG, (name.len() + body.len()) as u8], name, body].concat())
}

fn socket_type(ready: &[u8]) -> Option<&[u8]> {
    let mut properties = ready.strip_prefix(READY)?;
    loop {
        let (&length, rest) = properties.split_first()?;
        let (name, rest) = rest.split_at_checked(length.into())?;
        let (&length, rest) = rest.split_first_chunk()?;
        let (value, rest) = rest.split_at_checked(u32::from_be_bytes(length) as usize)?;
        if name.eq_ignore_ascii_case(b"Socket-Type") {
            return Some(value);
        }
        properties = rest;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_frames() {
        bolero::check!().for_each(|bytes: &[u8]| {
            drop(read_frame(&mut &*bytes));
            socket_type(&[READY, bytes].concat());
            let heartbeat = [PING, bytes].concat();
            pong(&mut Vec::new(), context_of(&heartbeat).unwrap_or_default()).unwrap();
        });
    }
}
