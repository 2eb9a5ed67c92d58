//! How a restarted voter, whose disk may be an old copy, learns what it may have promised.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use chunkcast_wire::plant::{Flaw, planted};
use chunkcast_wire::{SeatId, ServerId, Time};

use crate::Seats;
use crate::log::LogId;
use crate::message::{Body, Report};
use crate::timing::Timing;

/// Bounds what seats that are not known to be voters can make a recovery round keep.
const MAX_REPORTS: usize = 64;

/// How many voters' disks may be old or empty at once, this voter's among them.
const BAD_DISKS: usize = 2;

/// How many terms are skipped by a voter that goes on by trust. If that is wrong, it has forgotten
/// terms, and a second leader of one would give other entries the same names. A history that had as
/// many elections is far off.
pub(crate) const TERMS_SKIPPED: Range<u64> = 1 << 20..1 << 32;

/// Gathers reports from a *cover*: enough other voters that every majority has one among them whose
/// disk is good. Of five, those are three that have themselves recovered, or else all four.
///
/// Two empty folders of five leave no cover. If no voter is silent, the other three go on all the same:
/// a third bad disk among them is for the servers to notice, so the log must then hear from every one.
///
/// A cover alone is not enough. An acknowledgement from before the restart may still be on its
/// way, and commit an entry that none of the cover has seen yet. So the recovery round must also shut
/// such acknowledgements out, in one of two ways:
///
/// - The leader of the highest term reports. It has then forgotten the old boot.
/// - The cover promises a higher term, so that no leader of the past gets a majority again.
pub(crate) struct RecoveryRound {
    me: SeatId,
    nonce: u64,
    started: Time,
    ask_at: Time,
    reports: BTreeMap<SeatId, Report>,
    /// When each of those last reported.
    heard: BTreeMap<SeatId, Time>,
    /// The voters' servers that have said that their folders are empty or damaged.
    emptied: BTreeSet<ServerId>,
    /// Those that an operator has said to go on without.
    excused: BTreeSet<ServerId>,
    /// Seats that have spoken, and have no vote as far as this disk knows.
    strangers: BTreeMap<SeatId, ServerId>,
    /// Founders that were given other voters than this one was.
    dissenters: BTreeSet<SeatId>,
    fence: Fence,
}

enum Fence {
    None,
    /// `term` is above all that a cover of `electorates` reported.
    Asked {
        term: u64,
        electorates: Vec<Seats>,
    },
    /// An earlier recovery round of this boot shut out all that lies below this term.
    RecoveryState(u64),
}

/// How new term and log must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Finding {
    pub term: u64,
    pub floor: LogId,
    pub basis: Basis,
}

/// What a voter's knowledge of its own promises rests on, from the firmest to the weakest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Basis {
    /// Its note, or a cover of voters that had recovered.
    #[default]
    Proof,
    /// An operator's word, or a cover of voters that had not recovered either. A third bad disk can
    /// make it wrong.
    Trust,
    /// Such a cover, of which a third disk is known to be empty or a copy.
    BadCover,
    /// All the voters that have logs, though too many folders are empty for those to be a cover. One
    /// old disk can make it wrong.
    NoCover,
}

impl RecoveryRound {
    pub fn new(me: SeatId, nonce: u64, now: Time) -> RecoveryRound {
        let (reports, heard, emptied, excused, strangers) = Default::default();
        RecoveryRound {
            me,
            nonce,
            started: now,
            ask_at: now,
            reports,
            heard,
            emptied,
            excused,
            strangers,
            dissenters: BTreeSet::new(),
            fence: Fence::None,
        }
    }

    /// Measures the floor again. It may have been an entry that was never committed, on a voter
    /// that has since died; then no candidate can reach it, and a fresh cover gives a lower one.
    pub fn again(me: SeatId, nonce: u64, now: Time, term: u64) -> RecoveryRound {
        RecoveryRound { fence: Fence::RecoveryState(term), ..RecoveryRound::new(me, nonce, now) }
    }

    pub fn ask_at(&self) -> Time {
        self.ask_at
    }

    pub fn question(&self) -> Body {
        Body::RecoveryRound { nonce: self.nonce, promise: self.promise().unwrap_or(0) }
    }

    /// Whom to ask now.
    pub fn due(&mut self, now: Time, own: &Report, timing: &Timing) -> BTreeMap<SeatId, ServerId> {
        if now < self.ask_at {
            return BTreeMap::new();
        }
        self.ask_at = now + timing.retry;
        let voters = self.electorates(own).into_iter().flat_map(|seats| seats.voters);
        // Without a cover, they may be the only ones that know of later seats.
        let strangers = self.strangers.clone().into_iter().filter(|_| !self.emptied.is_empty());
        strangers.chain(voters).filter(|(seat, _)| *seat != self.me).collect()
    }

    pub fn on_stranger(&mut self, seat: SeatId, server: ServerId) {
        if self.strangers.len() < MAX_REPORTS {
            self.strangers.insert(seat, server);
        }
    }

    /// Returns whether that is news.
    pub fn on_dissenter(&mut self, seat: SeatId) -> bool {
        self.dissenters.len() < MAX_REPORTS && self.dissenters.insert(seat)
    }

    pub fn on_report(&mut self, now: Time, from: SeatId, nonce: u64, report: Report) {
        let older = self.reports.get(&from);
        let room = older.is_some() || self.reports.len() < MAX_REPORTS;
        if nonce != self.nonce || !room {
            return;
        }
        self.heard.insert(from, now);
        if older.is_some_and(|older| older.term > report.term) {
            return;
        }
        let version = report.seats.version;
        if self.reports.values().all(|other| other.seats.version < version) {
            // It may name voters that have not been asked.
            self.ask_at = now;
        }
        self.reports.insert(from, report);
    }

    pub fn on_empty_folder(&mut self, server: ServerId, own: &Report) {
        let votes = |seats: &Seats| seats.voters.values().any(|it| *it == server);
        if self.electorates(own).iter().any(votes) {
            self.emptied.insert(server);
        }
    }

    pub fn excuse(&mut self, silent: &[ServerId], own: &Report) {
        let voters = self.electorates(own).into_iter().flat_map(|it| it.voters.into_values());
        self.excused.extend(voters.filter(|it| silent.contains(it)));
    }

    /// The silent voters, if those that answer are a majority and yet too few.
    pub fn awaited(&self, now: Time, own: &Report, timing: &Timing) -> Vec<ServerId> {
        let electorates = self.electorates(own);
        let answers = |seat: SeatId| {
            seat == self.me || self.heard.get(&seat).is_some_and(|at| now - *at < timing.grace)
        };
        if now - self.started < timing.grace
            || !electorates.iter().all(|it| it.is_majority(answers))
        {
            return Vec::new();
        }
        let lacking = electorates.iter().filter(|it| !self.suffices(it, |seat, _| answers(seat)));
        let voters = lacking.flat_map(|it| &it.voters);
        let silent = voters.filter(|(seat, it)| !answers(**seat) && !self.emptied.contains(it));
        BTreeSet::from_iter(silent.map(|(_, server)| *server)).into_iter().collect()
    }

    /// When enough voters had last answered, while the round may only be listening for more.
    pub fn sufficed_at(&self, now: Time, own: &Report, timing: &Timing) -> Option<Time> {
        if now - self.started > 2 * timing.long_grace {
            return None;
        }
        let electorates = self.electorates(own);
        let suffice = |since: &Time| {
            let has_answered = |seat, _: &Report| self.heard.get(&seat) >= Some(since);
            !electorates.is_empty() && electorates.iter().all(|it| self.suffices(it, has_answered))
        };
        self.heard.values().copied().filter(suffice).max()
    }

    pub fn conclude(&mut self, now: Time, own: &Report, timing: &Timing) -> Option<Finding> {
        let electorates = self.electorates(own);
        if matches!(&self.fence, Fence::Asked { electorates: old, .. } if *old != electorates) {
            self.fence = Fence::None;
        }
        let committed = electorates.first()?;
        let waited = now - self.started;
        if planted(Flaw::OldDisksVouchAfterGrace) && waited >= timing.grace {
            self.reports.values_mut().for_each(|report| report.whole = true);
        }
        let has_heard_enough = |least_term: u64| {
            electorates.iter().all(|seats| self.suffices(seats, |_, it| it.term >= least_term))
        };
        if !has_heard_enough(0) {
            return None;
        }
        // What was committed under pending seats either has a majority of these too, or is held only
        // by voters that know those seats to be committed. A learner that awaits its promotion
        // cannot stand, so a floor that only it reaches would stop every election.
        let logs = self.reports_of(committed).map(|report| report.last);
        // The change that made these seats may itself have had only a majority of the last.
        let informed = self.reports.values().filter(|it| it.seats.version == committed.version);
        let floor = logs.chain(informed.map(|report| report.commit)).max().unwrap_or_default();
        let reports = || electorates.iter().flat_map(|seats| self.reports_of(seats));
        let term = reports().map(|report| report.term).fold(floor.term, u64::max);
        let has_cover = |counts: &dyn Fn(&Report) -> bool| {
            electorates.iter().all(|seats| self.covers(seats, |_, it| counts(it)))
        };
        // Nobody can tell a lone voter that its disk is old. A log that was just founded has nothing to lose.
        let is_alone = committed.voters.len() == 1 && own.last.index > 1;
        let rests_on_trust = is_alone || !has_cover(&|it| it.whole);
        // A leader that was resumed from a snapshot would give new entries the names of forgotten ones.
        // Voters that have recovered tell it so. If there are too few, its term must end.
        if !rests_on_trust && reports().any(|report| report.leading && report.term == term) {
            return Some(Finding { term, floor, basis: Basis::Proof });
        }
        let copies = self.reports.values().chain([own]).filter(|it| it.is_copy).count();
        let is_bad_cover = rests_on_trust && copies + self.emptied.len() > BAD_DISKS;
        // Voters that these disks have never heard of may be starting too, or be about to call.
        if (is_bad_cover || !has_cover(&|_| true))
            && self.excused.is_empty()
            && waited < timing.long_grace
        {
            return None;
        }
        if let Some(promise) = self.promise() {
            let term = term.max(promise);
            let basis = match has_cover(&|it| it.term >= promise) {
                false if self.excused.is_empty() => Basis::NoCover,
                false => Basis::Trust,
                true if is_bad_cover => Basis::BadCover,
                true if rests_on_trust => Basis::Trust,
                true => Basis::Proof,
            };
            return has_heard_enough(promise).then_some(Finding { term, floor, basis });
        }
        // A promise ends any term in progress, so first give a leader time to answer or emerge.
        let may_vote = |seat: SeatId| match self.reports.get(&seat) {
            Some(report) => report.whole,
            None => seat != self.me && !self.emptied.contains(&committed.voters[&seat]),
        };
        let hopeless = !committed.is_majority(may_vote);
        let led = reports().any(|report| report.led);
        if hopeless || waited >= if led { timing.long_grace } else { timing.grace } {
            // Copies from before the first entry found a log of another name, and need no skip.
            let step = match rests_on_trust && floor.index > 1 {
                true => {
                    TERMS_SKIPPED.start + self.nonce % (TERMS_SKIPPED.end - TERMS_SKIPPED.start)
                }
                false => 1,
            };
            self.fence = Fence::Asked { term: term.max(own.term) + step, electorates };
            self.ask_at = now;
        }
        None
    }

    fn promise(&self) -> Option<u64> {
        match self.fence {
            Fence::None => None,
            Fence::Asked { term, .. } | Fence::RecoveryState(term) => Some(term),
        }
    }

    /// The newest committed seats, then those that may have been committed since.
    ///
    /// If newer ones were, a majority of these has the entry, so a cover of these reveals it. An
    /// old disk thus finds its way to the present voters, step by step.
    fn electorates(&self, own: &Report) -> Vec<Seats> {
        let known = self.reports.values().map(|report| &report.seats).chain([&own.seats]);
        let Some(committed) = known.filter(|s| s.is_sane()).max_by_key(|s| s.version) else {
            return Vec::new();
        };
        let mut electorates = vec![committed.clone()];
        for seats in self.reports_of(committed).flat_map(|report| &report.pending) {
            let known = electorates.iter().any(|other| other.voters == seats.voters);
            if seats.version > committed.version && seats.is_sane() && !known {
                electorates.push(seats.clone());
            }
        }
        electorates
    }

    fn reports_of<'a>(&'a self, seats: &'a Seats) -> impl Iterator<Item = &'a Report> {
        seats.voters.keys().filter_map(|seat| self.reports.get(seat))
    }

    /// Whether the reports that count are a cover of `seats`, or else all that there can be, and with
    /// this voter a majority. Unless one of their disks is old, that majority has every commit.
    fn suffices(&self, seats: &Seats, counts: impl Fn(SeatId, &Report) -> bool) -> bool {
        let has_log =
            |seat| seat == self.me || self.reports.get(&seat).is_some_and(|it| counts(seat, it));
        let has_answered = |(&seat, server)| {
            has_log(seat) || self.emptied.contains(server) || self.excused.contains(server)
        };
        self.covers(seats, &counts)
            || seats.voters.iter().all(has_answered) && seats.is_majority(has_log)
    }

    /// Whether the reports that count are a cover of `seats`.
    ///
    /// A voter that has not recovered may be on a second old disk, however long ago it started.
    /// If this one's disk is not old, it has kept its promises whatever it finds.
    fn covers(&self, seats: &Seats, counts: impl Fn(SeatId, &Report) -> bool) -> bool {
        let (mut silent, mut emptied, mut unsure) = (0, 0, 0);
        for (&seat, server) in seats.voters.iter().filter(|(seat, _)| **seat != self.me) {
            match self.reports.get(&seat).filter(|report| counts(seat, report)) {
                Some(report) => unsure += usize::from(!report.whole),
                None if self.emptied.contains(server) => emptied += 1,
                None => silent += 1,
            }
        }
        let old = unsure.min(BAD_DISKS.saturating_sub(1 + emptied));
        let useless = usize::from(seats.votes(self.me)) + silent + emptied + old;
        // Under four voters no rule survives two old disks, and waiting would bring nothing more.
        useless < seats.majority() || silent + emptied == 0
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::SeatChange;

    const ME: SeatId = SeatId(1);
    const LATE: Time = Time(10_000_000_000);

    fn seats(voters: u16) -> Seats {
        Seats::founding(&(1..=voters).map(|n| (SeatId(n.into()), ServerId(n))).collect::<Vec<_>>())
    }

    fn report(seats: &Seats, term: u64, index: u64) -> Report {
        let (last, seats) = (LogId { term: 1, index }, seats.clone());
        let (commit, pending) = (LogId { term: 1, index: 1 }, vec![]);
        Report {
            term,
            last,
            commit,
            leading: false,
            led: false,
            whole: true,
            is_copy: false,
            seats,
            pending,
        }
    }

    /// Tells the recovery round what these seats say, and returns the floor's index if that settles it.
    fn tell(
        recovery_round: &mut RecoveryRound,
        own: &Seats,
        from: &[u64],
        said: &Report,
    ) -> Option<u64> {
        from.iter().for_each(|seat| recovery_round.on_report(LATE, SeatId(*seat), 0, said.clone()));
        let timing = Timing::new(Duration::from_millis(50));
        recovery_round
            .conclude(LATE, &report(own, 1, 1), &timing)
            .map(|finding| finding.floor.index)
    }

    #[test]
    fn a_cover_meets_every_majority() {
        for (voters, cover) in [(3, 2), (4, 2), (5, 3), (6, 3)] {
            let (seats, mut recovery_round) =
                (seats(voters), RecoveryRound::new(ME, 0, Time::ZERO));
            let leader = Report { leading: true, ..report(&seats, 2, 9) };
            let settled = (2..)
                .position(|seat| tell(&mut recovery_round, &seats, &[seat], &leader).is_some());
            assert_eq!(settled, Some(cover - 1));
        }
    }

    #[test]
    fn a_lone_voter_takes_its_disk_on_trust_unless_its_log_is_new() {
        for (index, basis) in [(1, Basis::Proof), (9, Basis::Trust)] {
            let (own, timing) =
                (report(&seats(1), 1, index), Timing::new(Duration::from_millis(50)));
            let mut recovery_round = RecoveryRound::new(ME, 0, Time::ZERO);
            let finding = (0..2).find_map(|_| recovery_round.conclude(LATE, &own, &timing));
            assert_eq!(finding.map(|it| it.basis), Some(basis));
        }
    }

    #[test]
    fn voters_that_have_not_recovered_are_no_cover_until_all_have_answered() {
        let (seats, mut recovery_round) = (seats(5), RecoveryRound::again(ME, 0, Time::ZERO, 2));
        let timing = Timing::new(Duration::from_millis(50));
        let unsure = Report { whole: false, ..report(&seats, 2, 5) };
        assert_eq!(tell(&mut recovery_round, &seats, &[2], &unsure), None);
        assert_eq!(
            recovery_round.awaited(LATE, &unsure, &timing),
            [],
            "there is no majority at all"
        );
        assert_eq!(tell(&mut recovery_round, &seats, &[3, 4], &report(&seats, 2, 5)), None);
        assert_eq!(recovery_round.awaited(LATE, &unsure, &timing), [ServerId(5)]);
        assert_eq!(tell(&mut recovery_round, &seats, &[5], &report(&seats, 2, 9)), Some(9));
    }

    #[test]
    fn empty_folders_are_bad_disks_and_are_not_waited_for() {
        let (seats, timing) = (seats(5), Timing::new(Duration::from_millis(50)));
        let unsure = Report { whole: false, ..report(&seats, 2, 5) };
        for (emptied, reporting, basis, awaited) in [
            (&[5][..], &[2, 3, 4][..], Some(Basis::Trust), None),
            (&[5], &[2, 3], None, Some(4)),
            (&[4, 5], &[2, 3], Some(Basis::NoCover), None),
            (&[4, 5], &[2], None, None),
            (&[3, 4, 5], &[2], None, None),
            (&[6], &[2, 3, 4], None, Some(5)),
        ] {
            let mut round = RecoveryRound::again(ME, 0, Time::ZERO, 2);
            emptied.iter().for_each(|it| round.on_empty_folder(ServerId(*it), &unsure));
            tell(&mut round, &seats, reporting, &unsure);
            assert_eq!(round.conclude(LATE, &unsure, &timing).map(|it| it.basis), basis);
            assert_eq!(round.awaited(LATE, &unsure, &timing), awaited.map(ServerId).as_slice());
        }
    }

    #[test]
    fn without_the_leader_the_cover_promises_a_higher_term() {
        let (seats, mut recovery_round) = (seats(5), RecoveryRound::new(ME, 0, Time::ZERO));
        assert_eq!(tell(&mut recovery_round, &seats, &[2, 3, 4], &report(&seats, 7, 5)), None);
        assert_eq!(recovery_round.promise(), Some(8));
        assert_eq!(tell(&mut recovery_round, &seats, &[2, 3], &report(&seats, 8, 5)), None);
        assert_eq!(tell(&mut recovery_round, &seats, &[4], &report(&seats, 8, 6)), Some(6));
    }

    #[test]
    fn seats_that_may_have_been_committed_need_a_cover_too() {
        let four = seats(4).after(SeatChange::AddLearner(SeatId(5), ServerId(5))).unwrap();
        let five = four.after(SeatChange::Promote(SeatId(5))).unwrap();
        let said = Report { leading: true, pending: vec![five], ..report(&four, 2, 9) };
        let mut recovery_round = RecoveryRound::new(ME, 0, Time::ZERO);
        assert_eq!(tell(&mut recovery_round, &four, &[2, 3], &said), None);
        assert_eq!(tell(&mut recovery_round, &four, &[4], &said), Some(9));
    }

    #[test]
    fn a_learner_that_awaits_promotion_does_not_raise_the_floor_needlessly() {
        let five = seats(5).after(SeatChange::AddLearner(SeatId(6), ServerId(6))).unwrap();
        let six = five.after(SeatChange::Promote(SeatId(6))).unwrap();
        let said = Report { pending: vec![six], ..report(&five, 2, 9) };
        let mut recovery_round = RecoveryRound::again(ME, 0, Time::ZERO, 2);
        assert_eq!(tell(&mut recovery_round, &five, &[6], &report(&five, 2, 12)), None);
        assert_eq!(tell(&mut recovery_round, &five, &[2, 3, 4], &said), Some(9));
    }
}
