//! When spare copies cost more processor time than a server or a writer has.

use std::time::Duration;

use chunkcast_wire::Time;

use crate::fading::MEMORY;

/// Data may wait this long in the socket of a process that keeps up with ease.
const USUAL_WAIT: Duration = Duration::from_micros(500);
/// A thread that does nothing but receive counts as a port with this load, and so does a full machine.
const FULL_LOAD: f64 = 0.85;
/// Spare copies are half of all receiving, and writers give them up between loads of 0.5 and 0.6. Where
/// no idle core can take over, the load rises this steeply at first, to get there when receiving takes a
/// fifth of a thread. It then rests below the load at which writers would avoid a server.
const FIRST_SLOPE: f64 = 2.5;
const LOAD_WITHOUT_SPARES: f64 = 0.65;
/// Up to this, a load only helps writers to choose between servers.
const LOAD_WITH_SPARES: f64 = 0.45;

/// How short a process is of processor time for receiving.
///
/// Behind a fast port the processor is the bottleneck, and spare copies waste it just as they would
/// waste the port. So writers are told of it as load. There are two signs, and neither is enough
/// alone. A thread that gets no processor is seldom busy, but its data waits. A thread that is always
/// busy may keep its queue short, because writers have only a few chunks open. And on a machine with
/// few idle cores, receiving takes its time from hashing and writing.
#[derive(Default)]
pub struct CpuLoad {
    behind: PartOfTime,
    busy: PartOfTime,
    /// Of the machine's cores, on average.
    host_busy: PartOfTime,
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

    pub fn on_receive_time(&mut self, now: Time, busy: Duration, host_load: f64) {
        self.busy.add(now, busy);
        self.host_busy.add(now, (now - self.host_busy.at).mul_f64(host_load.clamp(0.0, 1.0)));
    }

    pub fn level(&self, now: Time) -> f64 {
        let busy = self.busy.level(now);
        let of_host = (FULL_LOAD * self.host_busy.level(now)).max(LOAD_WITH_SPARES);
        self.behind.level(now).max(FULL_LOAD * busy).max(of_host.min(load_of_spares(busy)))
    }

    /// The level of a server whose socket any stall would overflow. Idle cores do not make up for that.
    pub fn level_without_slack(&self, now: Time) -> f64 {
        self.level(now).max(load_of_spares(self.busy.level(now)))
    }

    /// For a writer's own loop. A load that narrows nothing counts as 0, since it would only hide which
    /// servers are idle.
    pub fn narrowing_percent(&self, now: Time) -> u8 {
        let load = self.level(now);
        if load > LOAD_WITH_SPARES { (100.0 * load) as u8 } else { 0 }
    }
}

fn load_of_spares(busy: f64) -> f64 {
    (FIRST_SLOPE * busy).min(LOAD_WITHOUT_SPARES)
}

impl PartOfTime {
    /// Counts the `span` that ends now, as far as it has not been counted.
    fn add(&mut self, now: Time, span: Duration) {
        if now > self.at {
            let seconds = span.min(now - self.at).as_secs_f64();
            self.level = self.level(now) + 1.0 - (-seconds / MEMORY).exp();
            self.at = now;
        }
    }

    fn level(&self, now: Time) -> f64 {
        self.level * (-(now - self.at).as_secs_f64() / MEMORY).exp()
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

    fn levels(host_load: f64) -> [f64; 3] {
        [100, 300, 700].map(|busy_us| {
            let (mut load, end) = (CpuLoad::default(), 2_000_000_000);
            for now in (0..=end).step_by(1_000_000) {
                load.on_receive_time(Time(now), Duration::from_micros(busy_us), host_load);
            }
            (100.0 * load.level(Time(end))).round()
        })
    }

    #[test]
    fn a_full_machine_gives_up_spares_long_before_the_thread_is_full() {
        assert_eq!(levels(1.0), [25.0, 65.0, 65.0]);
    }

    #[test]
    fn a_machine_with_idle_cores_keeps_its_spares_until_the_event_loop_is_nearly_full() {
        assert_eq!(levels(0.4), [25.0, 45.0, 60.0]);
    }

    #[test]
    fn a_busy_thread_is_load_although_no_data_waits() {
        let (mut load, end) = (CpuLoad::default(), 2_000_000_000);
        for now in (0..=end).step_by(400_000) {
            load.on_packet(Time(now), Duration::from_micros(400));
            load.on_receive_time(Time(now), Duration::from_micros(360), 1.0);
        }
        assert!((0.75..0.78).contains(&load.level(Time(end))));
    }
}
