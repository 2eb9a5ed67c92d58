//! Naming each chunk once in a log entry, however many servers claim it there.
//!
//! The three claims on a chunk come from three servers, and mostly within one cycle of the log. So the
//! leader *joins* them. That makes an entry less than half as long, and the rule commits such a chunk in
//! one step, with nothing left pending. Each claim keeps its own number and outcome.
//!
//! A joined batch does what its commands would have done in some order in which they could have arrived.

mod pool;

use arrayvec::ArrayVec;
use bytes::Bytes;
use chunkcast_wire::{
    Chunk, ChunkId, ClaimKind, Claims, Digest, DiskNumber, Mark, REPLICAS, ServerId, Session, codec,
};
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};

pub use self::pool::Pool;
use crate::Command;
use crate::fingerprint::fingerprint_of;

/// A claim with a short ID takes about this much.
const USUAL_CLAIM_BYTES: usize = 60;

/// The [`ClaimKind::Holds`] claims of many [`Claims`] commands, by chunk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Joined {
    /// One for each of the commands, in their order.
    pub(crate) sources: Vec<Source>,
    /// Each chunk and its [`JoinedClaims`], in the order of their first claims. Decoded, they would take
    /// twice the room, and have left the processor's cache by the time that they are committed.
    chunks: Bytes,
}

impl Joined {
    /// Every voter ends them at the same place if they are malformed.
    #[inline]
    pub(crate) fn chunks(&self) -> impl Iterator<Item = (Chunk, JoinedClaims)> {
        let mut rest = &self.chunks[..];
        std::iter::from_fn(move || Some((take_chunk(&mut rest)?, take_claims(&mut rest)?)))
    }

    /// The IDs of those, and perhaps of some after a malformed one. They may not be valid.
    #[inline]
    pub(crate) fn raw_ids(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.chunks[..];
        std::iter::from_fn(move || {
            let id = take_raw_chunk(&mut rest)?;
            take_claims(&mut rest).and(Some(id))
        })
    }
}

#[inline(always)]
fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(value)
}

/// These two decode what serde would, but in place. Its results pass through memory a few times, and the
/// processor stalls on each copy.
#[inline(always)]
fn take_chunk(bytes: &mut &[u8]) -> Option<Chunk> {
    let id = take::<&str>(bytes)?;
    let digest;
    (digest, *bytes) = bytes.split_first_chunk()?;
    Some(Chunk { id: ChunkId::new(id).ok()?, digest: Digest(*digest), size: take(bytes)? })
}

#[inline(always)]
fn take_claims(bytes: &mut &[u8]) -> Option<JoinedClaims> {
    let mut claims = JoinedClaims::new();
    for _ in 0..take::<usize>(bytes)? {
        claims.try_push((take(bytes)?, take(bytes)?)).ok()?;
    }
    Some(claims)
}

/// Passes over an encoded [`Chunk`], and returns its ID.
#[inline]
fn take_raw_chunk<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let id = take(bytes)?;
    *bytes = bytes.get(size_of::<Digest>()..)?;
    take::<u32>(bytes).and(Some(id))
}

/// Each is the place of its source, and how far its number lies above that source's first.
pub(crate) type JoinedClaims = ArrayVec<(u16, u64), REPLICAS>;

/// [`Claims`] without the claims, whose numbers rise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Source {
    pub header: Header,
    pub first_number: u64,
    /// From the first number to the last.
    pub span: u64,
}

/// The fields with which [`Claims`] begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub server: ServerId,
    pub session: Session,
    pub disk: DiskNumber,
    pub mark: Mark,
}

impl Header {
    pub fn of(&Claims { server, session, disk, mark, .. }: &Claims) -> Header {
        Header { server, session, disk, mark }
    }
}

/// A batch that begins with a [`Command::Joined`], unless that is no shorter than `batch`.
///
/// The other commands follow it in their order. Among them are all of a server's claims from its first of
/// another kind on, since the log takes no claim whose number is lower than one before it. So are those
/// that follow its word on the log's history, which decides whether they count.
pub fn join(batch: &[u8]) -> Option<Vec<u8>> {
    let (mut reader, mut joiner) =
        (ClaimReader::new(), Joiner::new(batch.len() / USUAL_CLAIM_BYTES));
    let (mut rest, mut others, mut delayed_servers) = (batch, Vec::new(), Vec::new());
    while !rest.is_empty() {
        let whole = rest;
        match reader.take_plain_claims(&mut rest) {
            Some(header) if !delayed_servers.contains(&header.server) => {
                joiner.add(header, &reader.claims)?
            }
            _ => {
                rest = whole;
                match take(&mut rest)? {
                    Command::Claims(Claims { server, .. })
                    | Command::Shown { server, .. }
                    | Command::ShownWithoutSession { server, .. }
                    | Command::Succeeded(server)
                    | Command::Foreign(server) => delayed_servers.push(server),
                    Command::Joined(_) | Command::ClaimsEvenIfDraining(_) => return None,
                    _ => {}
                }
                others.extend_from_slice(&whole[..whole.len() - rest.len()]);
            }
        }
    }
    let mut joined = Vec::with_capacity(batch.len());
    Command::Joined(joiner.finish(batch.len())).append_to(&mut joined);
    joined.extend_from_slice(&others);
    (joined.len() < batch.len()).then_some(joined)
}

/// It leaves the chunks encoded, since decoding them would cost more than joining saves.
struct ClaimReader<'a> {
    claims_tag: u8,
    holds_tag: u8,
    /// Those of the command that was read last: each number and chunk.
    claims: Vec<(u64, &'a [u8])>,
}

/// The byte with which the encoding of this variant begins.
fn tag_of(variant: &impl Serialize) -> u8 {
    codec::encode(variant)[0]
}

impl<'a> ClaimReader<'a> {
    fn new() -> ClaimReader<'a> {
        let (server, mark, claims) = (ServerId(0), Mark::default(), Vec::new());
        let command = Command::Claims(Claims { server, session: 0, disk: 0, mark, claims });
        ClaimReader {
            claims_tag: tag_of(&command),
            holds_tag: tag_of(&ClaimKind::Holds),
            claims: Vec::new(),
        }
    }

    /// Reads the next command, and returns its header, if it has only claims that can be joined.
    fn take_plain_claims(&mut self, rest: &mut &'a [u8]) -> Option<Header> {
        *rest = rest.strip_prefix(&[self.claims_tag])?;
        let (header, count) = take::<(Header, usize)>(rest)?;
        self.claims.clear();
        for _ in 0..count {
            let number =
                take(rest).filter(|&it| self.claims.last().is_none_or(|last| last.0 < it))?;
            let from_chunk = *rest;
            take_raw_chunk(rest)?;
            self.claims.push((number, &from_chunk[..from_chunk.len() - rest.len()]));
            *rest = rest.strip_prefix(&[self.holds_tag])?;
        }
        (count > 0).then_some(header)
    }
}

struct Joiner<'a> {
    sources: Vec<Source>,
    chunks: Vec<(&'a [u8], JoinedClaims)>,
    /// The last place of each chunk among those.
    places: HashTable<u32>,
}

impl<'a> Joiner<'a> {
    fn new(most_chunks: usize) -> Joiner<'a> {
        Joiner {
            sources: Vec::new(),
            chunks: Vec::with_capacity(most_chunks),
            places: HashTable::with_capacity(most_chunks),
        }
    }

    fn add(&mut self, header: Header, claims: &[(u64, &'a [u8])]) -> Option<()> {
        let Joiner { sources, chunks, places } = self;
        let (source, first_number) = (u16::try_from(sources.len()).ok()?, claims.first()?.0);
        sources.push(Source { header, first_number, span: claims.last()?.0 - first_number });
        for &(number, chunk) in claims {
            let end = chunks.len() as u32;
            let at = |place: &u32| chunks[*place as usize].0;
            let entry = places.entry(
                fingerprint_of(chunk),
                |it| at(it) == chunk,
                |it| fingerprint_of(at(it)),
            );
            let place = entry.or_insert(end).into_mut();
            if chunks.get(*place as usize).is_none_or(|it| it.1.is_full()) {
                *place = end;
                chunks.push((chunk, JoinedClaims::new()));
            }
            chunks[*place as usize].1.push((source, number - first_number));
        }
        Some(())
    }

    fn finish(self, most_bytes: usize) -> Joined {
        let mut bytes = Vec::with_capacity(most_bytes);
        for (chunk, claims) in &self.chunks {
            bytes.extend_from_slice(chunk);
            codec::encode_into(claims, &mut bytes);
        }
        Joined { sources: self.sources, chunks: bytes.into() }
    }
}
