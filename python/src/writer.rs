//! The pipelined writer. A frame that it has taken stays in its buffer until it is acknowledged or
//! handed back. The books are kept here, where no `KeyboardInterrupt` can fall between two entries.

pub mod sigterm;

use std::collections::{BTreeMap, HashMap};
use std::mem::take;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use chunkcast_client::{Bytes, Error};
use chunkcast_files::Files;
use pyo3::exceptions::PyBaseException;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use tokio::sync::Notify;
use tokio::task::AbortHandle;

use crate::connection::chunk_id;
use crate::errors::{self, BufferFull, Closed};
use crate::holds::RecentRuns;
use crate::link::{Link, OfProcess, duration, lock};
use crate::loans::{Loan, borrow, free_returned};
use crate::series::Block;

/// Bounds the bookkeeping when frames are tiny.
const MAX_BUFFERED_FRAMES: usize = 65_536;

type FailedFields = (String, Py<PyBytes>, Py<PyBaseException>, Option<u64>, u16);

thread_local! {
    /// Lives as long as its thread.
    static ALIVE: Arc<()> = Arc::default();
}

#[pyclass(frozen, module = "chunkcast._native")]
pub struct Writer {
    link: Link,
    shared: OfProcess<Arc<Shared>>,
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
    sending: BTreeMap<u64, (Write, AbortHandle)>,
    /// How many frames those writes have.
    pending: u64,
    /// They go on taking room, so that a caller who ignores them cannot run out of memory.
    failed: BTreeMap<u64, (Frame, PyErr)>,
    bytes: usize,
    taken: u64,
    acknowledged: u64,
    is_closed: bool,
    /// The process dies as soon as the frames on their way have settled.
    is_terminating: bool,
    /// The threads that have put or flushed. Those that have ended go when another comes.
    callers: HashMap<ThreadId, Caller>,
    /// A series' writer has a hold of its own.
    runs: RecentRuns,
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
    id: String,
    data: Data,
    size: usize,
    put_by: ThreadId,
}

enum Data {
    OfChunk(Loan<Py<PyBytes>>),
    OfSeries { number: u64, module: u16, bytes: Bytes },
}

enum Write {
    Chunk(Frame),
    /// Frames of a series, and the thread that put them. Only those that fail get entries of their own.
    Block(Arc<Block>, ThreadId),
}

impl Write {
    fn frames_and_bytes(&self) -> (u64, usize) {
        match self {
            Write::Chunk(frame) => (1, frame.size),
            Write::Block(block, _) => (block.count as u64, block.bytes.len()),
        }
    }

    /// Its frames that are not acknowledged, by their places in it. With no outcome it was abandoned.
    fn into_failed(self, outcome: Option<Result<(), Error>>) -> Vec<(u64, (Frame, PyErr))> {
        let abandoned = || Closed::new_err("the write was abandoned, and may still take effect");
        match (self, outcome) {
            (Write::Chunk(_), Some(Ok(()))) => Vec::new(),
            (Write::Chunk(frame), Some(Err(error))) => vec![(0, (frame, errors::of_call(error)))],
            (Write::Chunk(frame), None) => vec![(0, (frame, abandoned()))],
            (Write::Block(block, put_by), _) => {
                Vec::from_iter(block.unacknowledged().into_iter().map(|it| {
                    let (id, size) = (format!("{}/{}", block.run, it.number), it.bytes.len());
                    let data =
                        Data::OfSeries { number: it.number, module: block.module, bytes: it.bytes };
                    let error = it.error.map_or_else(abandoned, errors::of_series);
                    (it.place, (Frame { id, data, size, put_by }, error))
                }))
            }
        }
    }
}

impl Buffer {
    /// A frame larger than the whole buffer goes in alone.
    fn has_room(&self, size: usize, capacity: usize) -> bool {
        let frames = self.sending.len() + self.failed.len();
        frames == 0 || (frames < MAX_BUFFERED_FRAMES && self.bytes + size <= capacity)
    }

    fn end(&mut self, number: u64, write: Write, outcome: Option<Result<(), Error>>) {
        let (frames, bytes) = write.frames_and_bytes();
        let failed = write.into_failed(outcome);
        self.pending -= frames;
        self.acknowledged += frames - failed.len() as u64;
        self.bytes -= bytes - failed.iter().map(|(_, (frame, _))| frame.size).sum::<usize>();
        self.failed.extend(failed.into_iter().map(|(place, failure)| (number + place, failure)));
        self.release_runs_if_done();
    }

    fn release_runs_if_done(&mut self) {
        if self.is_closed && self.pending == 0 {
            self.runs = RecentRuns::default();
        }
    }

    /// How many frames have failed, handed back or not.
    fn failures(&self) -> u64 {
        self.taken - self.acknowledged - self.pending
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
        lock(&self.buffer)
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
        let Some((write, _)) = buffer.sending.remove(&number) else { return };
        buffer.end(number, write, Some(outcome));
        self.settled.notify_waiters();
    }
}

impl Writer {
    pub fn new(link: Link, capacity: usize, timeout: Duration) -> Writer {
        Writer { link, shared: OfProcess::new(Arc::default()), capacity, timeout }
    }

    fn buffer(&self) -> PyResult<MutexGuard<'_, Buffer>> {
        // In a forked child the lock may be held for ever.
        self.link.threads().map(|_| self.shared.lock())
    }

    fn wait_below(&self, py: Python<'_>, number: u64) -> PyResult<()> {
        self.link.wait(py, self.shared.until(|it| it.sending.range(..number).next().is_none()))
    }

    pub fn put_block<F: Future<Output = ()> + Send + 'static>(
        &self,
        py: Python<'_>,
        block: Arc<Block>,
        wait: Option<f64>,
        start: impl FnOnce(u64) -> F,
    ) -> PyResult<()> {
        self.take(py, Write::Block(block, thread::current().id()), wait, |number| {
            let writing = start(number);
            async {
                writing.await;
                Ok(())
            }
        })
    }

    /// Waits for room, and then has `start` make the write, given its number.
    fn take<F: Future<Output = Result<(), Error>> + Send + 'static>(
        &self,
        py: Python<'_>,
        write: Write,
        wait: Option<f64>,
        start: impl FnOnce(u64) -> F,
    ) -> PyResult<()> {
        let (threads, (frames, size)) = (self.link.threads()?, write.frames_and_bytes());
        let mut buffer = self.with_room(py, size, wait)?;
        let (shared, number) = (self.shared.clone(), buffer.taken);
        // Unboxed, the task would have room for it twice: as it was captured, and as it is awaited.
        let writing = Box::pin(start(number));
        let task = threads.runtime.spawn(async move { shared.settle(number, writing.await) });
        buffer.caller();
        buffer.sending.insert(number, (write, task.abort_handle()));
        buffer.taken += frames;
        buffer.pending += frames;
        buffer.bytes += size;
        Ok(())
    }

    fn with_room(
        &self,
        py: Python<'_>,
        size: usize,
        wait: Option<f64>,
    ) -> PyResult<MutexGuard<'_, Buffer>> {
        let (began, wait) = (Instant::now(), wait.map_or(Ok(Duration::MAX), duration)?);
        // Another thread may get the room first.
        loop {
            let buffer = self.shared.lock();
            if buffer.is_terminating {
                drop(buffer);
                return self.link.wait(py, std::future::pending()).and_then(Err);
            } else if buffer.is_closed {
                return Err(Closed::new_err("this writer is closed; make another"));
            } else if buffer.has_room(size, self.capacity) {
                return Ok(buffer);
            } else if buffer.sending.is_empty() {
                let words = "failed frames fill the buffer; collect them with take_failed()";
                return Err(BufferFull::new_err(words));
            }
            drop(buffer);
            let Some(left) = wait.checked_sub(began.elapsed()) else {
                let words =
                    "the buffer is full; wait longer, enlarge it, or keep the frame elsewhere";
                return Err(BufferFull::new_err(words));
            };
            let worth_trying =
                |it: &Buffer| it.has_room(size, self.capacity) || it.sending.is_empty();
            let room = self.shared.until(worth_trying);
            self.link.wait(py, async { tokio::time::timeout(left, room).await.ok() })?;
        }
    }
}

#[pymethods]
impl Writer {
    fn put(&self, id: &str, data: Bound<'_, PyBytes>, wait: Option<f64>) -> PyResult<()> {
        let (py, name, bytes) = (data.py(), chunk_id(id)?, borrow(data.clone()));
        let files = Files::new(self.link.threads()?.client.clone());
        let open = Some(self.buffer()?).filter(|it| !it.is_closed);
        let hold = open.and_then(|mut it| it.runs.note(files.client(), &name));
        let (data, put_by) = (Data::OfChunk(Loan::new(py, data.unbind())), thread::current().id());
        let frame = Frame { id: id.into(), data, size: bytes.len(), put_by };
        self.take(py, Write::Chunk(frame), wait, |_| {
            let deadline = Instant::now() + self.timeout;
            async move {
                let _hold = hold;
                files.put_until(name, bytes, deadline).await.map(drop)
            }
        })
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

    fn outlast_sigterm(&self, py: Python<'_>) -> PyResult<()> {
        Ok(sigterm::watch(py, &self.shared)?)
    }

    /// Takes no more frames.
    fn close(&self) -> PyResult<()> {
        let mut buffer = self.buffer()?;
        buffer.is_closed = true;
        buffer.release_runs_if_done();
        Ok(())
    }

    /// Fails every frame that is still on its way.
    fn abandon(&self) -> PyResult<()> {
        let mut buffer = self.buffer()?;
        for (number, (write, task)) in take(&mut buffer.sending) {
            task.abort();
            buffer.end(number, write, None);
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
        Ok((buffer.failures(), buffer.failed.len()))
    }

    /// The ID of the first frame that is neither acknowledged nor handed back.
    fn first_open(&self) -> PyResult<Option<String>> {
        let buffer = self.buffer()?;
        let failed = buffer.failed.values().map(|(frame, _)| frame.id.clone());
        let sending = buffer.sending.values().map(|(write, _)| match write {
            Write::Chunk(frame) => frame.id.clone(),
            Write::Block(block, _) => block.run.to_string(),
        });
        Ok(failed.chain(sending).next())
    }

    /// Frames acknowledged, on their way and failed, and the bytes of the last two.
    fn progress(&self, py: Python<'_>) -> PyResult<(u64, u64, usize, usize)> {
        free_returned(py);
        let buffer = self.buffer()?;
        Ok((buffer.acknowledged, buffer.pending, buffer.failed.len(), buffer.bytes))
    }
}

#[pymethods]
impl Failures {
    fn frames(&self, py: Python<'_>) -> Vec<FailedFields> {
        let fields = |(frame, error): &(Frame, PyErr)| {
            let (data, number, module) = match &frame.data {
                Data::OfChunk(data) => (data.object().clone_ref(py), None, 0),
                Data::OfSeries { number, module, bytes } => {
                    (PyBytes::new(py, bytes).unbind(), Some(*number), *module)
                }
            };
            (frame.id.clone(), data, error.value(py).clone().unbind(), number, module)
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
