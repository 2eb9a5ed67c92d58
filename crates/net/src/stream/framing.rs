//! Messages as bytes within TLS.
//!
//! A frame is a form (1 byte), the length of its body (4 bytes, big-endian), and the body. A bulk
//! reply has a form of its own, so that its bytes are neither encoded nor copied to be decoded. Any other
//! form is the version in which a [`Message`] is encoded.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use chunkcast_wire::codec::DecodeError;
use chunkcast_wire::{MAX_CHUNK_BYTES, Message, Reply, Role, Version, Versioned};

use super::spares::Spares;

const HEAD_BYTES: usize = 5;
/// Room for a few small messages.
const USUAL_FRAMES_BYTES: usize = 256;
/// The body is a request's number (8 bytes), and the bytes of a [`Reply::Bytes`].
const BULK: u8 = 0;

const CLIENT_MESSAGE_BYTES_MAX: usize = 64 << 10;
const SERVER_MESSAGE_BYTES_MAX: usize = 16 << 20;
/// What may wait to be sent on one stream. Bulk replies are the core's memory, which it bounds
/// more tightly itself.
pub const QUEUED_MESSAGE_BYTES_MAX: usize = 64 << 20;
const QUEUED_BULK_BYTES_MAX: usize = 1 << 30;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("a message of form {form} and {len} bytes is not allowed from its sender")]
    Forbidden { form: u8, len: usize },
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the peer reads too slowly, and the send queue is full")]
    Overflow,
}

/// What one end of a stream may send.
#[derive(Clone, Copy)]
pub struct Allowance {
    pub role: Role,
    /// It accepted the stream, so it is a server that was asked.
    pub accepted: bool,
    /// The handshake has agreed on the versions from the one to the other.
    pub oldest: Version,
    pub newest: Version,
}

impl Allowance {
    fn check(self, form: u8, len: usize) -> Result<(), FrameError> {
        let allowed = match (form, self.role) {
            (BULK, Role::Server(_)) => self.accepted && (8..=8 + MAX_CHUNK_BYTES).contains(&len),
            _ if !(self.oldest..=self.newest).contains(&Version(form.into())) => false,
            // An admin sends the whole map, in `recover`.
            (_, Role::Server(_) | Role::Admin) => len <= SERVER_MESSAGE_BYTES_MAX,
            _ => len <= CLIENT_MESSAGE_BYTES_MAX,
        };
        if allowed { Ok(()) } else { Err(FrameError::Forbidden { form, len }) }
    }
}

/// Puts messages together from bytes as they come.
pub struct Deframer {
    peer: Allowance,
    /// The unfinished frame, head and all.
    frame: Vec<u8>,
    spares: Spares,
}

impl Deframer {
    pub fn new(peer: Allowance, spares: Spares) -> Deframer {
        Deframer { peer, frame: Vec::new(), spares }
    }

    pub fn buffered_bytes(&self) -> usize {
        self.frame.capacity()
    }

    /// What is yet to come of the unfinished frame, if that is a bulk reply.
    pub fn bulk_missing(&self) -> usize {
        match self.frame.first_chunk::<HEAD_BYTES>() {
            Some(&[BULK, ref len @ ..]) => {
                HEAD_BYTES + u32::from_be_bytes(*len) as usize - self.frame.len()
            }
            _ => 0,
        }
    }

    /// Consumes `input` up to the end of the next message, or all of it.
    pub fn next(&mut self, input: &mut &[u8]) -> Result<Option<Message>, FrameError> {
        if self.frame.is_empty()
            && let Some((&[form, ref len @ ..], rest)) = input.split_first_chunk::<HEAD_BYTES>()
            && form != BULK
            && let Some((body, rest)) = rest.split_at_checked(u32::from_be_bytes(*len) as usize)
        {
            self.peer.check(form, body.len())?;
            *input = rest;
            return Ok(Some(Message::decode_in(Version(form.into()), body)?));
        }
        self.fill(HEAD_BYTES, input);
        let Some(&[form, ref len @ ..]) = self.frame.first_chunk::<HEAD_BYTES>() else {
            return Ok(None);
        };
        let len = u32::from_be_bytes(*len) as usize;
        self.peer.check(form, len)?;
        if form == BULK
            && self.frame.capacity() < HEAD_BYTES + len
            && let Some(mut spare) = self.spares.take(HEAD_BYTES + len)
        {
            spare.extend_from_slice(&self.frame);
            self.frame = spare;
        }
        self.fill(HEAD_BYTES + len, input);
        if self.frame.len() < HEAD_BYTES + len {
            return Ok(None);
        }
        let frame = std::mem::take(&mut self.frame);
        if form != BULK {
            return Ok(Some(Message::decode_in(Version(form.into()), &frame[HEAD_BYTES..])?));
        }
        let mut body = self.spares.lend(frame).split_off(HEAD_BYTES);
        Ok(Some(Message::Reply { number: body.get_u64(), reply: Reply::Bytes(body) }))
    }

    /// Grows by doubling, never by what the head promises: a peer pays for memory with bytes.
    fn fill(&mut self, target: usize, input: &mut &[u8]) {
        let (len, missing) = (self.frame.len(), target.saturating_sub(self.frame.len()));
        let (taken, rest) = input.split_at(missing.min(input.len()));
        if len + taken.len() > self.frame.capacity() {
            self.frame.reserve_exact(missing.min(len.max(taken.len())));
        }
        self.frame.extend_from_slice(taken);
        *input = rest;
    }
}

/// Frames that wait to be encrypted.
pub struct SendQueue {
    own: Allowance,
    parts: VecDeque<Part>,
    message_bytes: usize,
    bulk_bytes: usize,
}

enum Part {
    /// Any number of small frames, so that they share TLS records.
    Frames {
        bytes: Vec<u8>,
        sent: usize,
    },
    Bulk {
        rest: Bytes,
        size: usize,
    },
}

impl SendQueue {
    pub fn new(own: Allowance) -> SendQueue {
        SendQueue { own, parts: VecDeque::new(), message_bytes: 0, bulk_bytes: 0 }
    }

    /// Writes the agreed version that is nearest to the `active` one.
    pub fn push(&mut self, message: Message, active: Version) -> Result<(), FrameError> {
        if let Message::Reply { number, reply: Reply::Bytes(rest) } = message {
            self.push_frame(BULK, rest.len(), |bytes| bytes.extend(number.to_be_bytes()))?;
            self.bulk_bytes += rest.len();
            self.parts.push_back(Part::Bulk { size: rest.len(), rest });
        } else {
            let version = active.clamp(self.own.oldest, self.own.newest);
            self.push_frame(version.0 as u8, 0, |bytes| message.encode_in(version, bytes))?;
        }
        self.check_bounds()
    }

    /// Puts all of `later` behind what is queued.
    pub fn append(&mut self, later: SendQueue) -> Result<(), FrameError> {
        for part in later.parts {
            match (self.parts.back_mut(), part) {
                (Some(Part::Frames { bytes, sent: 0 }), Part::Frames { bytes: more, sent }) => {
                    bytes.extend_from_slice(&more[sent..])
                }
                (_, part) => self.parts.push_back(part),
            }
        }
        self.message_bytes += later.message_bytes;
        self.bulk_bytes += later.bulk_bytes;
        self.check_bounds()
    }

    fn check_bounds(&self) -> Result<(), FrameError> {
        let full = self.message_bytes > QUEUED_MESSAGE_BYTES_MAX
            || self.bulk_bytes > QUEUED_BULK_BYTES_MAX;
        if full { Err(FrameError::Overflow) } else { Ok(()) }
    }

    /// `write` appends the body, but for the last `bulk_bytes` of it.
    fn push_frame(
        &mut self,
        form: u8,
        bulk_bytes: usize,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> Result<(), FrameError> {
        // A part that has begun to leave grows no more, so that it is freed some time.
        let open = self.parts.pop_back_if(|it| matches!(it, Part::Frames { sent: 0, .. }));
        let mut bytes = match open {
            Some(Part::Frames { bytes, .. }) => bytes,
            _ => Vec::with_capacity(USUAL_FRAMES_BYTES),
        };
        let start = bytes.len();
        bytes.extend_from_slice(&[form; HEAD_BYTES]);
        write(&mut bytes);
        let len = bytes.len() - start - HEAD_BYTES + bulk_bytes;
        bytes[start + 1..start + HEAD_BYTES].copy_from_slice(&(len as u32).to_be_bytes());
        let allowed = self.own.check(form, len).inspect_err(|_| bytes.truncate(start));
        self.message_bytes += bytes.len() - start;
        self.parts.extend((!bytes.is_empty()).then_some(Part::Frames { bytes, sent: 0 }));
        allowed
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    pub fn message_bytes(&self) -> usize {
        self.message_bytes
    }

    pub fn bulk_bytes(&self) -> usize {
        self.bulk_bytes
    }

    pub fn own(&self) -> Allowance {
        self.own
    }

    pub fn front(&self) -> Option<&[u8]> {
        self.parts.front().map(|part| match part {
            Part::Frames { bytes, sent } => &bytes[*sent..],
            Part::Bulk { rest, .. } => &rest[..],
        })
    }

    /// Drops `bytes` of the front. If that ends a bulk reply, returns the reply's size.
    pub fn advance(&mut self, bytes: usize) -> Option<usize> {
        let (left, bulk) = match self.parts.front_mut()? {
            Part::Frames { bytes: frames, sent } => {
                self.message_bytes -= bytes;
                *sent += bytes;
                (frames.len() - *sent, None)
            }
            Part::Bulk { rest, size } => {
                self.bulk_bytes -= bytes;
                rest.advance(bytes);
                (rest.len(), Some(*size))
            }
        };
        if left > 0 {
            return None;
        }
        self.parts.pop_front();
        bulk
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{ClusterMap, Location, ServerId};

    use super::*;

    const FIRST: Version = Version::FIRST;
    const ENCODED: u8 = 1;
    const SERVER: Allowance =
        Allowance { role: Role::Server(ServerId(0)), accepted: true, oldest: FIRST, newest: FIRST };

    fn bulk(bytes: &'static [u8]) -> Message {
        Message::Reply { number: 9, reply: Reply::Bytes(bytes.into()) }
    }

    #[test]
    fn messages_survive_being_cut_anywhere() {
        let messages = [Message::Ping, bulk(b"frame"), bulk(b""), Message::Voter("x".into())];
        let (mut queue, mut deframer) =
            (SendQueue::new(SERVER), Deframer::new(SERVER, Spares::default()));
        messages.iter().for_each(|message| queue.push(message.clone(), FIRST).unwrap());
        let (mut received, mut sizes) = (Vec::new(), Vec::new());
        while let Some(front) = queue.front() {
            let len = front.len().min(1);
            received.extend(deframer.next(&mut &front[..len]).unwrap());
            sizes.extend(queue.advance(len));
        }
        assert_eq!((received, sizes), (messages.into(), vec![5, 0]));
    }

    #[test]
    fn sizes_are_bounded_by_role_and_cost_nothing_until_sent() {
        let head = |form, len: u32| [&[form][..], &len.to_be_bytes(), b"start"].concat();
        let writer = Allowance { role: Role::Writer, accepted: false, ..SERVER };
        let opener = Allowance { accepted: false, ..SERVER };
        for (peer, form, len, allowed) in [
            (writer, ENCODED, 1 << 16, true),
            (writer, ENCODED, 1 << 17, false),
            (writer, ENCODED + 1, 100, false),
            (writer, BULK, 100, false),
            (opener, BULK, 100, false),
            (SERVER, ENCODED, 1 << 26, false),
            (SERVER, BULK, 8 + (1 << 26), true),
            (SERVER, BULK, 9 + (1 << 26), false),
        ] {
            let mut deframer = Deframer::new(peer, Spares::default());
            assert_eq!(deframer.next(&mut &head(form, len)[..]).is_ok(), allowed);
            assert!(deframer.frame.capacity() <= 20);
        }
    }

    #[test]
    fn an_admin_can_send_a_map_with_every_name_that_there_can_be() {
        let addr = "10.0.0.1:7000".parse().unwrap();
        let at = |number| Location { server: ServerId(number), rack: number, addr };
        let map = ClusterMap::seed(addr, &Vec::from_iter((0..=u16::MAX).map(at)), &[]);
        let admin = Allowance { role: Role::Admin, accepted: false, ..SERVER };
        assert_eq!(SendQueue::new(admin).push(Message::Map(map.whole()), FIRST), Ok(()));
    }

    #[test]
    fn a_queue_that_nobody_reads_overflows() {
        let (mut queue, message) =
            (SendQueue::new(SERVER), Message::Voter(vec![0; 1 << 23].into()));
        let results: Vec<_> = (0..8).map(|_| queue.push(message.clone(), FIRST)).collect();
        assert_eq!(results[6..], [Ok(()), Err(FrameError::Overflow)]);
    }

    #[test]
    fn fuzz_frames_and_messages() {
        bolero::check!().for_each(|bytes: &[u8]| {
            let head = |form| [&[form][..], &(bytes.len() as u32).to_be_bytes(), bytes].concat();
            for stream in [bytes.to_vec(), head(ENCODED), head(BULK)] {
                let (mut deframer, mut input) =
                    (Deframer::new(SERVER, Spares::default()), &stream[..]);
                while let Ok(Some(_)) = deframer.next(&mut input) {}
                assert!(deframer.frame.capacity() <= 2 * stream.len());
            }
        });
    }
}
