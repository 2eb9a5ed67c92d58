//! Walking over every copy on the disk: to find rot, to earn receipts, or to claim them all again
//! after a session expiry.
//!
//! A walk is a circle through the IDs. Whatever its reason, it begins where the last walk got to, and
//! that place is saved on the disk. A routine scrub takes days, and if restarts or more urgent walks
//! sent it back to the first ID, the last IDs might never be verified.
//!
//! A walk covers only the copies that were there when it began, or it would follow the writers for
//! ever. Later ones were verified and claimed as they came.

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_store::{Copy, Job};
use chunkcast_wire::{Advance, AdvanceMeter, Chunk, Pressure, Space, SpareWindow, Time};

use super::copies::{Copies, Want};
use super::jobs::{Disks, Jobs, Purpose};
use super::pace::Pace;

const PAGE_COPIES: usize = 256;
/// What a copy is charged at least against the rate: small ones cost seeks and claims, not bytes.
const MIN_CHARGE_BYTES: u32 = 32 << 10;
/// About what an empty chunk takes on the disk, with its header and its row in the index.
const MIN_RECORD_BYTES: u32 = 256;
/// The least charge for the claim that earns a receipt. All servers make those at once, so at the default rate
/// 600 of them take under a third of what the log can order, and a quarter of that beside ingest.
const MIN_RENEWAL_CHARGE_BYTES: u32 = 1 << 20;
const MAX_OPEN: usize = 64;
/// All servers may walk at once. Those that claim divide so many open copies among them however slow the log is:
/// beside writers, and with none. Each has one at least.
const LEAST_OPEN_IN_CLUSTER: (usize, usize) = (64, 4096);
const MAX_OPEN_BYTES: u64 = 16 << 20;
const REST_BETWEEN_ROUTINE_WALKS: Duration = Duration::from_secs(60);
/// A restart repeats at most this much of a walk.
const SAVE_CURSOR_EVERY: Duration = Duration::from_secs(10);

/// Why the disk is walked. A later variant does all that an earlier one does, except that
/// `Receipts` does not scrub and `Urgent` earns no receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ScrubReason {
    /// Verify slowly.
    Routine,
    /// Verify and claim only the copies that have no valid receipt. It leaves the cursor alone.
    Receipts,
    /// Verify at the rate of healing: an admin asked, or damage was found, which seldom comes alone.
    Urgent,
    /// Verify and claim, on a draining server, so that the log releases the copies that have moved.
    Release,
    /// Verify and claim. This also frees the copies that were rebuilt elsewhere meanwhile.
    Reclaim { expiries: u32 },
    /// Verify and claim, and free even the committed copies that the log has no record of. Only an
    /// admin asks for this.
    Discard,
    /// Verify every marked copy and claim it from a successor log. Writes wait for this, so it runs
    /// as fast as the disks allow. It discards nothing.
    Report { expiries: u32 },
}

impl ScrubReason {
    pub fn earns_receipts(self) -> bool {
        !matches!(self, ScrubReason::Routine | ScrubReason::Urgent)
    }

    pub fn claims_every_copy(self) -> bool {
        matches!(
            self,
            ScrubReason::Reclaim { .. } | ScrubReason::Discard | ScrubReason::Report { .. }
        )
    }
}

#[derive(Clone, Copy)]
pub struct Rates {
    pub routine_bytes_per_s: u64,
    /// What takes a walk round the disk in time. Small copies pay no surcharge against it.
    pub timely_bytes_per_s: u64,
    pub receipts_bytes_per_s: u64,
    pub urgent_bytes_per_s: u64,
}

pub struct Scrubber {
    walk: Option<Walk>,
    /// Whether a page has been asked for. A new walk waits for it, so as not to take it for its own.
    listing: bool,
    wanted: Option<ScrubReason>,
    routine_at: Time,
    is_draining: bool,
    /// Whether receipts must wait for the log to catch up.
    is_yielding: bool,
    /// The receipts that are being looked up.
    open_lookups: usize,
    pace: Pace,
    /// For the walks that claim.
    window: SpareWindow,
    pressure: Pressure,
    walks_begun: u64,
    /// The last copy that any walk came to.
    cursor: Option<Chunk>,
    saved_cursor: Option<Chunk>,
    /// `Time::NEVER` while the cursor is being saved.
    save_at: Time,
}

struct Walk {
    scrub_reason: ScrubReason,
    /// The walk begins after this copy, and ends with it. `None` is the end of the IDs.
    origin: Option<Chunk>,
    /// Whether the disks have been told that it has begun.
    has_begun: bool,
    /// Whether it has passed the last ID, and gone on from the first.
    wrapped: bool,
    after: Option<Chunk>,
    page: VecDeque<Copy>,
    listed_all: bool,
    /// With when each began.
    open: Vec<(Chunk, Time)>,
    /// Found to have no valid receipt. No further copy is looked up while there are any.
    lacking: VecDeque<Chunk>,
    verified_bytes: u64,
    /// The least that the disks have held during the walk.
    total_bytes: u64,
    meter: AdvanceMeter,
}

impl Scrubber {
    pub fn new(now: Time, cursor: Option<Chunk>) -> Scrubber {
        Scrubber {
            walk: None,
            listing: false,
            wanted: None,
            routine_at: now + REST_BETWEEN_ROUTINE_WALKS,
            is_draining: false,
            is_yielding: false,
            open_lookups: 0,
            pace: Pace::default(),
            window: SpareWindow::at_least(MAX_OPEN as f64),
            pressure: Pressure::default(),
            walks_begun: 0,
            saved_cursor: cursor.clone(),
            cursor,
            save_at: now + SAVE_CURSOR_EVERY,
        }
    }

    /// The reason of the walk under way.
    pub fn scrub_reason(&self) -> Option<ScrubReason> {
        self.walk.as_ref().map(|walk| walk.scrub_reason)
    }

    pub fn advance(&self) -> Option<Advance> {
        self.walk.as_ref()?.meter.read()
    }

    pub fn on_tick(&mut self, now: Time, space: Option<Space>) {
        let walk = self.walk.as_mut().filter(|walk| walk.scrub_reason != ScrubReason::Receipts);
        let Some((walk, space)) = walk.zip(space) else { return };
        walk.total_bytes =
            walk.total_bytes.min(space.capacity_bytes.saturating_sub(space.free_bytes));
        walk.meter.observe(now, walk.total_bytes.saturating_sub(walk.verified_bytes).max(1));
    }

    /// Asks for a whole walk that begins after now. Returns the least number that it can have.
    pub fn request(&mut self, scrub_reason: ScrubReason) -> u64 {
        self.wanted = self.wanted.max(Some(scrub_reason));
        self.next_walk()
    }

    pub fn next_walk(&self) -> u64 {
        self.walks_begun + 1
    }

    pub fn set_yielding(&mut self, is_yielding: bool) {
        self.is_yielding = is_yielding;
    }

    pub fn set_pressure(&mut self, pressure: Pressure, servers: usize) {
        let (beside_writers, alone) = LEAST_OPEN_IN_CLUSTER;
        let in_cluster = if pressure.has_writers { beside_writers } else { alone };
        (self.pressure, self.window.least) = (pressure, in_cluster.div_ceil(servers.max(1)) as f64);
    }

    /// Takes the copy if it has no valid receipt.
    pub fn on_looked_up(&mut self, lacking: Option<Chunk>) {
        self.open_lookups -= 1;
        if let Some(walk) =
            self.walk.as_mut().filter(|walk| walk.scrub_reason == ScrubReason::Receipts)
        {
            walk.lacking.extend(lacking);
        }
    }

    pub fn lacks_receipts(&self) -> bool {
        self.walk.as_ref().is_some_and(|walk| !walk.lacking.is_empty())
    }

    pub fn give_up_receipts(&mut self) {
        self.walk.take_if(|walk| walk.scrub_reason == ScrubReason::Receipts);
    }

    /// The log tells a draining server of each copy that has moved, but that word can be lost. So
    /// its routine walks claim every copy, and the log releases those that it missed.
    pub fn set_draining(&mut self, is_draining: bool) {
        self.is_draining = is_draining;
    }

    /// For when the log has changed, so that what was claimed so far counts for nothing.
    pub fn abandon_walk(&mut self) {
        self.walk = None;
        self.wanted = None;
    }

    /// `None` if the list could not be read.
    pub fn on_listed(&mut self, copies: Option<Vec<Copy>>) {
        self.listing = false;
        let Some((walk, mut copies)) = self.walk.as_mut().zip(copies) else {
            self.walk = None;
            return;
        };
        walk.after = copies.last().map(|copy| copy.chunk.clone());
        if walk.wrapped {
            walk.listed_all = walk.after.is_none() || walk.after >= walk.origin;
            copies.retain(|copy| Some(&copy.chunk) <= walk.origin.as_ref());
        } else if copies.is_empty() {
            walk.wrapped = true;
            walk.listed_all = walk.origin.is_none();
        }
        // A copy with no note has just been verified. After a session expiry it is claimed again
        // all the same, because the verdict that it is about to note may be of the old session.
        // Or it is withheld, and a new log must hear of it.
        let takes_all =
            matches!(walk.scrub_reason, ScrubReason::Reclaim { .. } | ScrubReason::Report { .. });
        let wanted = copies.into_iter().filter(|copy| takes_all || copy.noted.is_some());
        walk.page.extend(wanted);
    }

    /// The reason and number of the walk, if it has just ended.
    pub fn take_finished(&mut self, now: Time, copies: &Copies) -> Option<(ScrubReason, u64)> {
        let walk = self.walk.as_mut()?;
        let open = walk.open.len();
        let has_ended = |(chunk, _): &mut (Chunk, Time)| match walk.scrub_reason {
            ScrubReason::Report { .. } => !copies.holds_up_report(chunk),
            _ => !copies.in_progress(chunk),
        };
        for (_, began) in walk.open.extract_if(.., has_ended) {
            self.window.on_finished(now - began, 1.0, open as f64, self.pressure);
        }
        let is_idle = walk.open.is_empty() && walk.lacking.is_empty() && self.open_lookups == 0;
        let walk = self.walk.take_if(|walk| walk.listed_all && walk.page.is_empty() && is_idle)?;
        self.routine_at = now + REST_BETWEEN_ROUTINE_WALKS;
        Some((walk.scrub_reason, self.walks_begun))
    }

    /// Returns when the rate allows more.
    pub fn poll(&mut self, now: Time, rates: Rates, copies: &mut Copies, jobs: &mut Jobs) -> Time {
        self.save_cursor_if_due(now, jobs);
        if self.listing {
            return Time::NEVER;
        }
        self.begin_if_due(now, copies);
        copies.may_discard = self.scrub_reason() == Some(ScrubReason::Discard);
        let Some(walk) = &mut self.walk else { return self.routine_at };
        let most = match walk.scrub_reason.earns_receipts() {
            true => (self.window.size() as usize).min(MAX_OPEN),
            false => MAX_OPEN,
        };
        let is_held = |walk: &Walk, open_lookups| match walk.lacking.is_empty() {
            true => !walk.has_room(most) || walk.page.is_empty() || open_lookups >= MAX_OPEN,
            false => !walk.has_room(most) || self.is_yielding,
        };
        while !is_held(walk, self.open_lookups) && now >= self.pace.ready_at() {
            if let Some(chunk) = walk.lacking.pop_front() {
                let charge = chunk.size.max(MIN_RENEWAL_CHARGE_BYTES);
                self.pace.charge(now, charge, rates.receipts_bytes_per_s);
                walk.open.push((chunk.clone(), now));
                copies.want(chunk, Want::Reclaim(Disks::ALL), jobs);
                continue;
            }
            let Some(Copy { chunk, noted }) = walk.page.pop_front() else { break };
            let (want, rate) = match walk.scrub_reason {
                ScrubReason::Routine => (Want::Inspect, rates.routine_bytes_per_s),
                ScrubReason::Receipts => {
                    self.pace.charge(now, MIN_CHARGE_BYTES, rates.receipts_bytes_per_s);
                    self.open_lookups += 1;
                    jobs.submit(Job::Lookup(chunk.id.clone()), Purpose::Renewal(chunk));
                    continue;
                }
                ScrubReason::Urgent => (Want::Inspect, rates.urgent_bytes_per_s),
                ScrubReason::Release | ScrubReason::Reclaim { .. } | ScrubReason::Discard => {
                    (Want::Reclaim(Disks::ALL), rates.urgent_bytes_per_s)
                }
                ScrubReason::Report { .. } => {
                    let Some(placement) = noted else {
                        // The walk must not wait for it, since the log settles marked copies first.
                        copies.report_unmarked(chunk, jobs);
                        continue;
                    };
                    (Want::Report { placement, is_noted: true }, u64::MAX)
                }
            };
            let charge = chunk.size.max(MIN_CHARGE_BYTES);
            let timely = rates.timely_bytes_per_s.saturating_mul(charge.into())
                / u64::from(chunk.size.max(MIN_RECORD_BYTES));
            self.pace.charge(now, charge, rate.max(timely));
            walk.open.push((chunk.clone(), now));
            if walk.scrub_reason != ScrubReason::Receipts {
                self.cursor = Some(chunk.clone());
            }
            walk.verified_bytes += u64::from(chunk.size);
            copies.want(chunk, want, jobs);
        }
        if walk.page.is_empty() && !walk.listed_all {
            self.listing = true;
            let begins = !std::mem::replace(&mut walk.has_begun, true);
            let job = Job::Walk { after: walk.after.take(), limit: PAGE_COPIES, begins };
            jobs.submit(job, Purpose::Scrubber);
        }
        if is_held(walk, self.open_lookups) { Time::NEVER } else { self.pace.ready_at() }
    }

    fn save_cursor_if_due(&mut self, now: Time, jobs: &mut Jobs) {
        if now >= self.save_at
            && self.cursor != self.saved_cursor
            && let Some(cursor) = &self.cursor
        {
            self.save_at = Time::NEVER;
            self.saved_cursor = Some(cursor.clone());
            jobs.submit(Job::SaveScrubCursor(cursor.clone()), Purpose::ScrubCursor);
        }
    }

    /// If the save failed, a restart only repeats more of the walk.
    pub fn on_cursor_saved(&mut self, now: Time) {
        self.save_at = now + SAVE_CURSOR_EVERY;
    }

    fn begin_if_due(&mut self, now: Time, copies: &mut Copies) {
        if self.walk.is_none() && now >= self.routine_at {
            self.request(if self.is_draining {
                ScrubReason::Release
            } else {
                ScrubReason::Routine
            });
        }
        // A stronger reason restarts the walk. Any other waits for the end of this walk.
        let under_way = self.scrub_reason();
        let Some(scrub_reason) = self.wanted.take_if(|&mut wanted| Some(wanted) > under_way) else {
            return;
        };
        if scrub_reason.claims_every_copy() || scrub_reason == ScrubReason::Receipts {
            // The walk meets all or some of them again, but that may take hours.
            copies.unexplained_before =
                copies.unexplained_before.max(std::mem::take(&mut copies.unexplained));
        }
        if scrub_reason != ScrubReason::Receipts {
            self.routine_at = now + REST_BETWEEN_ROUTINE_WALKS;
        }
        self.walks_begun += 1;
        self.pace = Pace::default();
        let (page, open) = (VecDeque::new(), Vec::new());
        self.walk = Some(Walk {
            scrub_reason,
            origin: self.cursor.clone(),
            has_begun: false,
            wrapped: false,
            after: self.cursor.clone(),
            page,
            listed_all: false,
            open,
            lacking: VecDeque::new(),
            verified_bytes: 0,
            total_bytes: u64::MAX,
            meter: AdvanceMeter::default(),
        });
    }
}

impl Walk {
    fn has_room(&self, most: usize) -> bool {
        let bytes: u64 = self.open.iter().map(|(chunk, _)| u64::from(chunk.size)).sum();
        self.open.len() < most && bytes < MAX_OPEN_BYTES
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use bytes::Bytes;
    use chunkcast_disk::sim::SimDisk;
    use chunkcast_store::{Done, Store, StoreConfig};
    use chunkcast_wire::{ChunkId, ClusterId, Record, Run, ServerId};

    use super::*;
    use crate::core::tests::{chunk, placement};

    /// Walks a disk of 1,000 copies, and returns the copies verified and the last cursor saved.
    fn walk(scrubber: &mut Scrubber, seconds: u64) -> (Vec<Chunk>, Option<Chunk>) {
        walk_in_time(scrubber, seconds, 0)
    }

    fn walk_in_time(
        scrubber: &mut Scrubber,
        seconds: u64,
        timely_bytes_per_s: u64,
    ) -> (Vec<Chunk>, Option<Chunk>) {
        let on_disk: BTreeSet<Chunk> = (0..1000).map(chunk).collect();
        let (copies, jobs) = (&mut Copies::default(), &mut Jobs::default());
        let bytes_per_s = 10 * u64::from(MIN_CHARGE_BYTES);
        let rates = Rates {
            timely_bytes_per_s,
            routine_bytes_per_s: bytes_per_s,
            receipts_bytes_per_s: bytes_per_s,
            urgent_bytes_per_s: bytes_per_s,
        };
        let (mut verified, mut saved) = (Vec::new(), None);
        for step in 0..seconds * 100 {
            let now = Time::ZERO + Duration::from_millis(step * 10);
            scrubber.take_finished(now, copies);
            scrubber.poll(now, rates, copies, jobs);
            for (_, _, job) in jobs.drain_new().collect::<Vec<_>>() {
                match job {
                    Job::Walk { after, limit, .. } => {
                        let later = on_disk.iter().filter(|&chunk| Some(chunk) > after.as_ref());
                        let copy =
                            |chunk: &Chunk| Copy { chunk: chunk.clone(), noted: Some(placement()) };
                        scrubber.on_listed(Some(later.take(limit).map(copy).collect()));
                    }
                    Job::Verify(chunk) => {
                        verified.push(chunk.clone());
                        copies.on_done(chunk, 0, Ok(Done::Saved), jobs);
                    }
                    Job::SaveScrubCursor(cursor) => {
                        saved = Some(cursor);
                        scrubber.on_cursor_saved(now);
                    }
                    other => panic!("{other:?}"),
                }
            }
        }
        (verified, saved)
    }

    #[test]
    fn a_server_that_keeps_restarting_still_verifies_every_copy() {
        let (mut seen, mut cursor) = (BTreeSet::new(), None);
        for _ in 0..5 {
            let (verified, saved) = walk(&mut Scrubber::new(Time::ZERO, cursor), 95);
            assert!(verified.len() < 400, "no one process gets far");
            seen.extend(verified);
            cursor = saved;
        }
        assert_eq!(seen.len(), 1000);
    }

    #[test]
    fn small_copies_do_not_make_a_routine_walk_late() {
        let in_20_s = 1000 * u64::from(chunk(0).size.max(MIN_RECORD_BYTES)) / 20;
        let verified_after = |seconds| {
            let seconds = REST_BETWEEN_ROUTINE_WALKS.as_secs() + seconds;
            walk_in_time(&mut Scrubber::new(Time::ZERO, None), seconds, in_20_s).0.len()
        };
        assert!((490..510).contains(&verified_after(10)));
        assert_eq!(verified_after(21), 1000);
    }

    #[test]
    fn a_walk_tells_its_time_left_whatever_is_written_meanwhile() {
        let (copies, jobs) = (&mut Copies::default(), &mut Jobs::default());
        let rates = Rates {
            routine_bytes_per_s: 1,
            timely_bytes_per_s: 0,
            receipts_bytes_per_s: 1,
            urgent_bytes_per_s: 1 << 20,
        };
        let mut scrubber = Scrubber::new(Time::ZERO, None);
        scrubber.request(ScrubReason::Urgent);
        scrubber.poll(Time::ZERO, rates, copies, jobs);
        let copy =
            |n| Copy { chunk: Chunk { size: 1 << 20, ..chunk(n) }, noted: Some(placement()) };
        scrubber.on_listed(Some((0..200).map(copy).collect()));
        for second in 0..=50 {
            let now = Time::ZERO + Duration::from_secs(second);
            let space = Space { capacity_bytes: (200 + second) << 20, ..Space::default() };
            scrubber.on_tick(now, Some(space));
            scrubber.poll(now, rates, copies, jobs);
            scrubber.walk.as_mut().unwrap().open.clear();
        }
        let expected = Advance { done: 50 << 20, left: 150 << 20, seconds_left: Some(150) };
        assert_eq!(scrubber.advance(), Some(expected));
    }

    #[test]
    fn a_walk_from_any_cursor_meets_each_copy_once() {
        for cursor in [None, Some(0), Some(500), Some(999), Some(5000)] {
            let mut scrubber = Scrubber::new(Time::ZERO, cursor.map(chunk));
            scrubber.request(ScrubReason::Urgent);
            let (verified, _) = walk(&mut scrubber, 120);
            assert_eq!((verified.len(), BTreeSet::from_iter(verified).len()), (1000, 1000));
            assert_eq!(scrubber.scrub_reason(), None);
        }
    }

    /// Three runs grow, each as fast as the walk reads, and short ones come and go after them.
    #[test]
    fn a_walk_ends_and_meets_every_older_copy_while_several_runs_are_written() {
        let usual = StoreConfig::new(ClusterId(1), ServerId(1));
        let config = StoreConfig { segment_bytes: 256 << 10, checkpoint_changes: 100, ..usual };
        let (store, _) = Store::open(SimDisk::new(0).shared(), config).unwrap();
        let write = |id: String| {
            let bytes = Bytes::from(vec![7; 20_000]);
            let chunk = Chunk::of(ChunkId::new(&id).unwrap(), &bytes).unwrap();
            store.run(vec![Job::keep(chunk.clone(), bytes)]);
            store.run(vec![Job::Note(Record::new(chunk.clone(), placement()))]);
            chunk
        };
        let write_round = |n: u64| ["a", "b", "c"].map(|run| write(format!("{run}/{n:06}")));
        let mut older = BTreeSet::from_iter((0..150).flat_map(write_round));

        let (copies, jobs) = (&mut Copies::default(), &mut Jobs::default());
        let bytes_per_s = 10 * u64::from(MIN_CHARGE_BYTES);
        let rates = Rates {
            timely_bytes_per_s: 0,
            routine_bytes_per_s: bytes_per_s,
            receipts_bytes_per_s: bytes_per_s,
            urgent_bytes_per_s: bytes_per_s,
        };
        let (mut scrubber, mut verified) = (Scrubber::new(Time::ZERO, None), BTreeSet::new());
        scrubber.request(ScrubReason::Urgent);
        let has_ended = (0..1000).any(|step| {
            let now = Time::ZERO + Duration::from_millis(step * 100);
            scrubber.poll(now, rates, copies, jobs);
            for (_, _, job) in jobs.drain_new().collect::<Vec<_>>() {
                match (job.clone(), store.run(vec![job]).remove(0)) {
                    (_, Ok(Done::Listed(listed))) => scrubber.on_listed(Some(listed)),
                    (Job::Verify(chunk), result) => {
                        verified.insert(chunk.clone());
                        copies.on_done(chunk, 0, result, jobs);
                    }
                    _ => {}
                }
            }
            write_round(150 + step);
            write(format!("d{step:06}/0"));
            store.run(vec![Job::Retire(Run::new(&format!("d{step:06}")).unwrap())]);
            if step == 1 {
                // Compaction moves the survivors to a new segment, ahead of the walk.
                let in_c = older.iter().filter(|it| it.id.as_str().starts_with('c'));
                let freed = in_c.enumerate().filter(|(n, _)| n % 4 > 0).map(|(_, it)| it.clone());
                for chunk in freed.collect::<Vec<_>>() {
                    older.remove(&chunk);
                    store.run(vec![Job::Free(chunk)]);
                }
            }
            scrubber.take_finished(now, copies).is_some()
        });
        assert!(has_ended, "the walk follows the writers");
        assert_eq!(older.difference(&verified).count(), 0);
    }

    #[test]
    fn a_walk_ends_only_when_its_last_copy_is_verified() {
        let (copies, jobs) = (&mut Copies::default(), &mut Jobs::default());
        let rates = Rates {
            timely_bytes_per_s: 0,
            routine_bytes_per_s: 1,
            receipts_bytes_per_s: 1,
            urgent_bytes_per_s: u64::MAX,
        };
        let (mut scrubber, now) = (Scrubber::new(Time::ZERO, None), Time::ZERO);
        let number = scrubber.request(ScrubReason::Urgent);
        scrubber.poll(now, rates, copies, jobs);
        scrubber.on_listed(Some(vec![Copy { chunk: chunk(1), noted: Some(placement()) }]));
        scrubber.poll(now, rates, copies, jobs);
        scrubber.on_listed(Some(vec![]));
        assert!(scrubber.request(ScrubReason::Urgent) > number, "too late for this walk");
        assert_eq!(scrubber.take_finished(now, copies), None);
        copies.on_done(chunk(1), 0, Ok(Done::Saved), jobs);
        assert_eq!(scrubber.take_finished(now, copies), Some((ScrubReason::Urgent, number)));
    }
}
