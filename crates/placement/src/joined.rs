//! Naming each chunk once in a log entry, however many servers claim it there.
//!
//! The three claims on a chunk come from three servers, and mostly within one cycle of the log. So the
//! leader *joins* them. That makes an entry less than half as long, and the rule commits such a chunk in
//! one step, with nothing left pending. Each claim keeps its own number and outcome.
//!
//! A joined batch does what its commands would have done in some order in which they could have arrived.

use std::ops::Range;

use arrayvec::ArrayVec;
use chunkcast_wire::{
    Chunk, ClaimKind, Claims, Digest, DiskNumber, Mark, REPLICAS, ServerId, Session, codec,
};
use hashbrown::HashTable;
use postcard::take_from_bytes;
use serde::{Deserialize, Serialize};

use crate::Command;
use crate::fingerprint::fingerprint_of;

/// A claim with a short ID takes about this much.
const USUAL_CLAIM_BYTES: usize = 60;

/// The [`ClaimKind::Holds`] claims of many [`Claims`] commands, by chunk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Joined {
    /// One for each of the commands, in their order.
    pub(crate) sources: Vec<Source>,
    /// In the order of their first claims.
    pub(crate) chunks: Vec<(Chunk, JoinedClaims)>,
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
/// another kind on, since the log takes no claim whose number is lower than one before it.
pub fn join(batch: &[u8]) -> Option<Vec<u8>> {
    let mut joiner = Joiner::new(batch);
    let (mut rest, mut others, mut delayed_servers) = (batch, Vec::new(), Vec::new());
    while !rest.is_empty() {
        rest = match joiner.read_plain_claims(rest) {
            Some((header, after)) if !delayed_servers.contains(&header.server) => {
                joiner.add(header)?;
                after
            }
            _ => {
                let (command, after) = take_from_bytes(rest).ok()?;
                match command {
                    Command::Claims(it) => delayed_servers.push(it.server),
                    Command::Joined(_) | Command::ClaimsEvenIfDraining(_) => return None,
                    _ => {}
                }
                others.extend_from_slice(&rest[..rest.len() - after.len()]);
                after
            }
        };
    }
    let mut joined = joiner.encode();
    joined.extend_from_slice(&others);
    (joined.len() < batch.len()).then_some(joined)
}

/// It works on the encoded chunks as they are, since decoding them would cost more than joining saves.
struct Joiner<'a> {
    batch: &'a [u8],
    claims_tag: u8,
    holds_tag: u8,
    /// Those of the command that was read last: each number, and where the chunk lies in the batch.
    claims: Vec<(u64, Range<usize>)>,
    sources: Vec<Source>,
    chunks: Vec<(&'a [u8], JoinedClaims)>,
    /// The last place of each chunk among those.
    places: HashTable<u32>,
}

/// The byte with which the encoding of this variant begins.
fn tag_of(variant: &impl Serialize) -> u8 {
    codec::encode(variant)[0]
}

impl<'a> Joiner<'a> {
    fn new(batch: &'a [u8]) -> Joiner<'a> {
        let (server, mark, claims) = (ServerId(0), Mark::default(), Vec::new());
        let most_chunks = batch.len() / USUAL_CLAIM_BYTES;
        Joiner {
            batch,
            claims_tag: tag_of(&Command::Claims(Claims {
                server,
                session: 0,
                disk: 0,
                mark,
                claims,
            })),
            holds_tag: tag_of(&ClaimKind::Holds),
            claims: Vec::new(),
            sources: Vec::new(),
            chunks: Vec::with_capacity(most_chunks),
            places: HashTable::with_capacity(most_chunks),
        }
    }

    /// If this end of the batch begins with claims that can all be joined, returns their header and what
    /// follows them.
    fn read_plain_claims(&mut self, bytes: &'a [u8]) -> Option<(Header, &'a [u8])> {
        let bytes = bytes.strip_prefix(&[self.claims_tag])?;
        let ((header, count), mut rest) = take_from_bytes::<(Header, usize)>(bytes).ok()?;
        self.claims.clear();
        for _ in 0..count {
            let (number, chunk) = take_from_bytes::<u64>(rest).ok()?;
            let (_id, digest) = take_from_bytes::<&[u8]>(chunk).ok()?;
            let (_size, kind) = take_from_bytes::<u32>(digest.get(size_of::<Digest>()..)?).ok()?;
            rest = kind.strip_prefix(&[self.holds_tag])?;
            if self.claims.last().is_some_and(|last| last.0 >= number) {
                return None;
            }
            self.claims
                .push((number, self.batch.len() - chunk.len()..self.batch.len() - kind.len()));
        }
        (count > 0).then_some((header, rest))
    }

    /// Adds the claims that were read last.
    fn add(&mut self, header: Header) -> Option<()> {
        let Joiner { batch, claims, sources, chunks, places, .. } = self;
        let (source, first_number) = (u16::try_from(sources.len()).ok()?, claims.first()?.0);
        sources.push(Source { header, first_number, span: claims.last()?.0 - first_number });
        for (number, range) in claims.drain(..) {
            let (chunk, end) = (&batch[range], chunks.len() as u32);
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

    /// As a [`Command::Joined`] is encoded.
    fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.batch.len());
        let tag = tag_of(&Command::Joined(Joined::default()));
        codec::encode_into(&(tag, &self.sources, self.chunks.len()), &mut bytes);
        for (chunk, claims) in &self.chunks {
            bytes.extend_from_slice(chunk);
            codec::encode_into(claims, &mut bytes);
        }
        bytes
    }
}
