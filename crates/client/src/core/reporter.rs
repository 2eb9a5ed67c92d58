//! Telling the voter in use how long this client's writes wait.
//!
//! A write costs a few additions here. The open writes are looked at only once for each report.

use std::collections::VecDeque;
use std::time::Duration;

use chunkcast_transfer::{Hold, SenderCounters};
use chunkcast_wire::{Amount, Chunk, Queued, REPORT_WRITES_EVERY, Run, Time, WriterReport};

/// The longest wait and the failures are of so many reports' time, so that a glance does not miss them.
const REMEMBERED_PERIODS: usize = 4;
/// What a program has said of its queue holds for this long.
const QUEUED_HOLDS: Duration = Duration::from_secs(2);
/// A reason to wait is named if it has held for one over this of the time.
const NOTABLE_HOLD: u32 = 4;

#[derive(Clone, Copy, Default)]
struct Period {
    acknowledged: Amount,
    total_wait: Duration,
    longest_wait: Duration,
    failed: u64,
}

#[derive(Default)]
pub struct Reporter {
    /// Its names. The figures are filled in for each report.
    own: WriterReport,
    /// When the present period began. `None` while the client is idle.
    since: Option<Time>,
    has_begun_a_write: bool,
    present: Period,
    earlier: VecDeque<Period>,
    /// The writes that have had to wait for their turn, by token. Each report drops those that have had it.
    waiting: Vec<(u64, u32)>,
    queued: (Queued, Time),
    counters: SenderCounters,
}

impl Reporter {
    pub fn new(id: u64) -> Reporter {
        Reporter { own: WriterReport { id, ..WriterReport::default() }, ..Reporter::default() }
    }

    pub fn set_name(&mut self, host: &str, pid: u32) {
        let host = host.chars().filter(char::is_ascii_graphic);
        self.own.host = host.take(chunkcast_wire::MAX_REPORTED_NAME_BYTES).collect();
        self.own.pid = pid;
    }

    pub fn on_begun(&mut self, now: Time, chunk: &Chunk) {
        if !std::mem::replace(&mut self.has_begun_a_write, true) {
            self.since.get_or_insert(now);
            self.own.run = Run::around(&chunk.id);
        }
    }

    pub fn on_waiting(&mut self, token: u64, bytes: u32) {
        self.waiting.push((token, bytes));
    }

    pub fn on_queued(&mut self, now: Time, queued: Queued) {
        self.queued = (queued, now + QUEUED_HOLDS);
        if queued != Queued::default() {
            self.since.get_or_insert(now);
        }
    }

    pub fn on_acknowledged(&mut self, wait: Duration, bytes: u32) {
        self.present.acknowledged.chunks += 1;
        self.present.acknowledged.bytes += u64::from(bytes);
        self.present.total_wait += wait;
        self.present.longest_wait = self.present.longest_wait.max(wait);
    }

    pub fn on_failed(&mut self, wait: Duration) {
        self.present.failed += 1;
        self.present.longest_wait = self.present.longest_wait.max(wait);
    }

    pub fn due_at(&self) -> Time {
        self.since.map_or(Time::NEVER, |since| since + REPORT_WRITES_EVERY)
    }

    /// Ends the period. Each of the `open` writes comes with when it was handed over, and its size.
    pub fn report(
        &mut self,
        now: Time,
        open: impl Iterator<Item = (Time, u32)>,
        is_waiting: impl Fn(u64) -> bool,
        counters: SenderCounters,
    ) -> WriterReport {
        let span = (now - self.since.unwrap_or(now)).max(REPORT_WRITES_EVERY);
        let (period, mut unacknowledged) = (std::mem::take(&mut self.present), Amount::default());
        if self.earlier.len() == REMEMBERED_PERIODS {
            self.earlier.pop_front();
        }
        self.earlier.push_back(period);
        self.waiting.retain(|&(token, _)| is_waiting(token));
        let mut longest = self.earlier.iter().map(|it| it.longest_wait).max().unwrap_or_default();
        for (called_at, bytes) in open.chain(self.waiting.iter().map(|&(_, bytes)| (now, bytes))) {
            unacknowledged.chunks += 1;
            unacknowledged.bytes += u64::from(bytes);
            longest = longest.max(now - called_at);
        }
        let failed = self.earlier.iter().map(|it| it.failed).sum();
        let queued = if now < self.queued.1 { self.queued.0 } else { Queued::default() };
        let has_written = self.earlier.iter().any(|it| it.acknowledged.chunks > 0);
        let is_idle =
            !has_written && failed + unacknowledged.chunks == 0 && queued == Queued::default();
        (self.since, self.has_begun_a_write) = ((!is_idle).then_some(now), false);

        let before = std::mem::replace(&mut self.counters, counters);
        let holds = Hold::NAMED.into_iter().filter(|&(hold, _)| hold != Hold::Batch);
        let held = holds.map(|(hold, name)| (counters.held_by(hold) - before.held_by(hold), name));
        let rate = |count: u64| (count as f64 / span.as_secs_f64()).round() as u64;
        WriterReport {
            bytes_s: rate(period.acknowledged.bytes),
            chunks_s: rate(period.acknowledged.chunks),
            mean_wait_us: period.total_wait.as_micros() as u64 / period.acknowledged.chunks.max(1),
            longest_wait_us: longest.as_micros() as u64,
            failed,
            unacknowledged,
            queued,
            held_by: held.max().filter(|it| it.0 > span / NOTABLE_HOLD).map(|it| it.1.into()),
            is_idle,
            ..self.own.clone()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Time::ZERO + Duration::from_millis(ms)
    }

    fn writing() -> Reporter {
        let mut reporter = Reporter::new(1);
        assert_eq!(reporter.due_at(), Time::NEVER);
        reporter.on_begun(at(9000), &Chunk::of("mx/scan/0".parse().unwrap(), b"").unwrap());
        reporter
    }

    fn next_report(reporter: &mut Reporter, open: &[(Time, u32)]) -> WriterReport {
        reporter.report(reporter.due_at(), open.iter().copied(), |it| it == 1, Default::default())
    }

    #[test]
    fn a_write_that_is_never_answered_counts_from_when_it_was_handed_over() {
        let mut reporter = writing();
        reporter.on_waiting(1, 20);
        reporter.on_waiting(2, 300);
        let report = next_report(&mut reporter, &[(at(3000), 1)]);
        assert_eq!((report.longest_wait_us, report.is_idle), (7_000_000, false));
        assert_eq!(report.unacknowledged, Amount { chunks: 2, bytes: 21 });
        assert_eq!(report.run.unwrap().prefix(), "mx/scan/");
    }

    #[test]
    fn a_long_wait_and_a_failure_show_for_some_seconds_and_then_the_client_rests() {
        let mut reporter = writing();
        reporter.on_acknowledged(Duration::from_millis(900), 1000);
        reporter.on_failed(Duration::from_millis(10));
        let reports = [(); 5].map(|()| next_report(&mut reporter, &[]));
        let figures =
            reports.map(|it| (it.bytes_s, it.longest_wait_us / 1000, it.failed, it.is_idle));
        let later = (0, 900, 1, false);
        assert_eq!(figures, [(1000, 900, 1, false), later, later, later, (0, 0, 0, true)]);
        assert_eq!(reporter.due_at(), Time::NEVER);
    }

    #[test]
    fn a_programs_own_queue_is_reported_until_its_word_is_old() {
        let (mut reporter, full) =
            (Reporter::new(1), Queued { is_full: true, ..Queued::default() });
        reporter.on_queued(at(0), full);
        let reports = [(); 2].map(|()| next_report(&mut reporter, &[]));
        assert_eq!(
            reports.map(|it| (it.queued.is_full, it.is_idle)),
            [(true, false), (false, true)]
        );
    }

    #[test]
    fn any_hosts_name_makes_a_report_that_a_voter_takes() {
        let mut reporter = writing();
        reporter.set_name(&"é \x1b[2Jx".repeat(99), 1);
        assert!(next_report(&mut reporter, &[]).is_valid());
    }
}
