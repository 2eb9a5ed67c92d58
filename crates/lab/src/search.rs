//! The search for the highest rate at which no frame is lost and no backlog grows.

use crate::Workload;

/// The search ends when the rate that failed is within this factor of the one that held.
const CLOSE_ENOUGH: f64 = 1.05;
/// Waits may lengthen by this share of the time that passes: 99% of the rate is then served.
const MOST_GROWTH: f64 = 0.01;
/// The share of the measured time, at each end, over which waits are compared.
const END_SHARE: f64 = 0.1;

/// Doubles or halves the rate until one holds and one fails, and then bisects.
#[derive(Clone, Copy, Debug)]
pub struct RateSearch {
    first: f64,
    ceiling: f64,
    held: Option<f64>,
    failed: Option<f64>,
}

impl RateSearch {
    /// No rate above `ceiling` is tried.
    pub fn new(first: f64, ceiling: f64) -> RateSearch {
        RateSearch { first, ceiling: ceiling.floor(), held: None, failed: None }
    }

    /// The whole number of chunks a second to try next, unless there is no more to learn.
    pub fn next_rate(&self) -> Option<f64> {
        let rate = match (self.held, self.failed) {
            (None, None) => self.first.max(1.0),
            (Some(held), None) => held * 2.0,
            (None, Some(failed)) => (failed / 2.0).floor(),
            (Some(held), Some(failed)) if failed <= held * CLOSE_ENOUGH => return None,
            (Some(held), Some(failed)) => (held * failed).sqrt(),
        };
        let rate = rate.round().min(self.ceiling);
        (rate > self.held.unwrap_or(0.0) && Some(rate) != self.failed).then_some(rate)
    }

    pub fn record(&mut self, rate: f64, held: bool) {
        *if held { &mut self.held } else { &mut self.failed } = Some(rate);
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

    fn search(first: f64, ceiling: f64, capacity: f64) -> (Option<f64>, usize) {
        let (mut search, mut probes) = (RateSearch::new(first, ceiling), 0);
        while let Some(rate) = search.next_rate() {
            search.record(rate, rate <= capacity);
            probes += 1;
        }
        (search.highest_held(), probes)
    }

    #[test]
    fn it_ends_just_under_the_capacity_from_either_side() {
        for capacity in [1.0, 2.0, 3.0, 40.0, 75.0, 290.0, 1000.0] {
            let (found, probes) = search(75.0, f64::INFINITY, capacity);
            assert!((capacity / CLOSE_ENOUGH..=capacity).contains(&found.unwrap()), "{capacity}");
            assert!(probes <= 9, "{probes} for {capacity}");
        }
    }

    #[test]
    fn it_stops_at_the_ceiling_and_at_nothing() {
        assert_eq!(search(75.0, 200.5, 1000.0), (Some(200.0), 3));
        assert_eq!(search(75.0, 200.0, 0.0).0, None);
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
