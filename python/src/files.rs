//! Writing and reading files piece by piece.
//!
//! Ctrl-C can abandon a call half done, so an object is taken out for each call and put back only
//! if the call succeeds. A file can then never go on with a piece missing. They are boxed because a
//! hasher needs a stricter alignment than Python gives its objects.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Instant;

use chunkcast_client::{Bytes, ChunkId, Hashed};
use chunkcast_files::saving::{self, SaveError};
use chunkcast_files::{Ranges, Reader, Writer, internal_id};
use pyo3::exceptions::PyOSError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyList};

use crate::connection::{PlacementFields, placement_fields};
use crate::errors::{self, Closed};
use crate::link::{Link, OfProcess, duration};
use crate::stopping;

#[pyfunction]
pub fn is_still_written(py: Python<'_>, descriptor: i32, watched_seconds: f64) -> PyResult<bool> {
    let now = Instant::now();
    let first_look = now.checked_sub(duration(watched_seconds)?).unwrap_or(now);
    Ok(py.detach(|| chunkcast_sys::is_still_written(&descriptor, first_look)))
}

/// The ID of the hidden chunk that holds one of a folder's claims. `_claims.py` says what they are.
#[pyfunction]
pub fn claim_id(folder: &str, number: u64) -> PyResult<String> {
    let name = Hashed::new(format!("claim {number}").into_bytes()).digest();
    let id = ChunkId::new(&format!("{folder}claim")).and_then(|it| internal_id(&it, name));
    Ok(id.map_err(|error| errors::of_call(error.into()))?.as_str().to_owned())
}

#[pyfunction]
pub fn may_be_remote(py: Python<'_>, descriptor: i32) -> bool {
    py.detach(|| chunkcast_sys::may_be_remote(&descriptor))
}

#[pyfunction]
pub fn read_fresh(py: Python<'_>, descriptor: i32, offset: u64) -> PyResult<Bound<'_, PyBytes>> {
    let bytes = py.detach(|| chunkcast_sys::read_fresh(&descriptor, offset));
    Ok(PyBytes::new(py, &bytes.map_err(|error| os_error(error, None))?))
}

#[pyfunction]
pub fn target_of(py: Python<'_>, path: PathBuf) -> PyResult<PathBuf> {
    py.detach(|| saving::target_of(&path)).map_err(|error| os_error(error, Some(&path)))
}

#[pyfunction]
pub fn replace(py: Python<'_>, target: PathBuf, draft: PathBuf, overwrite: bool) -> PyResult<()> {
    let publish = if overwrite { saving::replace } else { saving::publish_new };
    py.detach(|| publish(&target, &draft)).map_err(|error| os_error(error, Some(&target)))
}

/// With the `errno` and `filename` that Python's own calls give.
fn os_error(error: io::Error, path: Option<&Path>) -> PyErr {
    let Some(number) = error.raw_os_error() else { return error.into() };
    let words = error.to_string().replace(&format!(" (os error {number})"), "");
    PyOSError::new_err((number, words, path.map(|it| it.as_os_str().to_owned())))
}

fn take<T>(link: &Link, slot: &mut Option<T>) -> PyResult<T> {
    link.threads()?;
    slot.take().ok_or_else(|| Closed::new_err("this transfer has ended or failed; begin it again"))
}

#[pyclass(module = "chunkcast._native")]
pub struct FileWriter {
    // Before `link`, which must hold the last clone of the client.
    writer: OfProcess<Option<Box<Writer>>>,
    link: Link,
}

impl FileWriter {
    pub fn new(link: Link, writer: Writer) -> FileWriter {
        FileWriter { writer: OfProcess::new(Some(Box::new(writer))), link }
    }
}

#[pymethods]
impl FileWriter {
    fn write(&mut self, py: Python<'_>, data: &[u8]) -> PyResult<()> {
        let mut writer = take(&self.link, &mut self.writer)?;
        self.link.wait(py, writer.write(data))?.map_err(errors::of_call)?;
        *self.writer = Some(writer);
        Ok(())
    }

    fn finish(&mut self, py: Python<'_>) -> PyResult<PlacementFields> {
        let written = self.link.wait(py, take(&self.link, &mut self.writer)?.finish())?;
        Ok(placement_fields(written.map_err(errors::of_call)?.placement))
    }
}

#[pyclass(module = "chunkcast._native")]
pub struct FileReader {
    reader: OfProcess<Option<Box<Reader>>>,
    link: Link,
}

impl FileReader {
    pub fn new(link: Link, reader: Reader) -> FileReader {
        FileReader { reader: OfProcess::new(Some(Box::new(reader))), link }
    }
}

#[pymethods]
impl FileReader {
    /// Adds the next piece to `taken`, unless the file has ended.
    fn next(&mut self, py: Python<'_>, taken: &Bound<'_, PyList>) -> PyResult<()> {
        let mut reader = take(&self.link, &mut self.reader)?;
        let bytes = self.link.wait(py, reader.next())?.map_err(errors::of_call)?;
        bytes.map_or(Ok(()), |bytes| taken.append(PyBytes::new(py, &bytes)))?;
        *self.reader = Some(reader);
        Ok(())
    }

    fn save(&mut self, py: Python<'_>, path: PathBuf) -> PyResult<()> {
        let mut download =
            Download { reader: take(&self.link, &mut self.reader)?, link: &self.link };
        py.detach(|| saving::save(&mut download, &path)).map_err(|error| match error {
            SaveError::Source(error) => error,
            SaveError::Gathering(error) => os_error(error, Some(&std::env::temp_dir())),
            SaveError::Output(error) => os_error(error, Some(&path)),
        })
    }
}

/// A file that is read at any offsets, with one request for each read.
#[pyclass(frozen, module = "chunkcast._native")]
pub struct FileRanges {
    ranges: OfProcess<Box<Ranges>>,
    link: Link,
}

impl FileRanges {
    pub fn new(link: Link, ranges: Ranges) -> FileRanges {
        FileRanges { ranges: OfProcess::new(Box::new(ranges)), link }
    }
}

#[pymethods]
impl FileRanges {
    fn read<'py>(&self, py: Python<'py>, start: u64, stop: u64) -> PyResult<Bound<'py, PyBytes>> {
        let pieces = self.link.wait(py, self.ranges.read(start..stop))?.map_err(errors::of_call)?;
        PyBytes::new_with(py, pieces.iter().map(Bytes::len).sum(), |mut rest| {
            Ok(pieces.iter().try_for_each(|piece| rest.write_all(piece))?)
        })
    }
}

/// It runs on the caller's thread, which has let go of the GIL.
struct Download<'a> {
    reader: Box<Reader>,
    link: &'a Link,
}

impl saving::Source for Download<'_> {
    type Error = PyErr;

    fn next(&mut self) -> PyResult<Option<Bytes>> {
        Python::attach(|py| self.link.wait(py, self.reader.next()))?.map_err(errors::of_call)
    }

    fn check_signals(&mut self) -> PyResult<()> {
        Python::attach(stopping::check)
    }
}
