//! A worker of a group of followers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use chunkcast_client::Run;
use chunkcast_groups::{Acks, Delivery, Item, Options};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyList};
use tokio::sync::Mutex;

use crate::connection::Connection;
use crate::errors::{bad_input, of_series};
use crate::link::{Link, OfProcess, duration};
use crate::writer::sigterm;

/// How long a worker that is collected or terminated waits for its last acknowledgements to arrive.
const ENDING_PATIENCE: Duration = Duration::from_secs(2);

pub struct Membership {
    acks: OfProcess<Acks>,
    is_closed: AtomicBool,
    link: Link,
}

impl Membership {
    /// For a worker that the program has not closed. The process may end right after this.
    pub fn end(&self) {
        if let Ok(threads) = self.link.threads()
            && !self.is_closed.load(Relaxed)
        {
            let close = async { tokio::time::timeout(ENDING_PATIENCE, self.acks.close()).await };
            // If this fails, the frames are dealt again, as those of a worker that died.
            drop(threads.runtime.block_on(close));
            self.is_closed.store(true, Relaxed);
        }
    }
}

impl Drop for Membership {
    fn drop(&mut self) {
        self.end();
    }
}

#[pyclass(frozen, weakref, module = "chunkcast._native")]
pub struct Worker {
    // Before `link`, which must hold the last clone of the client.
    membership: Arc<Membership>,
    worker: OfProcess<Box<Mutex<chunkcast_groups::Worker>>>,
    link: Link,
}

#[pymethods]
impl Worker {
    #[new]
    fn new(
        py: Python<'_>,
        connection: &Connection,
        run: &str,
        group: &str,
        only_new: bool,
        patience: f64,
    ) -> PyResult<Worker> {
        let (link, client) = (connection.link.clone(), connection.client(None)?);
        let (run, options) = (
            Run::new(run).map_err(bad_input)?,
            Options { only_new, patience: duration(patience)? },
        );
        let worker =
            link.wait(py, chunkcast_groups::Worker::join(&client, &run, group, options))?;
        let worker = worker.map_err(of_series)?;
        Ok(Worker {
            membership: Arc::new(Membership {
                acks: OfProcess::new(worker.acks().clone()),
                is_closed: AtomicBool::new(false),
                link: link.clone(),
            }),
            worker: OfProcess::new(Box::new(worker.into())),
            link,
        })
    }

    /// Adds at most so many deliveries to `taken`, and says whether the work has ended.
    fn next(
        &self,
        py: Python<'_>,
        taken: &Bound<'_, PyList>,
        most: usize,
        timeout: Option<f64>,
    ) -> PyResult<bool> {
        self.link.threads()?;
        let ready = |worker: &mut chunkcast_groups::Worker, first: Option<Delivery>| {
            Vec::from_iter(
                first.into_iter().chain(std::iter::from_fn(|| worker.try_next())).take(most),
            )
        };
        let mut batch = self.worker.try_lock().map_or(Vec::new(), |mut it| ready(&mut it, None));
        let mut has_ended = false;
        if batch.is_empty() {
            let timeout = timeout.map(duration).transpose()?;
            let next = async {
                let mut worker = self.worker.lock().await;
                worker.next(timeout).await.map(|it| (ready(&mut worker, it), worker.has_ended()))
            };
            (batch, has_ended) = self.link.wait(py, next)?.map_err(of_series)?;
        }
        let fields = |Delivery { item, ticket, is_redelivery }| match item {
            Item::Chunk(id) => (Some(id.to_string()), None, Vec::new(), is_redelivery, ticket),
            Item::Frame(frame) => {
                let modules = frame.modules.iter().map(|it| PyBytes::new(py, it)).collect();
                (None, Some(frame.number), modules, is_redelivery, ticket)
            }
        };
        batch.into_iter().try_for_each(|delivery| taken.append(fields(delivery)))?;
        Ok(has_ended)
    }

    fn ack(&self, ticket: u64) -> PyResult<()> {
        self.link.threads().map(|_| self.membership.acks.ack([ticket]))
    }

    fn flush(&self, py: Python<'_>) -> PyResult<()> {
        self.link.wait(py, self.membership.acks.flush())?.map_err(of_series)
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        let closed = self.link.wait(py, self.membership.acks.close())?;
        self.membership.is_closed.store(true, Relaxed);
        closed.map_err(of_series)
    }

    fn outlast_sigterm(&self, py: Python<'_>) -> PyResult<()> {
        Ok(sigterm::watch_worker(py, &self.membership)?)
    }
}
