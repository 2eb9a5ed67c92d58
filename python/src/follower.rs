//! Following commits. The queue is on this side, so that Ctrl-C cannot fall between a batch's
//! arrival and its being kept.

use chunkcast_client::Cursor;
use chunkcast_files::Files;
use pyo3::prelude::*;

use crate::errors;
use crate::link::{Link, duration};

#[pyclass(module = "chunkcast._native")]
pub struct Follower {
    // Before `link`, which must hold the last clone of the client.
    files: chunkcast_files::Follower,
    link: Link,
}

impl Follower {
    pub fn begin(py: Python<'_>, link: Link, prefix: &str, from: Cursor) -> PyResult<Follower> {
        let files = Files::new(link.threads()?.client.clone());
        let files = link.wait(py, files.follow(prefix, from))?.map_err(errors::of_call)?;
        Ok(Follower { files, link })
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

    fn next(&mut self, py: Python<'_>, timeout: Option<f64>) -> PyResult<Option<(String, u64)>> {
        let next = self.files.next(timeout.map(duration).transpose()?);
        let commit = self.link.wait(py, next)?.map_err(errors::of_call)?;
        Ok(commit.map(|commit| (commit.id.to_string(), commit.cursor)))
    }
}
