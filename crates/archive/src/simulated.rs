//! Archives in folders for a simulator, in which a seed decides the order of all work.

use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::time::Duration;

thread_local! {
    static ROOT_AND_CALL_TIME: RefCell<Option<(PathBuf, Duration)>> = const { RefCell::new(None) };
}

/// While it lives, this thread starts no other for an archive in a folder.
#[doc(hidden)]
pub struct Simulation(());

impl Simulation {
    /// Each call to a folder sleeps for `call_time` on the caller's runtime, and then runs there.
    /// `root` stands for `/`, so that the log, whose bytes take time, has no name of this machine's.
    pub fn begin(root: &Path, call_time: Duration) -> Simulation {
        ROOT_AND_CALL_TIME.set(Some((root.into(), call_time)));
        Simulation(())
    }

    pub(crate) fn call_time() -> Option<Duration> {
        ROOT_AND_CALL_TIME.with_borrow(|it| Some(it.as_ref()?.1))
    }

    /// Where the folder of a place lies on this machine.
    pub(crate) fn real_path(place: &Path) -> PathBuf {
        ROOT_AND_CALL_TIME.with_borrow(|it| match (it, place.strip_prefix("/")) {
            (Some((root, _)), Ok(within)) => root.join(within),
            _ => place.into(),
        })
    }
}

impl Drop for Simulation {
    fn drop(&mut self) {
        ROOT_AND_CALL_TIME.set(None);
    }
}
