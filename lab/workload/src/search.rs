//! The search for the highest rate at which no frame is lost and no backlog grows.

use crate::Workload;

/// The search ends when the rate that failed is within this factor of the one that held.
const CLOSE_ENOUGH: f64 = 1.05;
/// Waits may lengthen by this share of the time that passes: 99% of the rate is then served.
const MOST_GROWTH: f64 = 0.01;
/// The share of the measured time, at each end, over which waits are compared.
const END_SHARE: f64 = 0.1;

/// Doubles the rate until one fails, and then closes in on the highest that holds.
///
/// An overloaded cluster still acknowledges about as much as it can take, so a probe that fails also
/// says where to look. The search goes there and tries the neighbouring rates, in steps that grow until
/// bisecting is quicker. That is only a choice of probes: the result is always a rate that held.
#[derive(Clone, Copy, Debug)]
pub struct RateSearch {
    ceiling: f64,
    held: Option<f64>,
    failed: Option<f64>,
    next: f64,
    /// The factor by which the next probe may differ from the last.
    step: f64,
}

impl RateSearch {
    /// No rate above `ceiling` is tried.
    pub fn new(first: f64, ceiling: f64) -> RateSearch {
        let (ceiling, next) = (ceiling.floor(), first.max(1.0).round());
        RateSearch { ceiling, held: None, failed: None, next, step: CLOSE_ENOUGH }
    }

    /// The whole number of chunks a second to try next, unless there is no more to learn.
    pub fn next_rate(&self) -> Option<f64> {
        let (held, failed) = (self.held.unwrap_or(0.0), self.failed.unwrap_or(f64::INFINITY));
        let rate = self.next.max(held + 1.0).min(failed - 1.0).min(self.ceiling);
        (rate > held && failed > held * CLOSE_ENOUGH).then_some(rate)
    }

    pub fn on_held(&mut self, rate: f64) {
        self.held = Some(rate);
        self.next = match self.middle() {
            Some(middle) => (rate * self.take_step()).floor().min(middle),
            None => rate * 2.0,
        };
    }

    /// `served` is how many chunks a second the probe had acknowledged.
    pub fn on_failed(&mut self, rate: f64, served: f64) {
        self.failed = Some(rate);
        let lowest = self.middle().unwrap_or((rate / 2.0).floor());
        // A probe that acknowledged next to nothing met something other than a plain overload.
        let plausible = self.held.unwrap_or(rate / 16.0)..rate / self.step;
        self.next = match plausible.contains(&served) {
            true => served.floor(),
            false => (rate / self.take_step()).ceil().max(lowest),
        };
    }

    fn take_step(&mut self) -> f64 {
        let step = self.step;
        self.step = (step * step).min(2.0);
        step
    }

    fn middle(&self) -> Option<f64> {
        Some((self.held? * self.failed?).sqrt().round())
    }

    pub fn highest_held(&self) -> Option<f64> {
        self.held
    }

    pub fn lowest_failed(&self) -> Option<f64> {
        self.failed
    }
}

/// Whether frames waited longer at the end of the load than at its start, by more than a hundredth
/// of the time between. A run this short would otherwise hide an overload in the writers' buffers.
///
/// `waits` has the start of each tick of the timeline in which frames were acknowledged, in seconds,
/// and their p99 wait in milliseconds. Medians are compared, so a brief stall is not a backlog.
pub fn backlog_grew(workload: &Workload, load_s: f64, waits: &[(f64, f64)]) -> bool {
    let span_s = load_s - workload.warmup_s;
    let measured = waits.iter().filter(|&&(at_s, _)| at_s >= workload.warmup_s);
    let waits_ms: Vec<f64> = measured.map(|&(_, wait_ms)| wait_ms).collect();
    let ticks = (waits_ms.len() as f64 * END_SHARE).ceil() as usize;
    let median = |some: &[f64]| {
        let mut some = some.to_vec();
        some.sort_by(f64::total_cmp);
        some.get(some.len() / 2).copied().unwrap_or(0.0)
    };
    let growth_ms = median(&waits_ms[waits_ms.len() - ticks..]) - median(&waits_ms[..ticks]);
    growth_ms / 1000.0 > MOST_GROWTH * span_s
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `served` is what a cluster of this capacity acknowledges when it is offered more.
    fn search(first: f64, ceiling: f64, capacity: f64, served: f64) -> (Option<f64>, usize) {
        let (mut search, mut probes) = (RateSearch::new(first, ceiling), 0);
        while let Some(rate) = search.next_rate() {
            match rate <= capacity {
                true => search.on_held(rate),
                false => search.on_failed(rate, served.min(rate)),
            }
            probes += 1;
        }
        (search.highest_held(), probes)
    }

    #[test]
    fn it_ends_just_under_the_capacity_from_either_side_however_misleading_the_failures() {
        for capacity in [1.0, 2.0, 3.0, 40.0, 75.0, 290.0, 1000.0] {
            for served in [0.0, 0.6, 1.0, 1.3, 100.0].map(|share| share * capacity) {
                let (found, probes) = search(75.0, f64::INFINITY, capacity, served);
                assert!((capacity / CLOSE_ENOUGH..=capacity).contains(&found.unwrap()));
                let most_probes = if served == capacity { 9 } else { 12 };
                assert!(probes <= most_probes, "{probes} for {capacity} and {served}");
            }
        }
    }

    #[test]
    fn a_failure_that_shows_the_capacity_leaves_two_more_probes() {
        assert_eq!(search(1200.0, f64::INFINITY, 850.0, 830.0), (Some(830.0), 3));
        assert_eq!(search(1200.0, f64::INFINITY, 850.0, 880.0), (Some(839.0), 3));
    }

    #[test]
    fn it_stops_at_the_ceiling_and_at_nothing() {
        assert_eq!(search(75.0, 200.5, 1000.0, 0.0), (Some(200.0), 3));
        assert_eq!(search(75.0, 200.0, 0.0, 0.0).0, None);
    }

    #[test]
    fn a_stall_is_no_backlog_but_lengthening_waits_are() {
        let text = "duration_s = 20\n[cluster]\nservers = 6\n[writers]\ncount = 1";
        let workload = Workload::parse(text, &[]).unwrap();
        let grew = |wait_ms: fn(f64) -> f64| {
            let ticks = (0..200).map(|tick| f64::from(tick) / 10.0);
            backlog_grew(&workload, 20.0, &Vec::from_iter(ticks.map(|at| (at, wait_ms(at)))))
        };
        assert!(!grew(|at| if (19.0..19.5).contains(&at) { 900.0 } else { 30.0 }));
        assert!(grew(|at| 30.0 + 20.0 * at));
        assert!(!backlog_grew(&workload, 20.0, &[]));
    }
}
