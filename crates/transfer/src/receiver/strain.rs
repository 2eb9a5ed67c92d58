use std::time::Duration;

use chunkcast_wire::Time;

/// Data may wait this long in the socket of a process that keeps up with ease.
const USUAL_WAIT: Duration = Duration::from_micros(500);
const MEMORY_SECONDS: f64 = 0.2;

/// The part of the time for which this process has lately been behind with its socket.
///
/// Behind a fast port the processor is the bottleneck, and spare copies waste it just as they would
/// waste the port. So writers are told of it as load.
#[derive(Default)]
pub struct Strain {
    level: f64,
    at: Time,
}

impl Strain {
    pub fn on_packet(&mut self, now: Time, waited: Duration) {
        if waited > USUAL_WAIT && now > self.at {
            let behind = waited.min(now - self.at).as_secs_f64();
            self.level = self.level(now) + 1.0 - (-behind / MEMORY_SECONDS).exp();
            self.at = now;
        }
    }

    pub fn level(&self, now: Time) -> f64 {
        self.level * (-(now - self.at).as_secs_f64() / MEMORY_SECONDS).exp()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_two_seconds(gap_us: u64, waited_us: u64) -> f64 {
        let (mut strain, end) = (Strain::default(), 2_000_000_000);
        for now in (0..=end).step_by(gap_us as usize * 1000) {
            strain.on_packet(Time(now), Duration::from_micros(waited_us));
        }
        strain.level(Time(end))
    }

    #[test]
    fn only_a_socket_that_is_seldom_empty_is_a_strain() {
        assert!(after_two_seconds(100, 3000) > 0.99);
        assert!(after_two_seconds(20_000, 2000) < 0.11);
        assert_eq!(after_two_seconds(100, 200), 0.0);
    }
}
