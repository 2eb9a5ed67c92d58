//! `chunkcast_frames`.

use std::collections::VecDeque;
use std::mem::MaybeUninit;
use std::time::{Duration, Instant};

use chunkcast_series::{Follower, Frame};

use super::Series;
use crate::boundary::{ENDED, Failure, NOTHING_NEW, Outcome, Status, given, guarded};
use crate::connection::Handle;
use crate::reads::OwnedBytes;

const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);

struct Frames {
    follower: Follower,
    ready: VecDeque<Frame>,
    /// The modules of the frame that the caller has.
    lent: Vec<OwnedBytes>,
}

/// `chunkcast_frame`.
#[repr(C)]
struct LentFrame {
    number: u64,
    modules: *const OwnedBytes,
    count: usize,
}

impl Frames {
    async fn next(&mut self, timeout: Duration) -> Outcome<Frame> {
        let began = Instant::now();
        loop {
            if let Some(frame) = self.ready.pop_front() {
                return Ok(frame);
            }
            let left = timeout.saturating_sub(began.elapsed());
            match (self.follower.next_batch_within(left).await, began.elapsed() < timeout) {
                (Ok(Some(frames)), has_time)
                    if has_time || !frames.is_empty() || !self.follower.is_caught_up() =>
                {
                    self.ready = frames.into()
                }
                (Ok(Some(_)), _) => {
                    return Err(Failure {
                        status: NOTHING_NEW,
                        words: c"no frame has come".into(),
                    });
                }
                (Ok(None), _) => {
                    return Err(Failure { status: ENDED, words: c"the series has ended".into() });
                }
                (Err(error), true) if error.is_transient() => {
                    tokio::time::sleep(PAUSE_AFTER_FAILURE).await
                }
                (Err(error), _) => return Err(error.into()),
            }
        }
    }
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_series_follow(
    series: Option<&Series>,
    from: u64,
    frames: Option<&mut MaybeUninit<Box<Handle<Frames>>>>,
) -> Status {
    guarded(|| {
        let (Handle { value, link }, frames) =
            (Handle::usable(series, "series")?, given(frames, "frames")?);
        let follower = value.series.follow(from);
        frames.write(Handle::new(
            link,
            Frames { follower, ready: VecDeque::new(), lent: Vec::new() },
        ));
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_frames_next(
    frames: Option<&mut Handle<Frames>>,
    timeout_ms: i32,
    frame: Option<&mut MaybeUninit<LentFrame>>,
) -> Status {
    guarded(|| {
        let (Handle { value, link }, frame) =
            (Handle::usable(frames, "frames")?, given(frame, "frame")?);
        let timeout = timeout_ms.try_into().map_or(Duration::MAX, Duration::from_millis);
        let Frame { number, modules } = link.wait(value.next(timeout))?;
        value.lent = modules.into_iter().map(OwnedBytes::from).collect();
        frame.write(LentFrame { number, modules: value.lent.as_ptr(), count: value.lent.len() });
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_frames_free(frames: Option<Box<Handle<Frames>>>) {
    Handle::free(frames);
}
