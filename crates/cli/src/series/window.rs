//! How far `series put` reads ahead of its answers.
//!
//! A frame's time runs from when it is read. So no more are under way than were stored within the last
//! sixth of that time, which doubles with each round trip until the link is full.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use chunkcast_series::Description;

const PACK_BYTES: u64 = 4_000_000;
const MAX_SPAN: Duration = Duration::from_secs(10);

pub struct Window {
    span: Duration,
    /// It closes only after each so many frames, so that packs stay whole.
    pack_frames: u64,
    stored: u64,
    /// When each answer within the span came, and how many frames were stored before it.
    answers: VecDeque<(Instant, u64)>,
}

impl Window {
    pub fn new(description: &Description, timeout: Duration) -> Window {
        let fitting = PACK_BYTES / description.frame_bytes().unwrap_or(1).max(1);
        let pack_frames = fitting.min(description.block_frames.into()).max(1);
        let span = (timeout / 6).min(MAX_SPAN);
        Window { span, pack_frames, stored: 0, answers: VecDeque::new() }
    }

    pub fn on_stored(&mut self, now: Instant, frames: u64) {
        while self.answers.pop_front_if(|it| now - it.0 > self.span).is_some() {}
        self.answers.push_back((now, self.stored));
        self.stored += frames;
    }

    /// Whether another frame may follow so many.
    pub fn admits(&self, now: Instant, given: u64) -> bool {
        let oldest = self.answers.iter().find(|it| now - it.0 <= self.span);
        let lately = oldest.map_or(0, |it| self.stored - it.1);
        !given.is_multiple_of(self.pack_frames) || given - self.stored <= lately
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_fills_a_link_of_any_rate_and_no_frame_waits_for_half_its_time() {
        let timeout = Duration::from_secs(10);
        for per_frame in [2, 100, 2000].map(Duration::from_millis) {
            let mut window = Window::new(&Description::array("uint8", &[PACK_BYTES]), timeout);
            let (mut now, mut given) = (Instant::now(), 0);
            for stored in 0..10_000 {
                while given < 20_000 && window.admits(now, given) {
                    given += 1;
                }
                assert!(per_frame * ((given - stored) as u32) < timeout / 2);
                assert!(given - stored > stored.min(1));
                now += per_frame;
                window.on_stored(now, 1);
            }
        }
    }
}
