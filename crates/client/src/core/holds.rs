//! Telling the voters which runs this client holds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chunkcast_links::Attachment;
use chunkcast_wire::{
    ChunkId, HoldPage, Holds, MAX_HOLD_PAGES, MAX_TOLD_HOLDS, Message, NetOut, Run, StreamId, Time,
    Version,
};

/// A client that takes and drops a hold for each small file tells the voters no more often.
const LEAST_GAP: Duration = Duration::from_millis(100);
/// A writer whose put has failed is still using its run, for this long or until it gets through.
const RETRY_WITHIN: Duration = Duration::from_secs(30);
/// Beyond so many, the run that comes last by name goes without.
const MAX_REFUSED_RUNS: usize = 4096;

/// Each change sends a page through the log, so it is small.
const PAGE_NAMES: usize = 32;
/// The last page is for the holds beyond these, which become one prefix.
const MAX_EXACT_NAMES: usize = (MAX_HOLD_PAGES as usize - 1) * PAGE_NAMES;

#[derive(Default)]
pub struct OwnHolds {
    counts: BTreeMap<Run, usize>,
    /// The runs whose last write has failed, and when those holds end.
    refused: BTreeMap<Run, Time>,
    /// None of them ends before this.
    next_end_at: Time,
    has_changed: bool,
    next_change_at: Time,
    pages: Pages,
    /// In version 1: what every voter is to know, and the streams that have carried it.
    told: Holds,
    told_on: BTreeSet<StreamId>,
}

/// What the log is to have.
#[derive(Default)]
struct Pages {
    client: u64,
    serial: u64,
    pages: BTreeMap<u16, Holds>,
    /// Those that the voter in use has yet to hear.
    untold: BTreeSet<u16>,
    told_on: Option<StreamId>,
}

impl Pages {
    fn set(&mut self, mut wanted: Holds) {
        let beyond = Holds { prefixes: std::mem::take(&mut wanted.prefixes), ..Holds::default() };
        for (&number, page) in &mut self.pages {
            if page.runs.extract_if(.., |it| !wanted.runs.remove(it)).count() > 0 {
                self.untold.insert(number);
            }
        }
        let mut number = 0;
        for run in wanted.runs {
            while self.pages.get(&number).is_some_and(|it| it.count() >= PAGE_NAMES) {
                number += 1;
            }
            self.pages.entry(number).or_default().runs.insert(run);
            self.untold.insert(number);
        }
        let last = MAX_HOLD_PAGES - 1;
        if self.pages.get(&last).unwrap_or(&Holds::default()) != &beyond {
            self.pages.insert(last, beyond);
            self.untold.insert(last);
        }
    }

    /// Another voter is told every page, and answers for them from then on.
    fn tell(&mut self, stream: Option<StreamId>, net: &mut NetOut) {
        if std::mem::replace(&mut self.told_on, stream) != stream {
            self.untold.extend(self.pages.keys());
        }
        let Some(stream) = stream else { return };
        for number in std::mem::take(&mut self.untold) {
            self.serial += 1;
            let (client, serial, holds) = (self.client, self.serial, self.pages[&number].clone());
            net.send(
                stream,
                Message::HoldPage(Box::new(HoldPage { client, number, serial, holds })),
            );
        }
    }
}

impl OwnHolds {
    pub fn new(seed: u64) -> OwnHolds {
        OwnHolds { pages: Pages { client: seed, ..Pages::default() }, ..OwnHolds::default() }
    }

    pub fn take(&mut self, run: Run) {
        *self.counts.entry(run).or_default() += 1;
        self.has_changed = true;
    }

    pub fn release(&mut self, run: &Run) {
        match self.counts.get_mut(run) {
            Some(count @ 2..) => *count -= 1,
            _ => self.has_changed |= self.counts.remove(run).is_some(),
        }
    }

    pub fn on_refused(&mut self, now: Time, id: &ChunkId) {
        let Some(run) = Run::around(id) else { return };
        self.has_changed |= self.refused.insert(run, now + RETRY_WITHIN).is_none();
        self.next_end_at = self.next_end_at.min(now + RETRY_WITHIN);
        if self.refused.len() > MAX_REFUSED_RUNS {
            self.refused.pop_last();
        }
    }

    pub fn on_stored(&mut self, id: &ChunkId) {
        if !self.refused.is_empty()
            && let Some(run) = Run::around(id)
        {
            self.has_changed |= self.refused.remove(&run).is_some();
        }
    }

    /// At most so many names. Holds beyond them become a prefix, and those of refused writes go without.
    fn wanted(&self, most: usize) -> Holds {
        let mut holds = Holds { runs: self.counts.keys().cloned().collect(), ..Holds::default() };
        holds.shorten(most);
        let refused = self.refused.keys().filter(|it| !self.counts.contains_key(*it));
        holds.runs.extend(refused.take(most - holds.count()).cloned());
        holds
    }

    pub fn poll(&mut self, now: Time, attachment: &Attachment, net: &mut NetOut) -> Time {
        let answering = || attachment.answering_streams();
        let in_use = attachment.stream().filter(|&it| answering().any(|other| other == it));
        self.tell(now, (in_use, answering), net)
    }

    /// A stream that is new is told at once, since its voter may have restarted.
    fn tell<S: Iterator<Item = StreamId>>(
        &mut self,
        now: Time,
        (in_use, answering): (Option<StreamId>, impl Fn() -> S),
        net: &mut NetOut,
    ) -> Time {
        if now >= self.next_end_at {
            self.has_changed |= self.refused.extract_if(.., |_, end| *end <= now).count() > 0;
            self.next_end_at = self.refused.values().copied().min().unwrap_or(Time::NEVER);
        }
        let has_pages = net.version >= Version::SECOND;
        let leaves_version_1 = has_pages && self.told.count() > 0;
        let mut is_news = false;
        if leaves_version_1 || self.has_changed && now >= self.next_change_at {
            self.pages.set(self.wanted(MAX_EXACT_NAMES));
            let holds = if has_pages { Holds::default() } else { self.wanted(MAX_TOLD_HOLDS) };
            is_news = holds != self.told;
            (self.told, self.has_changed, self.next_change_at) = (holds, false, now + LEAST_GAP);
        }
        self.pages.tell(in_use.filter(|_| has_pages), net);
        if leaves_version_1 {
            for stream in std::mem::take(&mut self.told_on) {
                net.send(stream, Message::Holds(Holds::default()));
            }
        } else if is_news || self.told.count() > 0 {
            let earlier = std::mem::replace(&mut self.told_on, answering().collect());
            for &stream in self.told_on.iter().filter(|it| is_news || !earlier.contains(it)) {
                net.send(stream, Message::Holds(self.told.clone()));
            }
        }
        self.next_end_at.min(if self.has_changed { self.next_change_at } else { Time::NEVER })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refused_write_holds_its_run_until_one_gets_through_or_its_writer_has_given_up() {
        let (mut holds, at) = (OwnHolds::default(), |s| Time::ZERO + Duration::from_secs(s));
        let [first, second] = ["a/0", "b/0"].map(|it| ChunkId::new(it).unwrap());
        let told_at = |holds: &mut OwnHolds, seconds| {
            let wake_at = holds.tell(at(seconds), (None, std::iter::empty), &mut NetOut::default());
            (String::from_iter(holds.told.runs.iter().map(Run::prefix)), wake_at)
        };
        holds.on_refused(at(0), &first);
        holds.on_refused(at(1), &second);
        assert_eq!(told_at(&mut holds, 1), ("a/b/".into(), at(30)));
        holds.on_refused(at(20), &first);
        assert_eq!(told_at(&mut holds, 31), ("a/".into(), at(50)));
        holds.on_stored(&first);
        assert_eq!(told_at(&mut holds, 32).0, "");
    }

    #[test]
    fn refused_writes_hold_no_other_run_and_displace_no_hold() {
        let (mut holds, run) = (OwnHolds::default(), |name: &str| Run::new(name).unwrap());
        holds.take(run("z/held"));
        for number in 0..2 * MAX_REFUSED_RUNS {
            holds.on_refused(Time::ZERO, &ChunkId::new(&format!("mx/{number}/0")).unwrap());
        }
        for most in [MAX_TOLD_HOLDS, MAX_EXACT_NAMES] {
            let wanted = holds.wanted(most);
            assert!(wanted.count() <= most && wanted.protects(&run("z/held")));
            assert!(wanted.protects(&run("mx/0")) && !wanted.protects(&run("mx/finished")));
        }
    }

    #[test]
    fn a_name_stays_in_its_page_and_only_a_page_that_changes_is_told_again() {
        let holds = |numbers: std::ops::Range<usize>| Holds {
            runs: numbers.map(|it| Run::new(&format!("{it:05}")).unwrap()).collect(),
            ..Holds::default()
        };
        let mut pages = Pages::default();
        pages.set(holds(0..MAX_EXACT_NAMES));
        assert_eq!(std::mem::take(&mut pages.untold).len(), usize::from(MAX_HOLD_PAGES) - 1);
        pages.set(holds(1..MAX_EXACT_NAMES + 1));
        assert_eq!(pages.untold, [0].into());
    }
}
