//! Choosing the commands of an entry so that few chunks' claims are parted.
//!
//! A leader that is behind gets a chunk's three claims up to hundreds of milliseconds apart, so entries that
//! are cut from one queue join next to nothing. That triples the bytes that it sends, and it falls further behind.
//! So each server's claims wait in a line of their own, and an entry takes from each line as far as the
//! claims there meet their chunks' others. The longer the lines, the better that works.
//!
//! One server's claims keep their order, and so do the clients' commands, which share a line. The lines could have
//! arrived in any order. No other command enters the pool.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::time::Duration;

use ahash::HashSet;
use bytes::Bytes;
use chunkcast_wire::{REPLICAS, ServerId, Time, codec};
use hashbrown::HashTable;

use super::{ClaimReader, Header, USUAL_CLAIM_BYTES, join, take};
use crate::Command;
use crate::fingerprint::fingerprint_of;

/// A claim that would be parted outweighs so many that would not, since waiting costs those only time.
const WEIGHT_OF_A_PARTING: i32 = 2;
/// One line's end can part claims that the others took for whole.
const PASSES: usize = 2;
/// No claim waits for its chunk's others once most of an entry has come so much later.
const MAX_OVERTAKEN: Duration = Duration::from_millis(100);
/// Nor does any if less than one part in so many could go.
const LEAST_PART: usize = 8;
/// At least so many parted chunks are remembered, and at most twice as many.
const REMEMBERED_PARTINGS: usize = 1 << 16;

/// The commands that wait at the leader of a fast log.
#[derive(Default)]
pub struct Pool {
    /// By their claimant. Each with when it came. No line is empty.
    lines: BTreeMap<Option<ServerId>, VecDeque<(Time, Bytes)>>,
    bytes: usize,
    /// When the middle command of the last entry came.
    reached: Time,
    /// The fingerprints of chunks whose later claims have nothing to wait for, the newest first.
    parted: [HashSet<u64>; 2],
}

/// The first commands of a line, and how many of their claims go into the entry.
#[derive(Default)]
struct Front<'a> {
    /// For each command: its header if it has plain claims, and where those end among all.
    commands: Vec<(Option<Header>, usize)>,
    claims: Vec<RawClaim<'a>>,
    /// So many must go, and so many will.
    least: usize,
    taken: usize,
}

struct RawClaim<'a> {
    number: u64,
    chunk: &'a [u8],
    meeting: u32,
}

/// One chunk's claims.
struct Meeting {
    print: u64,
    /// How many go into this entry.
    count: u32,
    was_parted: bool,
}

impl Meeting {
    fn is_whole(&self) -> bool {
        self.was_parted || self.count as usize >= REPLICAS
    }
}

/// An entry, and what it takes out of the pool.
#[derive(Default)]
struct Plan {
    batch: Vec<u8>,
    /// For each line: so many commands go, and this is put back of the last.
    ends: Vec<(usize, Option<Vec<u8>>)>,
    arrivals: Vec<Time>,
    parted: Vec<u64>,
}

impl Pool {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Takes all of the batch, or nothing if it has a command that may depend on its place among others.
    #[must_use]
    pub fn add(&mut self, now: Time, batch: &[u8]) -> bool {
        let (mut reader, mut rest, mut ends) = (ClaimReader::new(), batch, Vec::new());
        while !rest.is_empty() {
            let whole = rest;
            let mut claimant = reader.take_plain_claims(&mut rest).map(|it| it.server);
            if claimant.is_none() {
                rest = whole;
                claimant = match take(&mut rest) {
                    Some(Command::Claims(claims)) => Some(claims.server),
                    Some(
                        Command::Suspect(..)
                        | Command::FollowerGroup { .. }
                        | Command::Withdraw(_)
                        | Command::Readmit { .. },
                    ) => None,
                    _ => return false,
                };
            }
            ends.push((claimant, whole.len() - rest.len()));
        }
        let mut rest = Bytes::copy_from_slice(batch);
        for (claimant, length) in ends {
            self.lines.entry(claimant).or_default().push_back((now, rest.split_to(length)));
        }
        self.bytes += batch.len();
        true
    }

    /// All its commands, in an order in which they could have arrived.
    pub fn into_commands(self) -> impl Iterator<Item = Bytes> {
        self.lines.into_values().flatten().map(|(_, command)| command)
    }

    /// The [joined](join) commands of the next entry. They take `most_bytes` at most, unless one is larger. If
    /// `may_wait`, claims can stay for their chunks' others, but some command always goes.
    pub fn next_batch(&mut self, most_bytes: usize, may_wait: bool) -> Vec<u8> {
        let mut raw_bytes = (REPLICAS * most_bytes).min(self.bytes);
        let Plan { batch, ends, mut arrivals, parted } = loop {
            let plan = self.plan(raw_bytes, may_wait);
            if plan.batch.len() <= most_bytes || raw_bytes <= most_bytes {
                break plan;
            }
            raw_bytes = most_bytes.max(raw_bytes * 2 / 3);
        };
        for (line, (count, rest)) in self.lines.values_mut().zip(ends) {
            let last = line.drain(..count).inspect(|it| self.bytes -= it.1.len()).last();
            if let (Some((came_at, _)), Some(rest)) = (last, rest) {
                self.bytes += rest.len();
                line.push_front((came_at, rest.into()));
            }
        }
        self.lines.retain(|_, line| !line.is_empty());
        arrivals.sort_unstable();
        self.reached = arrivals.get(arrivals.len() / 2).copied().unwrap_or(self.reached);
        if self.parted[0].len() >= REMEMBERED_PARTINGS {
            self.parted = [HashSet::default(), std::mem::take(&mut self.parted[0])];
        }
        self.parted[0].extend(parted);
        batch
    }

    /// How many commands of each line to consider, so that all have equal parts of `raw_bytes`.
    fn shares(&self, raw_bytes: usize) -> Vec<usize> {
        let lines = Vec::from_iter(self.lines.values());
        let firsts = lines.iter().enumerate().map(|(place, line)| Reverse((0, line[0].0, place)));
        let (mut turns, mut counts, mut total) =
            (BinaryHeap::from_iter(firsts), vec![0; lines.len()], 0);
        while let Some(Reverse((share, _, place))) = turns.pop() {
            let length = lines[place][counts[place]].1.len();
            if total > 0 && total + length > raw_bytes {
                break;
            }
            (total, counts[place]) = (total + length, counts[place] + 1);
            let next = lines[place].get(counts[place]);
            turns.extend(next.map(|(came_at, _)| Reverse((share + length, *came_at, place))));
        }
        counts
    }

    fn plan(&self, raw_bytes: usize, may_wait: bool) -> Plan {
        let (mut fronts, mut meetings) = self.read_fronts(raw_bytes);
        if may_wait {
            keep_back_ends(&mut fronts, &mut meetings);
        }
        let (reader, mut plan) = (ClaimReader::new(), Plan::default());
        plan.batch.reserve(raw_bytes);
        for (line, Front { commands, claims, taken, .. }) in self.lines.values().zip(fronts) {
            let (mut first, mut count, mut rest) = (0, 0, None);
            for ((came_at, bytes), (header, end)) in line.iter().zip(commands) {
                match header {
                    _ if end <= taken => plan.batch.extend_from_slice(bytes),
                    Some(header) if first < taken => {
                        plan.batch.extend(reader.command(header, &claims[first..taken]));
                        rest = Some(reader.command(header, &claims[taken..end]));
                    }
                    _ => break,
                }
                plan.arrivals.push(*came_at);
                (first, count) = (end, count + 1);
            }
            plan.ends.push((count, rest));
        }
        let parted = meetings.iter().filter(|it| it.count > 0 && !it.is_whole());
        plan.parted.extend(parted.map(|it| it.print));
        Plan { batch: join(&plan.batch).unwrap_or(plan.batch), ..plan }
    }

    fn read_fronts(&self, raw_bytes: usize) -> (Vec<Front<'_>>, Vec<Meeting>) {
        let (mut reader, mut fronts, mut meetings) = (ClaimReader::new(), Vec::new(), Vec::new());
        // Two chunks with one fingerprint would only be taken for better joined than they are.
        let mut places = HashTable::<(u64, u32)>::with_capacity(raw_bytes / USUAL_CLAIM_BYTES / 2);
        for (line, share) in self.lines.values().zip(self.shares(raw_bytes)) {
            let mut front = Front::default();
            for (came_at, bytes) in line.range(..share) {
                let header = reader.take_plain_claims(&mut &bytes[..]);
                for &(number, chunk) in reader.claims.iter().filter(|_| header.is_some()) {
                    let print = fingerprint_of(chunk);
                    let entry =
                        places.entry(print, |it| it.0 == print, |it| it.0).or_insert_with(|| {
                            let was_parted = self.parted.iter().any(|it| it.contains(&print));
                            meetings.push(Meeting { print, count: 0, was_parted });
                            (print, meetings.len() as u32 - 1)
                        });
                    let meeting = entry.get().1;
                    meetings[meeting as usize].count += 1;
                    front.claims.push(RawClaim { number, chunk, meeting });
                }
                front.taken = front.claims.len();
                front.commands.push((header, front.taken));
                if header.is_none() || self.reached - *came_at >= MAX_OVERTAKEN {
                    front.least = front.taken;
                }
            }
            fronts.push(front);
        }
        (fronts, meetings)
    }
}

/// Ends each front where the most of its claims are whole, unless that leaves next to nothing.
fn keep_back_ends(fronts: &mut [Front], meetings: &mut [Meeting]) {
    let all = fronts.iter().map(|it| it.taken).sum::<usize>();
    for _ in 0..PASSES {
        let ends = Vec::from_iter(fronts.iter().map(|front| front.best_end(meetings)));
        if ends.iter().sum::<usize>() * LEAST_PART < all {
            return;
        }
        for (front, end) in fronts.iter_mut().zip(ends) {
            front.claims[end..front.taken]
                .iter()
                .for_each(|it| meetings[it.meeting as usize].count -= 1);
            front.taken = end;
        }
    }
}

impl Front<'_> {
    fn best_end(&self, meetings: &[Meeting]) -> usize {
        let (mut score, mut best) = (0, (0, self.least));
        for (end, claim) in (self.least + 1..).zip(&self.claims[self.least..self.taken]) {
            score +=
                if meetings[claim.meeting as usize].is_whole() { 1 } else { -WEIGHT_OF_A_PARTING };
            best = best.max((score, end));
        }
        best.1
    }
}

impl ClaimReader<'_> {
    /// The reverse of [`Self::take_plain_claims`].
    fn command(&self, header: Header, claims: &[RawClaim]) -> Vec<u8> {
        let mut command = vec![self.claims_tag];
        codec::encode_into(&(header, claims.len()), &mut command);
        for RawClaim { number, chunk, .. } in claims {
            codec::encode_into(number, &mut command);
            command.extend_from_slice(chunk);
            command.push(self.holds_tag);
        }
        command
    }
}

#[cfg(test)]
mod tests;
