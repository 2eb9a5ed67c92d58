//! Following commits. The queue is on this side, so that Ctrl-C cannot fall between a batch's
//! arrival and its being kept.

use chunkcast_client::Cursor;
use chunkcast_files::Files;
use pyo3::prelude::*;
use pyo3::types::PyList;

use crate::errors;
use crate::link::{Link, OfProcess, duration};

#[pyclass(module = "chunkcast._native")]
pub struct Follower {
    // Before `link`, which must hold the last clone of the client.
    files: OfProcess<chunkcast_files::Follower>,
    link: Link,
}

impl Follower {
    pub fn begin(
        py: Python<'_>,
        link: Link,
        files: &Files,
        prefix: &str,
        from: Cursor,
    ) -> PyResult<Follower> {
        let files = link.wait(py, files.follow(prefix, from))?.map_err(errors::of_call)?;
        Ok(Follower { files: OfProcess::new(files), link })
    }
}

#[pymethods]
impl Follower {
    #[getter]
    fn cursor(&self) -> u64 {
        self.files.cursor()
    }

    #[getter]
    fn may_repeat(&self) -> bool {
        self.files.may_repeat()
    }

    /// Adds the next commit to `taken`, if there is one: its ID, and the cursors after and before it.
    fn next(&mut self, taken: &Bound<'_, PyList>, timeout: Option<f64>) -> PyResult<()> {
        let before = self.files.cursor();
        let next = self.files.next(timeout.map(duration).transpose()?);
        let commit = self.link.wait(taken.py(), next)?.map_err(errors::of_call)?;
        commit.map_or(Ok(()), |commit| taken.append((commit.id.as_str(), commit.cursor, before)))
    }
}
