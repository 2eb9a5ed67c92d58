//! Series: reading, following, and the blocks of frames that a [`Writer`] keeps its books on.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use chunkcast_client::{Bytes, Run};
use chunkcast_series::{
    self as series, Answers, Codec, Description, Error, MAX_GAP_BYTES, WriterOptions,
};
use chunkcast_wire::Backoff;
use chunkcast_wire::timeouts::CALL_RETRY;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyList};
use tokio::sync::Notify;
use tokio::task::JoinSet;

use crate::connection::Connection;
use crate::errors::{bad_input, of_series};
use crate::link::{Link, OfProcess, duration, lock};
use crate::loans::borrow;
use crate::reads;
use crate::writer::Writer;

/// A read into a buffer goes in such pieces, which the runtime's threads verify side by side.
const BYTES_PER_READ: usize = 4 << 20;
const MAX_READS_IN_FLIGHT: usize = 16;

type Answer = Result<(), Arc<Error>>;
type Gaps = Vec<(u64, u64)>;

/// Whether a frame with this codec holds `size` bytes of pixels.
#[pyfunction]
pub fn fits(frame: &[u8], codec: Option<&str>, size: u64, pixel_bytes: u8) -> bool {
    Codec::named(codec).is_some_and(|it| it.fits(frame, size, pixel_bytes))
}

#[pyclass(frozen, module = "chunkcast._native")]
pub struct Series {
    // Before `link`, which must hold the last clone of the client.
    series: OfProcess<series::Series>,
    link: Link,
    timeout: Duration,
}

impl Series {
    fn answer<T: Send>(
        &self,
        py: Python<'_>,
        call: impl Future<Output = Result<T, Error>> + Send,
    ) -> PyResult<T> {
        self.link.wait(py, call)?.map_err(of_series)
    }
}

#[pymethods]
impl Series {
    /// With a description it creates the series.
    #[new]
    fn new(
        py: Python<'_>,
        connection: &Connection,
        run: &str,
        description: Option<&str>,
    ) -> PyResult<Series> {
        let (link, timeout) = (connection.link.clone(), connection.timeout);
        let client = link.threads()?.client.with_timeout(timeout);
        let run = Run::new(run).map_err(bad_input)?;
        let series = match description.map(Description::from_json).transpose().map_err(of_series)? {
            Some(description) => link.wait(py, series::Series::create(&client, run, description)),
            None => link.wait(py, series::Series::open(&client, run)),
        };
        Ok(Series { series: OfProcess::new(series?.map_err(of_series)?), link, timeout })
    }

    fn description(&self) -> String {
        self.series.description().to_json()
    }

    fn get<'py>(&self, py: Python<'py>, module: u16, number: u64) -> PyResult<Bound<'py, PyBytes>> {
        Ok(PyBytes::new(py, &self.answer(py, self.series.get(module, number))?))
    }

    fn read<'py>(
        &self,
        py: Python<'py>,
        module: u16,
        numbers: Vec<u64>,
    ) -> PyResult<Vec<Option<Bound<'py, PyBytes>>>> {
        let frames = self.answer(py, self.series.read(module, numbers))?;
        Ok(frames.into_iter().map(|frame| Some(PyBytes::new(py, &frame?))).collect())
    }

    /// Each frame goes to its own equal part of the buffer, with all its modules unless one is named.
    /// Returns the size of each module's part. One of another size than its place is not copied. With
    /// `within`, only those bytes of each are read.
    fn read_into(
        &self,
        module: Option<u16>,
        numbers: Vec<u64>,
        buffer: &Bound<'_, PyAny>,
        within: Option<(usize, usize)>,
    ) -> PyResult<Vec<Option<usize>>> {
        let modules = module.map_or(0..=self.series.description().modules - 1, |it| it..=it);
        reads::with_memory(buffer, |memory| {
            let mut sizes = vec![None; numbers.len() * modules.len()];
            let size = reads::row_bytes(memory, sizes.len())?;
            // Small frames are fetched with what lies between their parts.
            let whole = self.series.description().frame_bytes().filter(|_| within.is_some());
            let fetched = size + whole.map_or(0, |it| (it as usize).min(MAX_GAP_BYTES));
            let frames = (BYTES_PER_READ / fetched.max(1)).max(1);
            let mut pieces = numbers
                .chunks(frames)
                .enumerate()
                .flat_map(|(piece, numbers)| {
                    let first = piece * frames * modules.len();
                    (first..)
                        .zip(modules.clone())
                        .map(move |(place, it)| (place, it, numbers.to_vec()))
                })
                .collect::<VecDeque<_>>();
            let step = modules.len();
            self.answer(buffer.py(), async move {
                let mut in_flight = JoinSet::new();
                loop {
                    while in_flight.len() < MAX_READS_IN_FLIGHT
                        && let Some((place, module, numbers)) = pieces.pop_front()
                    {
                        let series = self.series.clone();
                        let within = within.map(|(start, end)| start..end);
                        in_flight.spawn(async move {
                            (place, series.read_part(module, numbers, within.as_ref()).await)
                        });
                    }
                    let Some(ended) = in_flight.join_next().await else { return Ok(sizes) };
                    let (first, parts) = ended.map_err(|_| chunkcast_client::Error::Stopped)?;
                    for (place, part) in (first..).step_by(step).zip(parts?) {
                        sizes[place] = part.as_ref().map(Bytes::len);
                        if let Some(part) = part.filter(|part| part.len() == size) {
                            memory[place * size..][..size].copy_from_slice(&part);
                        }
                    }
                }
            })
        })
    }

    fn end(&self, py: Python<'_>, frames: u64) -> PyResult<()> {
        self.answer(py, self.series.end(frames))
    }

    fn ended(&self, py: Python<'_>) -> PyResult<Option<u64>> {
        self.answer(py, self.series.ended())
    }

    fn newest(&self, py: Python<'_>) -> PyResult<Option<u64>> {
        self.answer(py, self.series.newest())
    }

    /// The end, how many frames there should be, and those that lack this module or else any.
    fn survey(&self, py: Python<'_>, module: Option<u16>) -> PyResult<(Option<u64>, u64, Gaps)> {
        let survey = self.answer(py, self.series.survey())?;
        let gaps = module.map_or_else(|| survey.missing(), |module| survey.missing_of(module));
        let gaps = gaps.into_iter().map(|Range { start, end }| (start, end)).collect();
        Ok((survey.end, survey.frames(), gaps))
    }

    fn follow(&self, start: u64, module: Option<u16>) -> PyResult<SeriesFollower> {
        let frames = match module {
            Some(module) => self.series.follow_module(module, start).map_err(of_series)?,
            None => self.series.follow(start),
        };
        Ok(SeriesFollower {
            frames: OfProcess::new(frames.into()),
            link: self.link.clone(),
            ready: VecDeque::new(),
        })
    }

    fn writer(&self, buffer_bytes: usize, timeout: Option<f64>) -> PyResult<(Writer, Packer)> {
        self.link.threads()?;
        let timeout = timeout.map_or(Ok(self.timeout), duration)?;
        let open = Arc::<OpenBlocks>::default();
        let answered = open.clone();
        // The buffer of the writer in Python is the bound.
        let options = WriterOptions { memory_bytes: usize::MAX, ..WriterOptions::default() };
        let series = self.series.with_timeout(timeout);
        let writer = series.writer_with(options, move |answers| note(&answered, answers))?;
        let (waiting, turn, process) = (Mutex::default(), Mutex::default(), std::process::id());
        let packing = Packing { writer: Some(writer), open, waiting, turn, process };
        // A frame on its way is in memory twice: as it was put, and in its pack.
        let writer = Writer::new(self.link.clone(), buffer_bytes / 2, timeout);
        Ok((writer, Packer(OfProcess::new(series), packing.into())))
    }
}

/// Frames of one size that were put together.
pub struct Block {
    pub run: Run,
    pub module: u16,
    first: u64,
    step: u64,
    pub count: usize,
    pub bytes: Bytes,
    /// The answer to each frame, and how many have one.
    answers: Mutex<(Vec<Option<Answer>>, usize)>,
    answered: Notify,
}

/// A frame of a block that is not acknowledged. It has no error if it has no answer yet.
pub struct Unacknowledged {
    pub place: u64,
    pub number: u64,
    pub bytes: Bytes,
    pub error: Option<Error>,
}

impl Block {
    /// If they are only some of the block, they are copied, so as not to keep all of it in memory.
    pub fn unacknowledged(&self) -> Vec<Unacknowledged> {
        let (answers, size) = (lock(&self.answers), self.bytes.len() / self.count);
        let open = answers.0.iter().enumerate().filter(|(_, it)| !matches!(it, Some(Ok(()))));
        let is_all = open.clone().count() == self.count;
        let keep = |frame| {
            if is_all { self.bytes.slice_ref(frame) } else { Bytes::copy_from_slice(frame) }
        };
        Vec::from_iter(open.map(|(at, answer)| Unacknowledged {
            place: at as u64,
            number: self.first + at as u64 * self.step,
            bytes: keep(&self.bytes[at * size..][..size]),
            error: answer.clone().and_then(Result::err).map(Arc::unwrap_or_clone),
        }))
    }
}

/// By tag.
type OpenBlocks = Mutex<HashMap<u64, Arc<Block>>>;

fn note(open: &OpenBlocks, Answers { frames, result, .. }: Answers) {
    let (mut open, result) = (lock(open), result.map(drop).map_err(Arc::new));
    for tickets in frames.chunk_by(|a, b| a.tag == b.tag) {
        let block = open[&tickets[0].tag].clone();
        let (answers, count) = &mut *lock(&block.answers);
        for ticket in tickets {
            answers[((ticket.number - block.first) / block.step) as usize] = Some(result.clone());
        }
        *count += tickets.len();
        if *count == block.count {
            open.remove(&tickets[0].tag);
            block.answered.notify_one();
        }
    }
}

struct Packing {
    writer: Option<series::Writer>,
    open: Arc<OpenBlocks>,
    /// The blocks that are yet to be packed, with their tags. The writer's buffer bounds them.
    waiting: Mutex<VecDeque<(Arc<Block>, u64)>>,
    /// Only one task packs at a time.
    turn: Mutex<()>,
    process: u32,
}

impl Packing {
    /// Copies the block into packs, off Python's thread, and ends when each frame has its answer.
    fn write(self: Arc<Self>, block: Arc<Block>, tag: u64) -> impl Future<Output = ()> {
        lock(&self.waiting).push_back((block.clone(), tag));
        async move {
            self.pack_next();
            block.answered.notified().await;
        }
    }

    /// Tasks run in any order, but only a replay in the order of its puts can mend a rotten pack.
    fn pack_next(&self) {
        let _turn = lock(&self.turn);
        let (block, tag) = lock(&self.waiting).pop_front().expect("each task has added one");
        lock(&self.open).insert(tag, block.clone());
        let writer = self.writer.as_ref().expect("it goes only in the drop");
        let Block { module, first, step, count, ref bytes, .. } = *block;
        let taken = match count {
            1 => writer.put(module, first, bytes, tag),
            _ => writer.put_block(module, first, step, bytes.len() / count, bytes, tag),
        };
        if let Err(error) = taken {
            lock(&block.answers).0.fill(Some(Err(error.into())));
            block.answered.notify_one();
        }
    }
}

impl Drop for Packing {
    fn drop(&mut self) {
        match self.writer.take() {
            Some(writer) if self.process == std::process::id() => writer.abandon(),
            // A forked child has none of its threads.
            writer => std::mem::forget(writer),
        }
    }
}

/// Puts frames of one series through a [`Writer`].
#[pyclass(frozen, module = "chunkcast._native")]
pub struct Packer(OfProcess<series::Series>, Arc<Packing>);

#[pymethods]
impl Packer {
    /// `frames` are the first number, the step and the count.
    fn put(
        &self,
        writer: &Writer,
        module: u16,
        frames: (u64, u64, usize),
        data: Bound<'_, PyBytes>,
        wait: Option<f64>,
    ) -> PyResult<()> {
        let (Packer(series, packing), (first, step, count)) = (self, frames);
        let (py, bytes) = (data.py(), borrow(data));
        if step == 0 || count == 0 || bytes.len() % count != 0 {
            return Err(bad_input("give one or more frames of one size, and a step above 0"));
        }
        let last = first.saturating_add(step.saturating_mul(count as u64 - 1));
        series.check_frame(module, last, bytes.len() / count).map_err(of_series)?;
        let (run, answers) = (series.run().clone(), Mutex::new((vec![None; count], 0)));
        let block =
            Block { run, module, first, step, count, bytes, answers, answered: Notify::new() };
        let block = Arc::new(block);
        writer.put_block(py, block.clone(), wait, |tag| packing.clone().write(block, tag))
    }
}

/// The queue is on this side, so that Ctrl-C cannot fall between a batch's arrival and its being kept.
#[pyclass(module = "chunkcast._native")]
pub struct SeriesFollower {
    // Before `link`, which must hold the last clone of the client. The mutex only makes it `Sync`.
    frames: OfProcess<Mutex<series::Follower>>,
    link: Link,
    ready: VecDeque<series::Frame>,
}

#[pymethods]
impl SeriesFollower {
    /// Adds the next frame to `taken`. There is none at the end of the series, or if the cluster
    /// answered and had nothing after `timeout`.
    fn next(
        &mut self,
        py: Python<'_>,
        taken: &Bound<'_, PyList>,
        timeout: Option<f64>,
    ) -> PyResult<()> {
        self.link.threads()?;
        let (began, timeout) = (Instant::now(), timeout.map(duration).transpose()?);
        let is_late = || timeout.is_some_and(|timeout| began.elapsed() >= timeout);
        let SeriesFollower { frames, link, ready } = self;
        let frames = frames.get_mut().unwrap_or_else(PoisonError::into_inner);
        if ready.is_empty() {
            let fill = async {
                let mut backoff = Backoff::new(CALL_RETRY);
                loop {
                    let left =
                        timeout.unwrap_or(std::time::Duration::MAX).saturating_sub(began.elapsed());
                    match frames.next_batch_within(left).await {
                        Ok(Some(batch)) => ready.extend(batch),
                        Err(error) if error.is_transient() && !is_late() => {
                            let pause = backoff.next_pause(&mut rand::rng());
                            tokio::time::sleep(pause).await;
                            continue;
                        }
                        ended => return ended.map(drop),
                    }
                    if !ready.is_empty() || frames.is_caught_up() && is_late() {
                        return Ok(());
                    }
                }
            };
            link.wait(py, fill)?.map_err(of_series)?;
        }
        let Some(frame) = ready.pop_front() else { return Ok(()) };
        let modules = Vec::from_iter(frame.modules.iter().map(|it| PyBytes::new(py, it)));
        taken.append((frame.number, modules))
    }
}
