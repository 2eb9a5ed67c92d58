//! Work that no job waits for: giving space back, and checkpoints.

use std::collections::BTreeSet;
use std::io;

use super::Store;
use crate::{journal, lock};

/// Writes of chunks wait once the index is this many checkpoints behind.
const MAX_CHECKPOINTS_BEHIND: usize = 4;

/// Space that is not given back is wasted, but harms no copy.
fn tolerate(result: io::Result<()>) {
    match result {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            tracing::warn!(%error, "could not give disk space back");
        }
        _ => {}
    }
}

impl Store {
    fn is_behind(&self, checkpoints: usize) -> bool {
        self.index.backlog() >= checkpoints * self.config.checkpoint_changes
    }

    pub(crate) fn is_untidy(&self) -> bool {
        self.index.has_released() || self.is_behind(1)
    }

    pub(super) fn wait_for_checkpoints(&self) {
        if self.is_behind(MAX_CHECKPOINTS_BEHIND) {
            self.tidy();
        }
    }

    pub(crate) fn tidy(&self) {
        let _alone = lock(&self.tidying);
        let due = self.is_behind(1) && self.failure.get().is_none();
        let checkpoint = due.then(|| self.index.freeze());
        // Before the checkpoint is saved: until then, a restart replays these frees.
        let released = self.index.take_released();
        self.remove_dead(BTreeSet::from_iter(released.iter().map(|extent| extent.segment)));
        released.into_iter().for_each(|extent| tolerate(self.segments.punch(extent)));

        let Some(checkpoint) = checkpoint else { return };
        match self.index.save(&checkpoint) {
            Ok(()) => tolerate(journal::trim(&*self.disk, checkpoint.head.next_page)),
            Err(error) => drop(self.fail_unless_full(error)),
        }
        self.remove_dead(self.segments.numbers());
    }

    /// Clears up after the last process.
    pub(super) fn sweep(&self) {
        self.remove_dead(self.segments.numbers());
        for segment in self.segments.numbers() {
            if let Some(usage) = self.index.usage(segment) {
                tolerate(self.segments.trim(segment, usage.end));
            }
        }
        self.tidy();
    }

    fn remove_dead(&self, segments: impl IntoIterator<Item = u32>) {
        for segment in segments {
            // In this order: a copy is in the index before its pin goes. And after a failure the
            // journal may name copies that the index has never seen.
            if self.segments.is_finished(segment)
                && self.index.usage(segment).is_none()
                && self.failure.get().is_none()
            {
                tolerate(self.segments.remove(segment));
            }
        }
    }
}
