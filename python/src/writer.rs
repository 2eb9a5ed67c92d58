//! The pipelined writer. A frame that it has taken stays in its buffer until it is acknowledged or
//! handed back. The books are kept here, where no `KeyboardInterrupt` can fall between two entries.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use chunkcast_client::{Bytes, ChunkId, Client, Error};
use chunkcast_files::Files;
use chunkcast_wire::Backoff;
use chunkcast_wire::timeouts::CALL_RETRY;
use pyo3::exceptions::PyBaseException;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use tokio::sync::Notify;
use tokio::task::AbortHandle;

use crate::connection::{borrow, chunk_id};
use crate::errors::{self, BufferFull, Closed};
use crate::link::{Link, duration};

/// Bounds the bookkeeping when frames are tiny.
const MAX_BUFFERED_FRAMES: usize = 65_536;

type FailedFields = (String, Py<PyBytes>, Py<PyBaseException>);

#[pyclass(frozen, module = "chunkcast._native")]
pub struct Writer {
    link: Link,
    shared: Arc<Shared>,
    capacity: usize,
    timeout: Duration,
}

#[derive(Default)]
struct Shared {
    /// Never held while waiting, for the GIL or for anything else.
    buffer: Mutex<Buffer>,
    settled: Notify,
}

/// Frames are numbered in the order in which they were taken.
#[derive(Default)]
struct Buffer {
    sending: BTreeMap<u64, (Frame, AbortHandle)>,
    /// They go on taking room, so that a caller who ignores them cannot run out of memory.
    failed: BTreeMap<u64, (Frame, PyErr)>,
    bytes: usize,
    taken: u64,
    acknowledged: u64,
    is_closed: bool,
}

struct Frame {
    id: ChunkId,
    data: Py<PyBytes>,
    size: usize,
}

impl Buffer {
    /// A frame larger than the whole buffer goes in alone.
    fn has_room(&self, size: usize, capacity: usize) -> bool {
        let frames = self.sending.len() + self.failed.len();
        frames == 0 || (frames < MAX_BUFFERED_FRAMES && self.bytes + size <= capacity)
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Buffer> {
        self.buffer.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn until(&self, condition: impl Fn(&Buffer) -> bool) {
        loop {
            let settled = self.settled.notified();
            if condition(&self.lock()) {
                return;
            }
            settled.await;
        }
    }

    fn settle(&self, number: u64, outcome: Result<(), Error>) {
        let mut buffer = self.lock();
        let Some((frame, _)) = buffer.sending.remove(&number) else { return };
        match outcome {
            Ok(()) => {
                buffer.bytes -= frame.size;
                buffer.acknowledged += 1;
            }
            Err(error) => drop(buffer.failed.insert(number, (frame, errors::of_call(error)))),
        }
        self.settled.notify_waiters();
    }
}

/// One `put` gives up early when the majority is lost. A detector's buffer is there to ride that out.
async fn write(client: Client, id: ChunkId, bytes: Bytes, deadline: Instant) -> Result<(), Error> {
    let left = || deadline.saturating_duration_since(Instant::now());
    let mut backoff = Backoff::new(CALL_RETRY);
    loop {
        let pause = backoff.next_pause(&mut rand::rng());
        match Files::new(client.with_timeout(left())).put(id.clone(), bytes.clone()).await {
            Err(error) if error.is_transient() && left() > 2 * pause => {
                tokio::time::sleep(pause).await;
            }
            outcome => return outcome.map(drop),
        }
    }
}

impl Writer {
    pub fn new(link: Link, capacity: usize, timeout: Duration) -> Writer {
        Writer { link, shared: Arc::default(), capacity, timeout }
    }

    fn buffer(&self) -> PyResult<MutexGuard<'_, Buffer>> {
        // In a forked child the lock may be held for ever.
        self.link.threads().map(|_| self.shared.lock())
    }

    /// Starts writing the frame if there is room for it, and says whether there was.
    fn take(&self, id: &ChunkId, data: &Bound<'_, PyBytes>) -> PyResult<bool> {
        let (threads, size) = (self.link.threads()?, data.as_bytes().len());
        let mut buffer = self.shared.lock();
        if buffer.is_closed {
            return Err(Closed::new_err("this writer is closed; make another"));
        }
        if !buffer.has_room(size, self.capacity) {
            if buffer.sending.is_empty() {
                let words = "failed frames fill the buffer; collect them with take_failed()";
                return Err(BufferFull::new_err(words));
            }
            return Ok(false);
        }
        let deadline = Instant::now() + self.timeout;
        let writing = write(threads.client.clone(), id.clone(), borrow(data.clone()), deadline);
        let (shared, number) = (self.shared.clone(), buffer.taken);
        let task = threads.runtime.spawn(async move { shared.settle(number, writing.await) });
        let frame = Frame { id: id.clone(), data: data.clone().unbind(), size };
        buffer.sending.insert(number, (frame, task.abort_handle()));
        buffer.taken += 1;
        buffer.bytes += size;
        Ok(true)
    }
}

#[pymethods]
impl Writer {
    fn put(&self, id: &str, data: Bound<'_, PyBytes>, wait: Option<f64>) -> PyResult<()> {
        let (id, size) = (chunk_id(id)?, data.as_bytes().len());
        let (began, wait) = (Instant::now(), wait.map_or(Ok(Duration::MAX), duration)?);
        // Another thread may get the room first.
        while !self.take(&id, &data)? {
            let Some(left) = wait.checked_sub(began.elapsed()) else {
                let words =
                    "the buffer is full; wait longer, enlarge it, or keep the frame elsewhere";
                return Err(BufferFull::new_err(words));
            };
            let worth_trying =
                |it: &Buffer| it.has_room(size, self.capacity) || it.sending.is_empty();
            let room = self.shared.until(worth_trying);
            self.link.wait(data.py(), async { tokio::time::timeout(left, room).await.ok() })?;
        }
        Ok(())
    }

    /// Waits until every frame that was taken before this call is acknowledged or has failed.
    fn settle(&self, py: Python<'_>) -> PyResult<()> {
        let taken = self.buffer()?.taken;
        self.link.wait(py, self.shared.until(|it| it.sending.range(..taken).next().is_none()))
    }

    /// Takes no more frames.
    fn close(&self) -> PyResult<()> {
        self.buffer()?.is_closed = true;
        Ok(())
    }

    /// Fails every frame that is still on its way.
    fn abandon(&self) -> PyResult<()> {
        let mut buffer = self.buffer()?;
        for (number, (frame, task)) in std::mem::take(&mut buffer.sending) {
            task.abort();
            let error = Closed::new_err("the write was abandoned, and may still take effect");
            buffer.failed.insert(number, (frame, error));
        }
        self.shared.settled.notify_waiters();
        Ok(())
    }

    fn take_failed(&self, py: Python<'_>) -> PyResult<Vec<FailedFields>> {
        let mut buffer = self.buffer()?;
        let failed = std::mem::take(&mut buffer.failed);
        buffer.bytes -= failed.values().map(|(frame, _)| frame.size).sum::<usize>();
        // Making an exception runs Python, which may hand the GIL to a thread that wants the lock.
        drop(buffer);
        self.shared.settled.notify_waiters();
        let fields = |(frame, error): (Frame, PyErr)| {
            (frame.id.to_string(), frame.data, error.into_value(py))
        };
        Ok(failed.into_values().map(fields).collect())
    }

    /// Frames acknowledged, on their way and failed, and the bytes of the last two.
    fn progress(&self) -> PyResult<(u64, usize, usize, usize)> {
        let buffer = self.buffer()?;
        Ok((buffer.acknowledged, buffer.sending.len(), buffer.failed.len(), buffer.bytes))
    }
}
