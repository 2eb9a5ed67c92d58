//! Noticing every exception that a method of a new file raises.

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};

/// A decorator that sets `_is_spoiled` on the object if its method raises.
///
/// One in Python would miss a `KeyboardInterrupt` that falls as the call begins, before any `try`.
/// By then a text wrapper has let go of the bytes that it passes.
#[pyclass(frozen, module = "chunkcast._native")]
pub struct Spoiling {
    method: Py<PyAny>,
    bind: Py<PyAny>,
}

#[pymethods]
impl Spoiling {
    #[new]
    fn new(py: Python<'_>, method: Py<PyAny>) -> PyResult<Spoiling> {
        Ok(Spoiling { method, bind: py.import("types")?.getattr("MethodType")?.unbind() })
    }

    fn __get__<'py>(
        this: Bound<'py, Self>,
        file: Option<Bound<'py, PyAny>>,
        _class: Option<Bound<'py, PyAny>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        match file {
            Some(file) => this.get().bind.bind(this.py()).call1((&this, file)),
            None => Ok(this.into_any()),
        }
    }

    #[pyo3(signature = (*arguments, **options))]
    fn __call__<'py>(
        &self,
        arguments: &Bound<'py, PyTuple>,
        options: Option<&Bound<'py, PyDict>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let outcome = self.method.bind(arguments.py()).call(arguments, options);
        if outcome.is_err() {
            arguments.get_item(0)?.setattr("_is_spoiled", true)?;
        }
        outcome
    }
}
