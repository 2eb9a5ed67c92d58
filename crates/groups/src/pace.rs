//! How much a worker takes at once. More costs the log less, and less spreads slow work evenly.
//!
//! All of it is guesswork, and affects only speed.

use std::time::Duration;

use chunkcast_wire::{FeedPosition, POSITIONS_PER_COMMIT};

/// A worker takes what it gets through in about this time, and at least one frame.
const WORK_PER_TAKE: Duration = Duration::from_millis(100);
pub(crate) const MAX_BATCH_FRAMES: usize = 4096;
/// A batch ends with the frame that takes it beyond this size.
pub(crate) const BATCH_BYTES: usize = 16 << 20;

pub(crate) struct Pace {
    frames: usize,
    frames_per_commit: f64,
}

impl Pace {
    pub fn new(frames_per_commit: u32) -> Pace {
        Pace { frames: 1, frames_per_commit: frames_per_commit.into() }
    }

    /// So many commits had so many frames, counting those that went to other workers.
    pub fn on_commits(&mut self, commits: usize, frames: usize) {
        if frames > 0 {
            self.frames_per_commit = frames as f64 / commits as f64;
        } else if commits > 0 {
            self.frames_per_commit /= 2.0;
        }
    }

    /// The worker has come back for more, and has yet to acknowledge `open` frames.
    pub fn on_batch_done(&mut self, frames: usize, bytes: usize, took: Duration, open: usize) {
        let by_time = frames as f64 * WORK_PER_TAKE.div_duration_f64(took);
        let by_size = (BATCH_BYTES * frames / bytes.max(1)).clamp(1, MAX_BATCH_FRAMES);
        // One that acknowledges rarely would run out of spans.
        self.frames = (by_time as usize).min(self.frames * 4).max(open / 8).clamp(1, by_size);
    }

    /// Where this take and the next would end, given the first positions of the commits from the
    /// frontier on. Also whether those ran out.
    pub fn cuts(
        &self,
        frontier: FeedPosition,
        commits: impl Iterator<Item = FeedPosition>,
        count: usize,
    ) -> (Vec<FeedPosition>, bool) {
        let guess = self.frames_per_commit.round() as usize;
        self.cuts_by_size(frontier, commits.map(|start| (start, guess)), count)
    }

    /// The same with no guess, given how many frames each commit has.
    pub fn cuts_by_size(
        &self,
        frontier: FeedPosition,
        commits: impl Iterator<Item = (FeedPosition, usize)>,
        count: usize,
    ) -> (Vec<FeedPosition>, bool) {
        // Each position weighs as much as its commit has frames.
        let step = self.frames as FeedPosition * POSITIONS_PER_COMMIT;
        let (mut cuts, mut at, mut left) = (Vec::new(), frontier, step);
        for (start, frames) in commits {
            let (end, weight) = (start + POSITIONS_PER_COMMIT, frames.max(1) as FeedPosition);
            at = at.max(start);
            while let advance @ 1.. = left.div_ceil(weight).min(end.saturating_sub(at)) {
                (at, left) = (at + advance, left.saturating_sub(advance * weight));
                if left == 0 {
                    cuts.push(at);
                    left = step;
                }
                if cuts.len() >= count {
                    return (cuts, false);
                }
            }
        }
        cuts.extend((left < step).then_some(at));
        (cuts, true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_work_is_cut_within_a_pack_and_quick_work_across_many() {
        let mut pace = Pace::new(512);
        let commits = || [1024, 4096, 5120].into_iter();
        assert_eq!(pace.cuts(2044, commits(), 3), (vec![2046, 2048, 4098], false));
        (0..5).for_each(|_| pace.on_batch_done(100, 400, Duration::from_micros(100), 0));
        assert_eq!(pace.cuts(0, commits(), 3), (vec![5120, 6144], true));
        pace.on_batch_done(1024, 4096, Duration::from_secs(1024), 0);
        assert_eq!(pace.cuts(0, commits(), 1), (vec![1026], false));
    }
}
