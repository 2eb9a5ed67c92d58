//! The names of streams in epoll.

use chunkcast_wire::StreamId;
use mio::Token;

use crate::datagram::SOCKETS_MAX;

pub const LISTENER: Token = Token(SOCKETS_MAX);
const FIRST_STREAM: usize = SOCKETS_MAX + 1;

pub const OPENED: usize = 0;
pub const ACCEPTED: usize = 1;

pub fn kind_and_number(id: StreamId) -> (usize, u64) {
    match id {
        StreamId::Opened(number) => (OPENED, number),
        StreamId::Accepted(number) => (ACCEPTED, number),
    }
}

pub fn token_of(id: StreamId) -> Token {
    let (kind, number) = kind_and_number(id);
    Token(FIRST_STREAM + 2 * number as usize + kind)
}

pub fn stream_of(token: Token) -> StreamId {
    let (number, kind) = ((token.0 - FIRST_STREAM) as u64 / 2, (token.0 - FIRST_STREAM) % 2);
    if kind == OPENED { StreamId::Opened(number) } else { StreamId::Accepted(number) }
}
