//! Python's objects in the hands of threads that do not have the GIL.
//!
//! PyO3 queues an object that such a thread drops behind one global lock. A child that is forked
//! while the lock is held hangs at its first call. So these go to a queue of their own process.

use std::sync::{Arc, Mutex};

use chunkcast_client::Bytes;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::PyBytes;

use crate::link::{PerProcess, lock};

/// Each new loan empties it, so the writers' buffers bound it.
type Returned = Mutex<Vec<Box<dyn Send>>>;

static RETURNED: PerProcess<Returned> = PerProcess::new();

/// A Python object that any thread may drop.
pub struct Loan<T: Send + 'static> {
    object: Option<T>,
    returned: Arc<Returned>,
}

impl<T: Send> Loan<T> {
    pub fn new(py: Python<'_>, object: T) -> Loan<T> {
        Loan { object: Some(object), returned: free_returned(py) }
    }

    pub fn object(&self) -> &T {
        self.object.as_ref().expect("it goes only in the drop")
    }
}

impl<T: Send> Drop for Loan<T> {
    fn drop(&mut self) {
        lock(&self.returned).push(Box::new(self.object.take()));
    }
}

impl AsRef<[u8]> for Loan<PyBackedBytes> {
    fn as_ref(&self) -> &[u8] {
        self.object()
    }
}

/// The object's own memory, kept alive for as long as the client needs it.
pub fn borrow(data: Bound<'_, PyBytes>) -> Bytes {
    Bytes::from_owner(Loan::new(data.py(), PyBackedBytes::from(data)))
}

/// Frees the objects of the loans that have ended, and gives their queue.
pub fn free_returned(py: Python<'_>) -> Arc<Returned> {
    let returned = RETURNED.get(py);
    let objects = std::mem::take(&mut *lock(&returned));
    drop(objects);
    returned
}
