//! Following the log's retirements, and deleting only what an admin has signed for.
//!
//! Each disk records how far it has carried out the catalogue's firm orders. So a server needs no memory
//! of retired runs, and a restart costs nothing however many there are. For each page of them, the server
//!
//! 1. saves the log's position;
//! 2. looks in its index for a copy under each retirement, which most servers do not have;
//! 3. if there is one, verifies the signature, and only then deletes. After `recover`, an eviction
//!    deletes only what [`Sifting`] allows.
//!
//! One retirement is handled at a time and each waits for a disk job, so a long backlog of
//! signatures never holds up the server's thread. A copy that is stored after its run was swept is
//! never marked committed: the log releases its claim, and it is freed like any other such copy.

mod sifting;

use std::collections::{BTreeMap, VecDeque};

use chunkcast_store::{Copy, Job};
use chunkcast_wire::timeouts::REPEAT_CATALOGUE_REQUEST;
use chunkcast_wire::{
    CatalogueEntry, Chunk, ChunkId, Digest, Fact, Founding, Retirable, RetirementVerifier, Run,
    Time,
};

use self::sifting::{Sifted, Sifting};
use super::copies::{Copies, Want};
use super::jobs::{Jobs, Purpose};
use super::log_binding::LogBindings;
use super::purge::Purge;

/// Enough to find all the rival contents of one ID.
const COPIES_LOOKED_AT: usize = 64;
/// Further retirements that fail verification are logged and not carried out, but not counted.
const MAX_UNVERIFIED: usize = 4096;

pub struct Retirements {
    verifier: RetirementVerifier,
    /// The number of the first entry in `page`, or of the next to fetch.
    next: u64,
    page: VecDeque<CatalogueEntry>,
    step: Step,
    /// When to look again, after the index could not be read.
    repeat_at: Time,
    /// The log that the disks are bound to.
    log: Founding,
    /// Of the first retirement of the page, whose signature is verified.
    sifting: Option<Sifting>,
    /// Retirements under which copies are kept, as for want of a valid signature: their number, and how
    /// many copies were seen. The saved cursor stays below them, so that a restart finds them again.
    unverified: BTreeMap<Retirable, (u64, u64)>,
    /// The first that a full disk may not have taken on yet. The saved cursor stays there too.
    refused_from: Option<u64>,
    /// The last [`Fact::EvictedWhole`], with its number.
    whole: Option<(u64, Run, u16)>,
}

/// For the first retirement of the page.
enum Step {
    New,
    Looking,
    /// The index is being read for a retirement that is no longer wanted.
    Abandoned,
    /// These copies are being freed, or else those of a run by the [`Purge`].
    Deleting(Vec<Chunk>),
}

impl Retirements {
    pub fn new(verifier: RetirementVerifier, swept: u64) -> Retirements {
        Retirements {
            verifier,
            next: swept,
            page: VecDeque::new(),
            step: Step::New,
            repeat_at: Time::ZERO,
            log: Founding::LEGACY,
            sifting: None,
            unverified: BTreeMap::new(),
            refused_from: None,
            whole: None,
        }
    }

    /// A successor log numbers its retirements anew.
    pub fn start_over(&mut self) {
        let listing = matches!(self.step, Step::Looking | Step::Abandoned);
        let step = if listing { Step::Abandoned } else { Step::New };
        *self = Retirements { step, ..Retirements::new(self.verifier.clone(), 0) };
    }

    /// Whether every retirement that has arrived is carried out.
    pub fn is_idle(&self) -> bool {
        self.page.is_empty() && self.refused_from.is_none()
    }

    /// At least so many copies are kept although their run is retired or evicted.
    pub fn copies_kept(&self) -> u64 {
        self.unverified.values().map(|(_, copies)| copies).sum()
    }

    /// An operator has had those copies deleted.
    pub fn forget_unverified(&mut self) {
        self.unverified.clear();
    }

    /// The number of the entry that is wanted next, if a page could be taken now.
    pub fn next_to_fetch(&self) -> Option<u64> {
        self.page.is_empty().then_some(self.next)
    }

    /// No copy is left under any order below this number.
    pub fn swept(&self) -> u64 {
        let unverified = self.unverified.values().map(|&(number, _)| number);
        unverified.chain(self.refused_from).fold(self.resume_at(), u64::min)
    }

    /// Where a restart must begin to carry out the first order of the page.
    fn resume_at(&self) -> u64 {
        self.whole.as_ref().map(|it| it.0).filter(|it| it + 1 == self.next).unwrap_or(self.next)
    }

    /// The entries are firm.
    pub fn on_page(&mut self, first: u64, page: Vec<CatalogueEntry>) {
        if Some(first) == self.next_to_fetch() {
            (self.page, self.repeat_at) = (page.into(), Time::ZERO);
        }
    }

    pub fn poll(
        &mut self,
        now: Time,
        log_bindings: &LogBindings,
        purge: &Purge,
        copies: &Copies,
        jobs: &mut Jobs,
    ) {
        if let Step::Deleting(chunks) = &self.step
            && purge.takes_more()
            && !chunks.iter().any(|chunk| copies.in_progress(chunk))
        {
            self.refused_from.get_or_insert(self.resume_at());
            match self.sifting {
                Some(_) => self.step = Step::New,
                None => self.advance(),
            }
        }
        self.refused_from.take_if(|_| purge.is_idle());
        let frees_nothing = |it: &mut CatalogueEntry| {
            it.fact.order().is_none_or(|it| !it.target.stage().is_freed())
        };
        while let Some(entry) = self.page.pop_front_if(frees_nothing) {
            if let Fact::EvictedWhole { run, since } = entry.fact {
                self.whole = Some((self.next, run, since));
            }
            self.next += 1;
        }
        if let (Step::New, Some(retirement)) =
            (&self.step, self.page.front().and_then(|it| it.fact.order()))
            && now >= self.repeat_at
        {
            let id = ChunkId::new(retirement.target.name()).expect("a target's name is an ID");
            // No bytes have this digest, so it sorts before every copy with the ID.
            let after = Some(Chunk { id, digest: Digest([0; 32]), size: 0 });
            let first = Job::List { after, limit: COPIES_LOOKED_AT };
            jobs.submit(self.sifting.as_ref().map_or(first, Sifting::job), Purpose::Retirement);
            self.log = log_bindings.founding().unwrap_or(Founding::LEGACY);
            self.step = Step::Looking;
        }
    }

    /// `listed` is `None` if the index could not be read.
    pub fn on_listed(
        &mut self,
        now: Time,
        listed: Option<Vec<Copy>>,
        purge: &mut Purge,
        copies: &mut Copies,
        jobs: &mut Jobs,
    ) {
        let wanted = matches!(std::mem::replace(&mut self.step, Step::New), Step::Looking);
        let Some(retirement) = self.page.front().filter(|_| wanted).and_then(|it| it.fact.order())
        else {
            return;
        };
        let Some(listed) = listed else {
            self.repeat_at = now + REPEAT_CATALOGUE_REQUEST;
            return;
        };
        let target = retirement.target.clone();
        if let Some(sifting) = &mut self.sifting {
            let sifted = sifting.on_listed(listed, copies);
            return self.on_sifted(target, sifted, purge, copies, jobs);
        }
        let chunks = listed.into_iter().map(|copy| copy.chunk);
        let held: Vec<Chunk> = chunks.filter(|chunk| target.covers(chunk.id.as_str())).collect();
        if held.is_empty() {
            return self.advance();
        }
        if !self.verifier.verify(retirement) {
            tracing::error!(%target, "keeping copies whose retirement has no valid signature");
            self.count_kept(target, held.len() as u64);
            return self.advance();
        }
        self.unverified.retain(|earlier, _| !target.covers(earlier.name()));
        self.step = match target {
            Retirable::Run(run) => {
                purge.start(run);
                Step::Deleting(Vec::new())
            }
            Retirable::Step(ref eviction) if self.log.recoveries > 0 => {
                let log = target.comparison().map_or(self.log, |it| it.log);
                let whole = self.whole.as_ref().filter(|it| it.1 == *eviction.run());
                self.sifting =
                    Some(Sifting::new(eviction.run().clone(), log, whole.map(|it| it.2)));
                Step::New
            }
            Retirable::Step(eviction) => {
                purge.start(eviction.run().clone());
                Step::Deleting(Vec::new())
            }
            Retirable::Chunk(_) => {
                held.iter().for_each(|chunk| copies.want(chunk.clone(), Want::Discard, jobs));
                Step::Deleting(held)
            }
        };
    }

    fn on_sifted(
        &mut self,
        target: Retirable,
        sifted: Sifted,
        purge: &mut Purge,
        copies: &mut Copies,
        jobs: &mut Jobs,
    ) {
        match sifted {
            Sifted::Page(freed) => {
                freed.iter().for_each(|chunk| copies.want(chunk.clone(), Want::Discard, jobs));
                self.step = Step::Deleting(freed);
                return;
            }
            Sifted::AllKnown(run) => purge.start(run),
            Sifted::Kept(0) => {}
            Sifted::Kept(count) => self.count_kept(target, count),
        }
        (self.sifting, self.step) = (None, Step::Deleting(Vec::new()));
    }

    fn count_kept(&mut self, target: Retirable, copies: u64) {
        if self.unverified.len() < MAX_UNVERIFIED {
            let number = self.resume_at();
            self.unverified.entry(target).or_insert((number, copies));
        }
    }

    fn advance(&mut self) {
        self.page.pop_front();
        self.next += 1;
        self.step = Step::New;
    }
}

#[cfg(test)]
mod tests;
