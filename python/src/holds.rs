//! Holding runs in use, so that `tier` does not seal them.

use std::collections::VecDeque;
use std::sync::Arc;

use chunkcast_client::{ChunkId, Client, Run, RunHold};
use pyo3::prelude::*;

use crate::link::{Link, OfProcess};

/// A writer may come back to any run, but one that lives for months must not hold them all.
const MAX_RECENT_RUNS: usize = 64;

#[pyclass(module = "chunkcast._native")]
pub struct Hold(Option<(OfProcess<RunHold>, Link)>);

impl Hold {
    /// The link keeps the client connected.
    pub fn new(link: Link, run: Run) -> PyResult<Hold> {
        Ok(Hold(Some((OfProcess::new(link.threads()?.client.hold(run)), link))))
    }
}

#[pymethods]
impl Hold {
    fn release(&mut self) {
        self.0 = None;
    }
}

/// The holds on the runs into which a writer has put last, the latest first.
#[derive(Default)]
pub struct RecentRuns(VecDeque<Arc<RunHold>>);

impl RecentRuns {
    /// Returns the hold, which a frame keeps for as long as it is on its way.
    pub fn note(&mut self, client: &Client, id: &ChunkId) -> Option<Arc<RunHold>> {
        let slash = id.as_str().rfind('/')?;
        let known = self.0.iter().position(|it| it.run().prefix() == &id.as_str()[..=slash]);
        let known = known.and_then(|place| self.0.remove(place));
        let hold = known.or_else(|| Some(Arc::new(client.hold(Run::around(id)?))))?;
        self.0.push_front(hold.clone());
        self.0.truncate(MAX_RECENT_RUNS);
        Some(hold)
    }
}
