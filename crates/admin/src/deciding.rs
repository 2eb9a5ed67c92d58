//! `recover --adopt` and `--reopen`: giving up what is missing under one prefix.

use std::collections::VecDeque;

use chunkcast_wire::{
    ChunkId, Decision, Doubt, Fact, MAX_STEP_IDS, Record, RecoveryRequest, RecoveryStage,
    RecoveryStep, Refusal, Reply, Request, Scope, SignedDecision, Version, VoterCertificateSigner,
    WITHHELD_DIGEST, links_before,
};

/// A core with no I/O. Send each [`Self::request`] to a voter that has a leader, as often as it takes to get
/// a reply. It may be given up at any point, and be run again.
pub struct Deciding {
    prefix: String,
    closes: bool,
    step: Step,
    /// The log's count when the search began. A decision is refused if a late server has changed it.
    adopted: u64,
    doubts: Vec<Doubt>,
    /// What earlier decisions have left writable under the prefix.
    reopened: Vec<Scope>,
    run_depth: u8,
    decided: Vec<Scope>,
}

enum Step {
    Version,
    /// Old marks that wait for missing disks make their records first, so that no filler takes their IDs.
    GivingUpRivals,
    Catalogue {
        from: u64,
    },
    Status,
    Doubts,
    /// Once the records after this ID are listed, `mends` is sent.
    Listing {
        after: Option<ChunkId>,
        mends: VecDeque<RecoveryStep>,
        is_last: bool,
    },
    Deciding(Vec<Scope>),
}

impl Deciding {
    /// With `closes`, each doubtful or reopened root under the prefix is closed to new IDs, and all others stay
    /// writable. Without it, all under the prefix becomes writable that is not sealed.
    pub fn new(prefix: String, closes: bool) -> Deciding {
        Deciding {
            prefix,
            closes,
            step: Step::Version,
            reopened: Vec::new(),
            run_depth: 0,
            adopted: 0,
            doubts: Vec::new(),
            decided: Vec::new(),
        }
    }

    /// Whether the log was found ready. A refusal leads back to the steps before that.
    pub fn has_begun(&self) -> bool {
        matches!(self.step, Step::Doubts | Step::Listing { .. } | Step::Deciding(_))
    }

    /// The scopes whose decisions are firm.
    pub fn decided(&self) -> &[Scope] {
        &self.decided
    }

    /// What was reopened under the prefix and is not closed again, since it may have any number of new runs.
    pub fn left_open(&self) -> impl Iterator<Item = &Scope> {
        self.reopened.iter().filter(|it| !self.lies_in_one_root(it))
    }

    fn lies_in_one_root(&self, ids: &Scope) -> bool {
        self.run_depth > 0 && Scope::root_of(&ids.prefix, self.run_depth).contains(ids.borrowed())
    }

    /// A decision replaces those within it.
    fn on_earlier_decision(&mut self, Decision { scope, closes }: &Decision) {
        if let Some(shared) = scope.borrowed().shared_with(Scope::under(&self.prefix)) {
            self.reopened.retain(|it| !shared.contains(it.borrowed()));
            self.reopened.extend((!closes).then(|| shared.owned()));
        }
    }

    /// `None` once all is decided.
    pub fn request(&self, signer: &dyn VoterCertificateSigner) -> Option<Request> {
        let prefix = self.prefix.clone();
        Some(match &self.step {
            Step::Version => Request::Versions,
            Step::GivingUpRivals => Request::Recovery(RecoveryRequest::Step(
                RecoveryStep::GiveUpRivals(Scope::under(&prefix).owned()),
            )),
            &Step::Catalogue { from } => Request::Catalogue { from },
            Step::Status => Request::Status,
            Step::Doubts => Request::Doubts { prefix, after: self.doubts.last().cloned() },
            Step::Listing { after, mends, .. } => match mends.front() {
                Some(mend) => Request::Recovery(RecoveryRequest::Step(mend.clone())),
                None => Request::ListKnown { prefix, after: after.clone() },
            },
            Step::Deciding(scopes) => {
                let decision = Decision { scope: scopes.last()?.clone(), closes: self.closes };
                let signature = signer.sign(&decision.statement(signer.cluster()));
                let decision =
                    SignedDecision { decision, certificate: signer.certificate(), signature };
                Request::Decide { decision, adopted: self.adopted }
            }
        })
    }

    /// After an error the caller should pause, and go on unless it is [`Refusal::Denied`]. It is
    /// [`Refusal::Doubtful`] while a server that is in touch has yet to report.
    pub fn on_reply(&mut self, reply: Reply) -> Result<(), Refusal> {
        let after_rivals = if self.closes { Step::Catalogue { from: 0 } } else { Step::Status };
        match (&mut self.step, reply) {
            (Step::Version, Reply::Versions(it)) if it.active >= Version::SECOND => {
                self.step = Step::GivingUpRivals
            }
            (Step::Version, Reply::Versions(_)) | (Step::GivingUpRivals, Reply::Done) => {
                self.step = after_rivals
            }
            (Step::Catalogue { .. }, Reply::Catalogue { page, .. }) if page.is_empty() => {
                self.step = Step::Status
            }
            (Step::Catalogue { from }, Reply::Catalogue { page, .. }) => {
                *from += page.len() as u64;
                for entry in &page {
                    if let Fact::Decision(it) = &entry.fact {
                        self.on_earlier_decision(&it.decision);
                    }
                }
            }
            (Step::Status, Reply::Status(status)) if status.leader.is_some() => {
                match status.custody.recovery {
                    // A log that `init` made has lost nothing, and nothing is closed.
                    None => self.step = Step::Deciding(Vec::new()),
                    Some(it) if it.stage == RecoveryStage::Complete && it.reporting.is_empty() => {
                        (self.adopted, self.doubts, self.step) =
                            (it.adopted, Vec::new(), Step::Doubts);
                        self.run_depth = it.run_depth;
                    }
                    Some(_) => return Err(Refusal::Doubtful),
                }
            }
            (Step::Doubts, Reply::Doubts(page)) if page.is_empty() => {
                self.step = Step::Listing { after: None, mends: VecDeque::new(), is_last: false };
            }
            (Step::Doubts, Reply::Doubts(page)) => self.doubts.extend(page),
            (Step::Listing { after, mends, is_last }, Reply::Listed { records, more }) => {
                *mends = mends_for(&records, after.as_ref(), &self.prefix, self.closes);
                (*after, *is_last) = (records.last().map(|it| it.chunk.id.clone()), !more);
            }
            (Step::Listing { mends, .. }, Reply::Done) => drop(mends.pop_front()),
            (Step::Deciding(scopes), Reply::Done) => self.decided.extend(scopes.pop()),
            (_, Reply::Refused(Refusal::Doubtful)) => {
                (self.step, self.reopened) = (Step::Version, Vec::new());
                return Err(Refusal::Doubtful);
            }
            (_, Reply::Refused(refusal)) => return Err(refusal),
            _ => return Err(Refusal::Unavailable),
        }
        if matches!(&self.step, Step::Listing { mends, is_last: true, .. } if mends.is_empty()) {
            self.step = Step::Deciding(self.scopes());
        }
        Ok(())
    }

    /// None lies within another.
    fn scopes(&self) -> Vec<Scope> {
        let asked = Scope::under(&self.prefix);
        if !self.closes {
            return vec![asked.owned()];
        }
        let mut scopes =
            Vec::from_iter(self.doubts.iter().filter_map(|it| it.scope().shared_with(asked)));
        let reopened = self.reopened.iter().filter(|it| self.lies_in_one_root(it));
        scopes.extend(reopened.map(Scope::borrowed));
        scopes.sort_by_key(|it| (it.prefix, std::cmp::Reverse(it.reach)));
        scopes.dedup_by(|later, kept| kept.contains(*later));
        scopes.into_iter().rev().map(Scope::owned).collect()
    }
}

/// The names with no record before the packs of a page of records, which follows the ID `after`.
pub fn gaps_among<'a>(
    page: &'a [Record],
    after: Option<&'a ChunkId>,
) -> impl Iterator<Item = ChunkId> {
    let ids = page.iter().map(|it| &it.chunk.id);
    let with_previous = ids.clone().zip([after].into_iter().chain(ids.map(Some)));
    with_previous
        .flat_map(|(id, previous)| links_before(id).take_while(move |link| Some(link) != previous))
}

/// What a page of records needs before its missing IDs are given up.
///
/// The first free name ends a series' chain, so a lost pack would hide all packs after it. An empty chunk takes
/// its place. And earlier releases made records for the IDs that they withheld, which only `--adopt` settles.
fn mends_for(
    page: &[Record],
    after: Option<&ChunkId>,
    prefix: &str,
    adopts: bool,
) -> VecDeque<RecoveryStep> {
    let gaps = gaps_among(page, after).filter(|link| link.as_str().starts_with(prefix));
    let withheld = page.iter().filter(|it| adopts && it.chunk.digest == WITHHELD_DIGEST);
    let (gaps, withheld) =
        (Vec::from_iter(gaps), Vec::from_iter(withheld.map(|it| it.chunk.id.clone())));
    let fills = gaps.chunks(MAX_STEP_IDS).map(|it| RecoveryStep::FillGaps(it.into()));
    fills
        .chain(withheld.chunks(MAX_STEP_IDS).map(|it| RecoveryStep::AdoptWithheld(it.into())))
        .collect()
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{Chunk, Placement, Reach};

    use super::*;

    fn link(block: u32, link: u32) -> ChunkId {
        format!("run/series.pack.{block:015}.000.{link:06}").parse().unwrap()
    }

    #[test]
    fn every_free_name_before_a_known_pack_is_filled_across_pages() {
        let record = |id| Record::new(Chunk::of(id, b"pack").unwrap(), Placement::EVICTED);
        let page = [link(0, 4), link(0, 5), link(9, 1)].map(record);
        let gaps = vec![link(0, 3), link(0, 2), link(9, 0)];
        assert_eq!(
            mends_for(&page, Some(&link(0, 1)), "run/", true),
            [RecoveryStep::FillGaps(gaps)]
        );
    }

    #[test]
    fn adopting_closes_a_run_that_was_reopened_but_not_all_runs_to_come() {
        let after = |prefix: &str, earlier: &[(&str, bool)]| {
            let mut deciding = Deciding { run_depth: 2, ..Deciding::new(prefix.into(), true) };
            for &(prefix, closes) in earlier {
                let scope = Scope::under(prefix).owned();
                deciding.on_earlier_decision(&Decision { scope, closes });
            }
            (deciding.scopes(), deciding.left_open().count())
        };
        let run = vec![Scope::under("mx/run7/").owned()];
        assert_eq!(after("mx/run7/", &[("mx/", false)]), (run.clone(), 0));
        assert_eq!(after("mx/", &[("mx/run7/", false), ("other/run/", false)]), (run, 0));
        assert_eq!(after("mx/run7/", &[("mx/", false), ("mx/run7/", true)]), (vec![], 0));
        assert_eq!(after("mx/", &[("", false)]), (vec![], 1));
    }

    #[test]
    fn adopting_closes_only_what_is_doubtful_under_its_prefix() {
        let root = |id| Doubt::Root(Scope::root_of(id, 1).owned());
        let withheld = |id: &str| Doubt::Withheld(id.parse().unwrap());
        let doubts = vec![root("frame"), root("run1/0"), withheld("run1/7"), withheld("run2/7")];
        let scopes = |prefix: &str, closes| {
            Deciding { doubts: doubts.clone(), ..Deciding::new(prefix.into(), closes) }.scopes()
        };
        let flat = Scope { prefix: "run", reach: Reach::Flat };
        assert_eq!(
            scopes("run", true),
            [Scope::one("run2/7"), Scope::under("run1/"), flat].map(Scope::owned)
        );
        assert_eq!(scopes("run1/a/", true), [Scope::under("run1/a/").owned()]);
        assert_eq!(
            (scopes("new/", true), scopes("", false)),
            (vec![], vec![Scope::under("").owned()])
        );
    }
}
