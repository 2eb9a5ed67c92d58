use std::time::Duration;

use chunkcast_wire::Time;

/// Data may wait this long in the socket of a process that keeps up with ease.
const USUAL_WAIT: Duration = Duration::from_micros(500);
/// A thread that does nothing but receive counts as a port with this load.
const LOAD_OF_BUSY_THREAD: f64 = 0.85;
/// Spare copies are half of all receiving, and writers give them up between loads of 0.5 and 0.6. So
/// the load rises this steeply at first, to get there when receiving takes a fifth of the thread. It
/// then rests below the load at which writers would avoid the server.
const FIRST_SLOPE: f64 = 2.5;
const LOAD_WITHOUT_SPARES: f64 = 0.65;
const MEMORY_SECONDS: f64 = 0.2;

/// How near this process is to the most that it can receive.
///
/// Behind a fast port the processor is the bottleneck, and spare copies waste it just as they would
/// waste the port. So writers are told of it as load. There are two signs, and neither is enough
/// alone. A thread that gets no processor is seldom busy, but its data waits. A thread that is always
/// busy may keep its queue short, because writers have only a few chunks open.
#[derive(Default)]
pub struct CpuLoad {
    behind: PartOfTime,
    busy: PartOfTime,
}

/// The part of the recent past that was spent in some state.
#[derive(Default)]
struct PartOfTime {
    level: f64,
    at: Time,
}

impl CpuLoad {
    pub fn on_packet(&mut self, now: Time, waited: Duration) {
        if waited > USUAL_WAIT {
            self.behind.add(now, waited);
        }
    }

    pub fn on_receive_time(&mut self, now: Time, busy: Duration) {
        self.busy.add(now, busy);
    }

    pub fn level(&self, now: Time) -> f64 {
        let busy = self.busy.level(now);
        let by_busy = (FIRST_SLOPE * busy).min(LOAD_WITHOUT_SPARES).max(LOAD_OF_BUSY_THREAD * busy);
        self.behind.level(now).max(by_busy)
    }
}

impl PartOfTime {
    /// Counts the `span` that ends now, as far as it has not been counted.
    fn add(&mut self, now: Time, span: Duration) {
        if now > self.at {
            let seconds = span.min(now - self.at).as_secs_f64();
            self.level = self.level(now) + 1.0 - (-seconds / MEMORY_SECONDS).exp();
            self.at = now;
        }
    }

    fn level(&self, now: Time) -> f64 {
        self.level * (-(now - self.at).as_secs_f64() / MEMORY_SECONDS).exp()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_two_seconds(gap_us: u64, waited_us: u64) -> f64 {
        let (mut load, end) = (CpuLoad::default(), 2_000_000_000);
        for now in (0..=end).step_by(gap_us as usize * 1000) {
            load.on_packet(Time(now), Duration::from_micros(waited_us));
        }
        load.level(Time(end))
    }

    #[test]
    fn only_a_socket_that_is_seldom_empty_is_load() {
        assert!(after_two_seconds(100, 3000) > 0.99);
        assert!(after_two_seconds(20_000, 2000) < 0.11);
        assert_eq!(after_two_seconds(100, 200), 0.0);
    }

    #[test]
    fn spares_are_given_up_long_before_the_thread_is_full() {
        let levels = [100, 300, 700].map(|busy_us| {
            let (mut load, end) = (CpuLoad::default(), 2_000_000_000);
            for now in (0..=end).step_by(1_000_000) {
                load.on_receive_time(Time(now), Duration::from_micros(busy_us));
            }
            (100.0 * load.level(Time(end))).round()
        });
        assert_eq!(levels, [25.0, 65.0, 65.0]);
    }

    #[test]
    fn a_busy_thread_is_load_although_no_data_waits() {
        let (mut load, end) = (CpuLoad::default(), 2_000_000_000);
        for now in (0..=end).step_by(400_000) {
            load.on_packet(Time(now), Duration::from_micros(400));
            load.on_receive_time(Time(now), Duration::from_micros(360));
        }
        assert!((0.75..0.78).contains(&load.level(Time(end))));
    }
}
