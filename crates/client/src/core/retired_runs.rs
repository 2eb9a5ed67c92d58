//! The runs that this client has found to be retired.
//!
//! A write learns that its run is retired only at its very end, from the log, when its bytes are on
//! three disks already. A writer that has fallen behind may hold many more chunks of that run. If it
//! sent them too, they would take the disks' time from the chunks that can still be stored, and the
//! writer would be just as late for its next run. A log never undoes a retirement, so one answer is
//! enough. Only its successor after `recover` may know nothing of it.

use std::collections::VecDeque;

use chunkcast_wire::{ChunkId, Founding, Run};

/// A writer has few runs open at once. Forgetting one costs only a wasted write.
const MAX_REMEMBERED: usize = 64;

#[derive(Default)]
pub struct RetiredRuns {
    /// Oldest first.
    runs: VecDeque<Run>,
    /// The log in which they are retired.
    founding: Option<Founding>,
}

impl RetiredRuns {
    /// Forgets the runs if `founding` is that of another log.
    pub fn set_founding(&mut self, founding: Option<Founding>) {
        if std::mem::replace(&mut self.founding, founding) != founding {
            self.runs.clear();
        }
    }

    pub fn covers(&self, id: &ChunkId) -> bool {
        self.runs.iter().any(|run| id.as_str().starts_with(run.prefix()))
    }

    /// Notes that `id` is retired, and returns its run if that is news.
    ///
    /// The answer does not say which of the runs around the ID was retired. But a chunk of a run is
    /// never retired alone, so the innermost run is gone in any case.
    pub fn learn(&mut self, id: &ChunkId) -> Option<Run> {
        let (name, _) = id.as_str().rsplit_once('/').filter(|_| !self.covers(id))?;
        let run = Run::new(&format!("{name}/")).ok()?;
        if self.runs.len() == MAX_REMEMBERED {
            self.runs.pop_front();
        }
        self.runs.push_back(run.clone());
        Some(run)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_retired_chunk_speaks_for_its_innermost_run_and_no_other() {
        let id = |text: &str| ChunkId::new(text).unwrap();
        let mut retired = RetiredRuns::default();
        assert_eq!(retired.learn(&id("loose")), None);
        assert_eq!(retired.learn(&id("/loose")), None);
        assert_eq!(retired.learn(&id("a/b/1")), Run::new("a/b").ok());
        assert_eq!(retired.learn(&id("a/b/2")), None);
        assert_eq!(retired.learn(&id("c//1")).unwrap().prefix(), "c//");
        assert!(["a/b/2", "a/b/c/1"].iter().all(|text| retired.covers(&id(text))));
        let others = ["a/1", "a/bc/1", "c/1", "loose-too", "/other"];
        assert!(others.iter().all(|text| !retired.covers(&id(text))));
    }
}
