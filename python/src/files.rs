//! Writing and reading files piece by piece.
//!
//! Ctrl-C can abandon a call half done, so an object is taken out for each call and put back only
//! if the call succeeds. A file can then never go on with a piece missing. They are boxed because a
//! hasher needs a stricter alignment than Python gives its objects.

use std::time::Instant;

use chunkcast_files::{Reader, Writer};
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::connection::{PlacementFields, placement_fields};
use crate::errors::{self, Closed};
use crate::link::Link;

#[pyfunction]
pub fn is_still_written(py: Python<'_>, descriptor: i32) -> bool {
    py.detach(|| chunkcast_sys::is_still_written(&descriptor, Instant::now()))
}

fn take<T>(slot: &mut Option<T>) -> PyResult<T> {
    slot.take().ok_or_else(|| Closed::new_err("this transfer has ended or failed; begin it again"))
}

#[pyclass(module = "chunkcast._native")]
pub struct FileWriter {
    // Before `link`, which must hold the last clone of the client.
    writer: Option<Box<Writer>>,
    link: Link,
}

impl FileWriter {
    pub fn new(link: Link, writer: Writer) -> FileWriter {
        FileWriter { writer: Some(Box::new(writer)), link }
    }
}

#[pymethods]
impl FileWriter {
    fn write(&mut self, py: Python<'_>, data: &[u8]) -> PyResult<()> {
        let mut writer = take(&mut self.writer)?;
        self.link.wait(py, writer.write(data))?.map_err(errors::of_call)?;
        self.writer = Some(writer);
        Ok(())
    }

    fn finish(&mut self, py: Python<'_>) -> PyResult<PlacementFields> {
        let written = self.link.wait(py, take(&mut self.writer)?.finish())?;
        Ok(placement_fields(written.map_err(errors::of_call)?.placement))
    }
}

#[pyclass(module = "chunkcast._native")]
pub struct FileReader {
    reader: Option<Box<Reader>>,
    link: Link,
}

impl FileReader {
    pub fn new(link: Link, reader: Reader) -> FileReader {
        FileReader { reader: Some(Box::new(reader)), link }
    }
}

#[pymethods]
impl FileReader {
    fn next<'py>(&mut self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyBytes>>> {
        let mut reader = take(&mut self.reader)?;
        let bytes = self.link.wait(py, reader.next())?.map_err(errors::of_call)?;
        self.reader = Some(reader);
        Ok(bytes.map(|bytes| PyBytes::new(py, &bytes)))
    }
}
