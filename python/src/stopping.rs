//! Ending a call from another thread, as Ctrl-C ends one on the main thread.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pyo3::prelude::*;

use crate::errors::Closed;

thread_local! {
    static IS_SET: RefCell<Option<Arc<AtomicBool>>> = const { RefCell::new(None) };
}

/// Once it is set, every wait within its `run` raises `Closed`.
#[pyclass(frozen, module = "chunkcast._native")]
#[derive(Default)]
pub struct Stop(Arc<AtomicBool>);

#[pymethods]
impl Stop {
    #[new]
    fn new() -> Stop {
        Stop::default()
    }

    fn set(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    fn run<'py>(&self, call: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        let outer = IS_SET.replace(Some(self.0.clone()));
        let outcome = call.call0();
        IS_SET.set(outer);
        outcome
    }
}

/// Runs the handlers of signals, and fails if this thread's call is to end.
pub fn check(py: Python<'_>) -> PyResult<()> {
    py.check_signals()?;
    // A finalizer may wait as its thread ends, when the flag has gone.
    let is_set = IS_SET.try_with(|it| it.borrow().as_ref().map(|it| it.load(Ordering::Relaxed)));
    match is_set {
        Ok(Some(true)) => Err(Closed::new_err("the call was cancelled")),
        _ => Ok(()),
    }
}
