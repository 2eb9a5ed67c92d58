//! Finds that a path has suddenly become far slower, as when a link falls back to a lower speed.
//!
//! The controller's means and its law take most of a second to follow that. Writers meanwhile keep choosing
//! the port, and its queue overflows. But while a long queue stands, what arrives is all that the path carries.

use chunkcast_wire::Time;

use crate::LEAST_BURST_BYTES;

/// The queue must stand for so many seconds and bytes.
const LEAST_SPELL: (f64, f64) = (0.005, 16.0 * LEAST_BURST_BYTES);
/// A slow link gives up its queue evenly, and a host that stalls in bunches. So no pause may take a larger part
/// of the spell than this.
const MOST_PAUSE: f64 = 0.25;
/// A port's part of a full uplink seldom falls to under this part of its mean.
const TELLING_PART: f64 = 1.0 / 3.0;

#[derive(Default)]
pub struct Slowdown(Option<Spell>);

/// A time in which every run has come out of a long queue.
struct Spell {
    since: Time,
    last_at: Time,
    longest_pause: f64,
    /// Without the first run's.
    bytes: f64,
}

impl Slowdown {
    /// Takes a run at a port that has lately `carried` so many bytes a second. Returns the part of that which
    /// the path still carries, if it is far less.
    pub fn on_run(&mut self, now: Time, bytes: f64, is_queued: bool, carried: f64) -> Option<f64> {
        let Some(spell) = self.0.as_mut().filter(|_| is_queued) else {
            self.0 = is_queued.then_some(Spell {
                since: now,
                last_at: now,
                longest_pause: 0.0,
                bytes: 0.0,
            });
            return None;
        };
        let pause = now - std::mem::replace(&mut spell.last_at, now);
        spell.longest_pause = spell.longest_pause.max(pause.as_secs_f64());
        spell.bytes += bytes;
        let seconds = (now - spell.since).as_secs_f64();
        if seconds < LEAST_SPELL.0.max(spell.longest_pause / MOST_PAUSE)
            || spell.bytes < LEAST_SPELL.1
        {
            return None;
        }
        self.0.take().map(|it| it.bytes / seconds / carried).filter(|&part| part < TELLING_PART)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first finding at a port of 1 GB/s, from queued runs of 9 kB that come at these microseconds.
    fn finding(mut times_us: impl Iterator<Item = u64>) -> Option<f64> {
        let mut slowdown = Slowdown::default();
        times_us.find_map(|us| slowdown.on_run(Time(us * 1000), 9000.0, true, 1e9))
    }

    #[test]
    fn an_even_trickle_is_a_slower_path_and_neither_a_full_one_nor_a_stalling_host_is() {
        assert!(finding((0..100).map(|run| run * 90)).is_some_and(|it| (it - 0.1).abs() < 0.001));
        assert_eq!(finding((0..10_000).map(|run| run * 9)), None);
        assert_eq!(finding((0..120).map(|run| run / 30 * 20_000 + run)), None);
    }
}
