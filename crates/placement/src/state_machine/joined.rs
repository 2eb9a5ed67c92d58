//! Applying the claims that the leader has [joined](crate::joined).

use std::io;

use chunkcast_wire::{Chunk, ClaimKind};

use super::StateMachine;
use super::claims::Claimant;
use crate::joined::{Joined, Source};
use crate::pending::PendingClaim;
use crate::{Notice, Records, count_distinct};

/// A source whose session is open.
struct OpenSource {
    claimant: Claimant,
    first_number: u64,
    /// The highest number that the log had seen before. Claims up to it are late duplicates.
    seen: Option<u64>,
}

impl StateMachine {
    pub(super) fn joined_claims(
        &mut self,
        joined: &Joined,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<()> {
        let mut open = |&Source { header, first_number, span }| {
            let claimant = self.claimant(header, notices)?;
            let account = self.accounts.get_mut(&header.server)?;
            let seen = account.claimed;
            account.accept(first_number.saturating_add(span));
            Some(OpenSource { claimant, first_number, seen })
        };
        let sources = Vec::from_iter(joined.sources.iter().map(&mut open));
        // A claim can end another server's session, so each is looked up when its turn comes.
        let new_claim = |log: &StateMachine, &(place, above): &(u16, u64)| {
            let OpenSource { claimant, first_number, seen } =
                sources.get(usize::from(place))?.as_ref()?;
            let number = first_number.checked_add(above).filter(|&it| Some(it) > *seen)?;
            log.session(claimant.holder.server).1.then_some((claimant, number))
        };
        for (chunk, claims) in joined.chunks() {
            if let [a, b, c] = &claims[..]
                && let (Some(first), Some(second), Some(third)) =
                    (new_claim(self, a), new_claim(self, b), new_claim(self, c))
                && count_distinct([first, second, third].map(|it| it.0.holder.server)) == 3
                && let (Some(second), Some(third)) =
                    (self.as_companion(second, &chunk), self.as_companion(third, &chunk))
            {
                let claim = (first.1, &chunk, ClaimKind::Holds);
                if !self.claim(first.0, claim, Some(&[second, third]), records, notices)? {
                    self.claim_each(&chunk, &claims[1..], new_claim, records, notices)?;
                }
            } else {
                self.claim_each(&chunk, &claims, new_claim, records, notices)?;
            }
        }
        Ok(())
    }

    fn claim_each<'a>(
        &mut self,
        chunk: &Chunk,
        claims: &[(u16, u64)],
        new_claim: impl Fn(&StateMachine, &(u16, u64)) -> Option<(&'a Claimant, u64)>,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<()> {
        for claim in claims {
            if let Some((claimant, number)) = new_claim(self, claim) {
                self.claim(claimant, (number, chunk, ClaimKind::Holds), None, records, notices)?;
            }
        }
        Ok(())
    }

    /// The claim, if nothing about its server keeps it from counting wherever the first claim counts.
    #[inline]
    fn as_companion(&self, (by, number): (&Claimant, u64), chunk: &Chunk) -> Option<PendingClaim> {
        let is_replaced = self.replaced.get(&by.holder.server).is_some_and(|it| it.contains(chunk));
        (!by.is_draining && !by.is_in_doubt && !is_replaced)
            .then(|| by.pending(number, chunk, self.index))
    }
}

#[cfg(test)]
mod tests;
