//! The pipelined writer. A frame that it has taken stays in its buffer until it is acknowledged or
//! handed back. The books are kept here, where no `KeyboardInterrupt` can fall between two entries.

use std::collections::{BTreeMap, HashMap};
use std::mem::take;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use chunkcast_client::{ChunkId, Error};
use chunkcast_files::Files;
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

thread_local! {
    /// Lives as long as its thread.
    static ALIVE: Arc<()> = Arc::default();
}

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
    /// The threads that have put or flushed. Those that have ended go when another comes.
    callers: HashMap<ThreadId, Caller>,
}

/// A failed frame is handed back once, but every thread that counts on it must hear of it.
struct Caller {
    alive: Weak<()>,
    /// It is in a flush that waits for the frames below this number, or else this is 0.
    waits_below: u64,
    /// Frames that it put or waited for, and that another call handed back, since its last flush.
    elsewhere: usize,
}

/// Failed frames on their way to the caller. Python makes it empty before it is filled, so that it
/// can put them back wherever a `KeyboardInterrupt` falls.
#[pyclass(module = "chunkcast._native")]
pub struct Failures {
    shared: Arc<Shared>,
    frames: BTreeMap<u64, (Frame, PyErr)>,
    /// What the flush that filled it took from [`Caller::elsewhere`].
    #[pyo3(get)]
    elsewhere: usize,
}

struct Frame {
    id: ChunkId,
    data: Py<PyBytes>,
    size: usize,
    put_by: ThreadId,
}

impl Buffer {
    /// A frame larger than the whole buffer goes in alone.
    fn has_room(&self, size: usize, capacity: usize) -> bool {
        let frames = self.sending.len() + self.failed.len();
        frames == 0 || (frames < MAX_BUFFERED_FRAMES && self.bytes + size <= capacity)
    }

    /// The calling thread.
    fn caller(&mut self) -> &mut Caller {
        let id = thread::current().id();
        if !self.callers.contains_key(&id) {
            self.callers.retain(|_, caller| caller.alive.strong_count() > 0);
        }
        let alive = || ALIVE.try_with(Arc::downgrade).unwrap_or_default();
        self.callers.entry(id).or_insert_with(|| Caller {
            alive: alive(),
            waits_below: 0,
            elsewhere: 0,
        })
    }

    fn hand_back(&mut self, failures: &mut Failures) {
        let (mut failed, here) = (take(&mut self.failed), thread::current().id());
        self.bytes -= failed.values().map(|(frame, _)| frame.size).sum::<usize>();
        for (&id, caller) in &mut self.callers {
            let counted_on = failed.iter().filter(|&(&number, (frame, _))| {
                number < caller.waits_below || (frame.put_by == id && id != here)
            });
            caller.elsewhere += counted_on.count();
        }
        failures.frames.append(&mut failed);
        failures.shared.settled.notify_waiters();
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

impl Writer {
    pub fn new(link: Link, capacity: usize, timeout: Duration) -> Writer {
        Writer { link, shared: Arc::default(), capacity, timeout }
    }

    fn buffer(&self) -> PyResult<MutexGuard<'_, Buffer>> {
        // In a forked child the lock may be held for ever.
        self.link.threads().map(|_| self.shared.lock())
    }

    fn wait_below(&self, py: Python<'_>, number: u64) -> PyResult<()> {
        self.link.wait(py, self.shared.until(|it| it.sending.range(..number).next().is_none()))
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
        let (files, name, bytes) =
            (Files::new(threads.client.clone()), id.clone(), borrow(data.clone()));
        let (shared, number) = (self.shared.clone(), buffer.taken);
        let task = threads.runtime.spawn(async move {
            shared.settle(number, files.put_until(name, bytes, deadline).await.map(drop))
        });
        let put_by = thread::current().id();
        let frame = Frame { id: id.clone(), data: data.clone().unbind(), size, put_by };
        buffer.caller();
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
        self.wait_below(py, taken)
    }

    /// Settles, and then moves the failed frames into `failures`.
    fn flush(&self, py: Python<'_>, failures: &mut Failures) -> PyResult<()> {
        let taken = {
            let mut buffer = self.buffer()?;
            buffer.caller().waits_below = buffer.taken;
            buffer.taken
        };
        let waited = self.wait_below(py, taken);
        let mut buffer = self.buffer()?;
        buffer.caller().waits_below = 0;
        waited?;
        failures.elsewhere += take(&mut buffer.caller().elsewhere);
        buffer.hand_back(failures);
        Ok(())
    }

    /// Takes no more frames.
    fn close(&self) -> PyResult<()> {
        self.buffer()?.is_closed = true;
        Ok(())
    }

    /// Fails every frame that is still on its way.
    fn abandon(&self) -> PyResult<()> {
        let mut buffer = self.buffer()?;
        for (number, (frame, task)) in take(&mut buffer.sending) {
            task.abort();
            let error = Closed::new_err("the write was abandoned, and may still take effect");
            buffer.failed.insert(number, (frame, error));
        }
        self.shared.settled.notify_waiters();
        Ok(())
    }

    fn no_failures(&self) -> PyResult<Failures> {
        self.link.threads()?;
        Ok(Failures { shared: self.shared.clone(), frames: BTreeMap::new(), elsewhere: 0 })
    }

    fn take_failed(&self, failures: &mut Failures) -> PyResult<()> {
        self.buffer()?.hand_back(failures);
        Ok(())
    }

    /// How many frames have failed, handed back or not, and how many of them are still here.
    fn failures(&self) -> PyResult<(u64, usize)> {
        let buffer = self.buffer()?;
        Ok((buffer.taken - buffer.acknowledged - buffer.sending.len() as u64, buffer.failed.len()))
    }

    /// The ID of the first frame that is neither acknowledged nor handed back.
    fn first_open(&self) -> PyResult<Option<String>> {
        let buffer = self.buffer()?;
        let failed = buffer.failed.values().map(|(frame, _)| frame);
        let mut open = failed.chain(buffer.sending.values().map(|(frame, _)| frame));
        Ok(open.next().map(|frame| frame.id.to_string()))
    }

    /// Frames acknowledged, on their way and failed, and the bytes of the last two.
    fn progress(&self) -> PyResult<(u64, usize, usize, usize)> {
        let buffer = self.buffer()?;
        Ok((buffer.acknowledged, buffer.sending.len(), buffer.failed.len(), buffer.bytes))
    }
}

#[pymethods]
impl Failures {
    fn frames(&self, py: Python<'_>) -> Vec<FailedFields> {
        let fields = |(frame, error): &(Frame, PyErr)| {
            (frame.id.to_string(), frame.data.clone_ref(py), error.value(py).clone().unbind())
        };
        self.frames.values().map(fields).collect()
    }

    /// Gives them to the writer again, because they did not reach the caller.
    fn put_back(&mut self) {
        let mut buffer = self.shared.lock();
        buffer.bytes += self.frames.values().map(|(frame, _)| frame.size).sum::<usize>();
        buffer.failed.append(&mut self.frames);
        buffer.caller().elsewhere += take(&mut self.elsewhere);
    }
}
