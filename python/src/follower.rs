//! Following commits. The queue is on this side, so that Ctrl-C cannot fall between a batch's
//! arrival and its being kept.

use std::collections::VecDeque;
use std::time::Instant;

use chunkcast_client::{Commit, Cursor};
use chunkcast_wire::Backoff;
use chunkcast_wire::timeouts::CALL_RETRY;
use pyo3::prelude::*;

use crate::errors;
use crate::link::{Link, duration};

#[pyclass(module = "chunkcast._native")]
pub struct Follower {
    // Before `link`, which must hold the last clone of the client.
    commits: chunkcast_client::Follower,
    link: Link,
    ready: VecDeque<Commit>,
    /// The cursor after the last commit that was handed out.
    #[pyo3(get)]
    cursor: u64,
}

impl Follower {
    /// Asks at once, so that "newest" means the moment of this call.
    pub fn begin(py: Python<'_>, link: Link, prefix: &str, from: Cursor) -> PyResult<Follower> {
        let mut commits = link.threads()?.client.follow(prefix, from);
        let batch = link.wait(py, commits.next_batch())?.map_err(errors::of_call)?;
        let ready = batch.into_iter().filter(is_file).collect();
        Ok(Follower { cursor: commits.began_at().unwrap_or(0), commits, link, ready })
    }
}

#[pymethods]
impl Follower {
    #[getter]
    fn may_repeat(&self) -> bool {
        self.commits.may_repeat()
    }

    /// `None` only if the cluster answered, and had nothing more after `timeout`.
    fn next(&mut self, py: Python<'_>, timeout: Option<f64>) -> PyResult<Option<(String, u64)>> {
        let (began, timeout) = (Instant::now(), timeout.map(duration).transpose()?);
        let is_late = || timeout.is_some_and(|timeout| began.elapsed() >= timeout);
        let Follower { commits, link, ready, cursor } = self;
        let fill = async {
            let mut backoff = Backoff::new(CALL_RETRY);
            while ready.is_empty() {
                match commits.next_batch().await {
                    Ok(batch) => ready.extend(batch.into_iter().filter(is_file)),
                    Err(error) if error.is_transient() && !is_late() => {
                        let pause = backoff.next_pause(&mut rand::rng());
                        tokio::time::sleep(pause).await;
                        continue;
                    }
                    Err(error) => return Err(error),
                }
                if commits.is_caught_up() && is_late() {
                    break;
                }
            }
            Ok(())
        };
        link.wait(py, fill)?.map_err(errors::of_call)?;
        let Some(commit) = ready.pop_front() else { return Ok(None) };
        *cursor = commit.cursor;
        Ok(Some((commit.id.to_string(), commit.cursor)))
    }
}

fn is_file(commit: &Commit) -> bool {
    !chunkcast_files::is_internal(&commit.id)
}
