//! Which flushes of a shared writer must fail.
//!
//! A failure goes to the next flush of any thread, and also to the next flush of each thread that has
//! put a frame since its last. So one thread's flush never uses up another's failure.

use std::sync::{Arc, Weak};

use crate::Error;

thread_local! {
    /// Its address names the thread, and its drop shows that the thread has ended.
    static THREAD: Arc<()> = Arc::default();
}

#[derive(Default)]
pub(crate) struct Failures {
    for_any_thread: Option<Error>,
    /// It has no more entries than there are threads.
    by_thread: Vec<(Weak<()>, Option<Error>)>,
}

impl Failures {
    /// Call when this thread puts a frame, or begins to wait for frames.
    pub fn watch(&mut self) {
        // A thread that is ending has lost its name, and gets only what any thread would.
        if self.own_entry().is_none()
            && let Ok(thread) = THREAD.try_with(Arc::downgrade)
        {
            self.by_thread.retain(|(thread, _)| thread.strong_count() > 0);
            self.by_thread.push((thread, None));
        }
    }

    pub fn note(&mut self, error: &Error) {
        let by_thread = self.by_thread.iter_mut().map(|(_, first)| first);
        for first in by_thread.chain([&mut self.for_any_thread]) {
            first.get_or_insert_with(|| error.clone());
        }
    }

    /// What this thread's flush must report.
    pub fn take(&mut self) -> Option<Error> {
        let own = self.own_entry().and_then(|at| self.by_thread.swap_remove(at).1);
        own.or(self.for_any_thread.take())
    }

    fn own_entry(&self) -> Option<usize> {
        let own = THREAD.try_with(Arc::as_ptr).ok()?;
        self.by_thread.iter().position(|(thread, _)| thread.as_ptr() == own)
    }
}
