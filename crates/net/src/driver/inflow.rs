use std::time::Duration;

use chunkcast_wire::Time;

/// Data is dense once this much has come with no gap of `LULL`.
const DENSE_BYTES: u64 = 256 << 10;
const LULL: Duration = Duration::from_micros(500);
/// And it must have come at this many bytes a microsecond, however small its packets.
const DENSE_RATE: u64 = 100;

/// Tells when data comes so densely that napping is cheaper than being woken for each packet.
///
/// Whoever delivers a packet pays to wake its reader: on one machine that is the sender, six times.
#[derive(Default)]
pub struct Inflow {
    /// When the present spell of data began, and the total before it.
    start: (Time, u64),
    /// When data last came, and the total then.
    last: (Time, u64),
}

impl Inflow {
    /// Takes the total of bytes received so far, once a turn.
    pub fn is_dense(&mut self, now: Time, total: u64) -> bool {
        let due = DENSE_RATE * (now - self.start.0).as_micros() as u64;
        if now - self.last.0 > LULL || self.last.1 - self.start.1 + DENSE_BYTES < due {
            self.start = (now, self.last.1);
        }
        if total == self.last.1 {
            return false;
        }
        self.last = (now, total);
        total - self.start.1 >= DENSE_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn dense_turns(gap_us: u64, bytes: u64) -> usize {
        let mut inflow = Inflow::default();
        (1..=1000).filter(|n| inflow.is_dense(Time(n * gap_us * 1000), n * bytes)).count()
    }

    #[test]
    fn only_a_fast_flow_is_dense() {
        assert!(dense_turns(50, 64_000) > 990);
        assert_eq!(dense_turns(1000, 64_000), 0);
        assert_eq!(dense_turns(100, 1400), 0);
        assert_eq!(dense_turns(100, 0), 0);
    }
}
