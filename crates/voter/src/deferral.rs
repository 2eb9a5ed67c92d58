//! Letting a chunk's first two claims wait for the third.
//!
//! The three keepers of a chunk never finish at quite the same time. On a log that is not busy, each
//! claim would get an entry of its own, and five fsyncs, although only the third decides anything.
//! The third would often wait for the fsync of the second, too. So the leader holds back a batch that
//! has only such early claims, until a command comes that somebody waits for.
//!
//! This is a guess that affects only timing. A wrong guess, as for a rebuilt copy's single claim,
//! costs [`CLAIM_DEFERRAL`] or less.

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_placement::Command;
use chunkcast_wire::timeouts::{CLAIM_DEFERRAL, SMALL_CLAIM_DEFERRAL};
use chunkcast_wire::{Claim, ClaimKind, Digest, REPLICAS, Time};

const LARGE_CHUNK_BYTES: u32 = 1 << 20;
/// A larger batch shows a busy log, and is proposed without being decoded.
const MAX_BATCH_BYTES: usize = 2 << 10;
const MAX_REMEMBERED_CLAIMS: usize = 256;

#[derive(Default)]
pub(crate) struct Deferral {
    /// The chunk of each recent claim, oldest first.
    recent_claims: VecDeque<Digest>,
    /// How much of the next batch has been looked at.
    inspected_bytes: usize,
    propose_at: Option<Time>,
}

impl Deferral {
    /// When to propose `batch`, which is that of the last call with perhaps more commands appended.
    pub fn propose_at(&mut self, now: Time, batch: &[u8]) -> Time {
        let mut wait = if batch.len() <= MAX_BATCH_BYTES { CLAIM_DEFERRAL } else { Duration::ZERO };
        if !wait.is_zero() {
            for command in Command::read_batch(&batch[self.inspected_bytes..]) {
                match command {
                    Ok(Command::Claims(batch)) => {
                        batch
                            .claims
                            .iter()
                            .for_each(|claim| wait = wait.min(self.count_claim(claim)));
                    }
                    _ => wait = Duration::ZERO,
                }
            }
        }
        self.inspected_bytes = batch.len();
        let latest = now + wait;
        *self.propose_at.insert(self.propose_at.map_or(latest, |at| at.min(latest)))
    }

    pub fn deadline(&self) -> Option<Time> {
        self.propose_at
    }

    /// Call when the batch has left the queue.
    pub fn start_next_batch(&mut self) {
        self.inspected_bytes = 0;
        self.propose_at = None;
    }

    /// Returns how long the claim may wait, which is not at all unless it is too early to decide anything.
    fn count_claim(&mut self, claim: &Claim) -> Duration {
        if self.recent_claims.len() == MAX_REMEMBERED_CLAIMS {
            self.recent_claims.pop_front();
        }
        self.recent_claims.push_back(claim.chunk.digest);
        let claims = self.recent_claims.iter().filter(|&&digest| digest == claim.chunk.digest);
        match matches!(claim.kind, ClaimKind::Holds | ClaimKind::Leftover)
            && claims.count() < REPLICAS
        {
            true if claim.chunk.size >= LARGE_CHUNK_BYTES => CLAIM_DEFERRAL,
            true => SMALL_CLAIM_DEFERRAL,
            false => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{Chunk, ChunkId, Claims, Mark, ServerId};

    use super::*;

    fn claim(content: u8, size: u32) -> Command {
        let chunk =
            Chunk { id: ChunkId::new("run/1").unwrap(), digest: Digest([content; 32]), size };
        let claims = vec![Claim { number: 1, chunk, kind: ClaimKind::Holds }];
        let (server, mark) = (ServerId(0), Mark::default());
        Command::Claims(Claims { server, session: 1, disk: 0, mark, claims })
    }

    /// Appends the commands to one batch, a millisecond apart. Returns how long it waits after each.
    fn waits_ms(deferral: &mut Deferral, commands: &[Command]) -> Vec<u128> {
        let (mut batch, mut now) = (Vec::new(), Time::ZERO);
        deferral.start_next_batch();
        let wait = |command: &Command| {
            now += Duration::from_millis(1);
            command.append_to(&mut batch);
            (deferral.propose_at(now, &batch) - now).as_millis()
        };
        commands.iter().map(wait).collect()
    }

    #[test]
    fn a_batch_waits_until_it_has_some_chunks_third_claim() {
        let mut deferral = Deferral::default();
        let claims = [1, 2, 1, 2, 1, 3].map(|content| claim(content, 4 << 20));
        assert_eq!(waits_ms(&mut deferral, &claims), [10, 9, 8, 7, 0, 0]);
        assert_eq!(waits_ms(&mut deferral, &[claim(2, 4 << 20)]), [0]);
    }

    #[test]
    fn small_chunks_wait_less_and_other_commands_never() {
        for (next, wait_ms) in [(claim(2, 8000), 1), (Command::Expire { through: 1 }, 0)] {
            let waits = waits_ms(&mut Deferral::default(), &[claim(1, 4 << 20), next]);
            assert_eq!(waits, [10, wait_ms]);
        }
    }
}
