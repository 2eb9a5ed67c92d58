//! Tells a standing queue from the spikes of delay that stalling hosts and tunnels cause.
//!
//! A spike holds up a few milliseconds of packets, whatever the load, so a smaller window would not end it.
//! The last of those packets have hardly waited, where a standing queue delays them all. So on a path with
//! much jitter, a writer's queueing is the least that its data has lately had.
//! The journal's `spikes-of-delay.md` has the measurements. Times are in seconds.

use chunkcast_wire::Time;

/// Switches' queues make this much jitter by themselves. Up to here, every packet counts.
const USUAL_JITTER: f64 = 1e-3;
/// A spike lasts up to this multiple of the jitter beyond that.
const SPIKE_JITTERS: f64 = 24.0;

/// One writer's least queueing in two halves of a spike's length, each with its start.
#[derive(Default)]
pub struct Spikes([(Time, f64); 2]);

impl Spikes {
    /// A run's `queueing` without spikes, where control packets come `jitter` late on average.
    pub fn take_off(&mut self, now: Time, queueing: f64, jitter: f64) -> f64 {
        let longest = SPIKE_JITTERS * (jitter - USUAL_JITTER);
        let age = |(since, _): (Time, f64)| (now - since).as_secs_f64();
        let [older, newer] = &mut self.0;
        if age(*newer) >= longest / 2.0 {
            *older = std::mem::replace(newer, (now, queueing));
        }
        newer.1 = newer.1.min(queueing);
        if age(*older) < longest { older.1.min(newer.1) } else { newer.1 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds of queueing that count, for a run in each millisecond that has queued so long.
    fn counted(jitter: f64, queueing_ms: impl Fn(u64) -> u64) -> Vec<u64> {
        let mut spikes = Spikes::default();
        let count = |ms| spikes.take_off(Time(ms * 1_000_000), queueing_ms(ms) as f64, jitter);
        (1000..1400).map(count).map(|it| it as u64).collect()
    }

    #[test]
    fn a_spike_counts_only_where_there_is_little_jitter() {
        let spikes = |ms| ms % 20;
        assert_eq!(counted(4e-3, spikes), [0; 400]);
        assert_eq!(counted(USUAL_JITTER, spikes), Vec::from_iter((0..400).map(spikes)));
    }

    #[test]
    fn a_queue_counts_once_it_has_stood_and_no_longer_when_it_has_drained() {
        let counted = counted(4e-3, |ms| if (1100..1300).contains(&ms) { 30 } else { 0 });
        assert_eq!(counted[175..300], [30; 125]);
        assert_eq!(counted[300..], [0; 100]);
    }
}
