//! Which copies an eviction may free, in a cluster that has been through `recover`.
//!
//! An archive was compared with the records of one log. A server or a disk that was away may hold the
//! last copy of a chunk that this log never heard of. Each log marks the copies that it knows with
//! generations of its own, so only those with that log's mark are freed, and those that a seal's count
//! vouches for.

use chunkcast_store::{Copy, Job};
use chunkcast_wire::{Chunk, Digest, Founding, Placement, Run};

use crate::core::copies::Copies;

const PAGE_COPIES: usize = 1024;
/// Successors that the first releases founded count their generations from the base, whatever their
/// nonce. No chunk is expected to have had more placements than this.
const UNSPREAD_GENERATIONS: u32 = 64;

/// A walk over the copies of one run. If it meets one that must stay, it begins again and frees the
/// others singly.
pub struct Sifting {
    run: Run,
    log: Founding,
    /// See [`Fact::EvictedWhole`](chunkcast_wire::Fact).
    whole_since: Option<u16>,
    after: Option<Chunk>,
    /// How many marked copies stay, once the second walk has begun. [`Copies`] counts the unmarked.
    kept: Option<u64>,
}

pub enum Sifted {
    /// Free these, and list the next page.
    Page(Vec<Chunk>),
    AllKnown(Run),
    Kept(u64),
}

fn is_of(log: Founding, generation: u32) -> bool {
    let end = log.successor(0).map_or(u32::MAX, Founding::counter_base);
    (log.first_generation()..end).contains(&generation)
        || generation.wrapping_sub(log.counter_base()) < UNSPREAD_GENERATIONS
}

impl Sifting {
    pub fn new(run: Run, log: Founding, whole_since: Option<u16>) -> Sifting {
        Sifting { run, log, whole_since, after: None, kept: None }
    }

    /// A later log than the one that compared the archive may have adopted more.
    fn is_counted(&self, mark: Placement) -> bool {
        let counted = self.whole_since.map(|since| since..self.log.recoveries);
        mark != Placement::SUPERSEDED && counted.is_some_and(|it| it.contains(&mark.recoveries()))
    }

    pub fn job(&self) -> Job {
        let start = || Chunk { id: self.run.first_id(), digest: Digest([0; 32]), size: 0 };
        Job::List { after: Some(self.after.clone().unwrap_or_else(start)), limit: PAGE_COPIES }
    }

    pub fn on_listed(&mut self, mut listed: Vec<Copy>, copies: &Copies) -> Sifted {
        listed.retain(|it| it.chunk.id.as_str().starts_with(self.run.prefix()));
        let Some(last) = listed.last() else {
            return self.kept.map_or(Sifted::AllKnown(self.run.clone()), Sifted::Kept);
        };
        self.after = Some(last.chunk.clone());
        let (known, others): (Vec<_>, Vec<_>) = listed.into_iter().partition(|copy| {
            let in_memory =
                copies.unnoted_record(&copy.chunk.id).filter(|it| it.chunk == copy.chunk);
            let mark = in_memory.map(|it| it.placement).or(copy.noted);
            mark.is_some_and(|it| is_of(self.log, it.generation) || self.is_counted(it))
        });
        let Some(kept) = &mut self.kept else {
            if !others.is_empty() {
                (self.after, self.kept) = (None, Some(0));
            }
            return Sifted::Page(Vec::new());
        };
        for copy in others.iter().filter(|it| it.noted.is_some()) {
            tracing::error!(id = %copy.chunk.id, "keeping a copy that its archive may lack");
            *kept += 1;
        }
        Sifted::Page(known.into_iter().map(|it| it.chunk).collect())
    }
}
