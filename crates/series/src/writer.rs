//! Runs a [`WriterCore`] over a client. The caller's thread only copies; the writer's own threads
//! hash the packs, keep the time and deliver the answers. Those are apart, so that neither a large
//! pack nor a slow callback makes an open pack late.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use chunkcast_client::{Client, Error as ClusterError, ErrorKind, Options, Queued};
use chunkcast_files::Files;
use chunkcast_wire::timeouts::CALL_RETRY;
use chunkcast_wire::{Backoff, Founding, Time};
use tokio::runtime::{Handle, Runtime};
use tokio::time::Instant;

use crate::core::{Answers, Call, Effect, Layout, Reply, Ticket, WriterCore};
use crate::error::require;
use crate::failures::Failures;
use crate::{Error, Series, links};

/// Each hashes about 4 GB/s.
const MAX_THREADS: usize = 4;
/// A block is copied in pieces of about this size, so that answers do not wait for all of it.
const BYTES_PER_LOCK: usize = 256 << 10;
/// With so many answers waiting for the callback, the writer takes no more frames.
const MAX_UNDELIVERED: usize = 4096;
/// A client that has lost its majority says so at once. Any other may hold a failed frame this much longer.
const LAST_QUESTION: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug)]
pub struct WriterOptions {
    /// Bounds the packs under way. The default is that of [`Options::memory_bytes`].
    pub memory_bytes: usize,
    /// Goes on trying until the timeout when the cluster has no majority or no room, so that the
    /// writer's memory bridges a short outage. Otherwise frames fail as early as [`Client::put`] does.
    pub outlast_refusals: bool,
}

impl Default for WriterOptions {
    fn default() -> WriterOptions {
        WriterOptions { memory_bytes: Options::default().memory_bytes, outlast_refusals: true }
    }
}

/// Puts frames into a series. Its methods block, so async code calls them from a thread of its own.
///
/// Dropping it [flushes](Self::flush), so every frame that it has taken is answered.
pub struct Writer {
    shared: Arc<Shared>,
    runtime: Option<Runtime>,
    threads: Vec<JoinHandle<()>>,
    _hold: chunkcast_client::RunHold,
}

struct Shared {
    client: Client,
    options: WriterOptions,
    layout: Arc<Layout>,
    epoch: Instant,
    runtime: Handle,
    on_answers: Box<dyn Fn(Answers) + Send + Sync>,
    state: Mutex<State>,
    progress: Condvar,
    timer_set: Condvar,
    answered: Condvar,
}

struct State {
    core: WriterCore,
    /// The log from which the core has learnt what it knows.
    founding: Option<Founding>,
    undelivered: VecDeque<Answers>,
    /// How many answers the core has given, and for how many `on_answers` has returned.
    given: u64,
    delivered: u64,
    is_stopped: bool,
    failures: Failures,
}

impl Series {
    /// `on_answers` is called on a thread of the writer's, and must not call the writer.
    /// A frame is tried for as long as the client's timeout.
    pub fn writer(
        &self,
        on_answers: impl Fn(Answers) + Send + Sync + 'static,
    ) -> std::io::Result<Writer> {
        self.writer_with(WriterOptions::default(), on_answers)
    }

    pub fn writer_with(
        &self,
        options: WriterOptions,
        on_answers: impl Fn(Answers) + Send + Sync + 'static,
    ) -> std::io::Result<Writer> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(cores.min(MAX_THREADS))
            .thread_name("series")
            .enable_time()
            .build()?;
        let mut writer = self.writer_on(runtime.handle().clone(), options, on_answers);
        writer.runtime = Some(runtime);
        for work in [Shared::keep_time, Shared::deliver] {
            let (shared, thread) = (writer.shared.clone(), thread::Builder::new());
            writer.threads.push(thread.name("series".into()).spawn(move || work(shared))?);
        }
        Ok(writer)
    }

    /// A writer with no threads, for a simulator, which calls [`Writer::turn`] and nothing that waits.
    #[doc(hidden)]
    pub fn writer_on(
        &self,
        runtime: Handle,
        options: WriterOptions,
        on_answers: impl Fn(Answers) + Send + Sync + 'static,
    ) -> Writer {
        let core = WriterCore::new(self.layout.clone(), self.client.timeout());
        let shared = Arc::new(Shared {
            client: self.client.clone(),
            options,
            layout: self.layout.clone(),
            epoch: Instant::now(),
            runtime,
            on_answers: Box::new(on_answers),
            state: Mutex::new(State {
                core,
                founding: self.client.founding(),
                undelivered: VecDeque::new(),
                given: 0,
                delivered: 0,
                is_stopped: false,
                failures: Failures::default(),
            }),
            progress: Condvar::new(),
            timer_set: Condvar::new(),
            answered: Condvar::new(),
        });
        let _hold = self.client.hold(self.run().clone());
        Writer { shared, runtime: None, threads: Vec::new(), _hold }
    }
}

impl Writer {
    /// Does what is due of the threads' work, for a [writer that has none](Series::writer_on).
    #[doc(hidden)]
    pub fn turn(&self) {
        let shared = &self.shared;
        if shared.state().core.wake_at() <= shared.now() {
            shared.step(shared.state(), WriterCore::on_time);
        }
        let undelivered = std::mem::take(&mut shared.state().undelivered);
        undelivered.into_iter().for_each(|answers| drop(shared.hand_over(answers)));
    }

    /// Copies one module's part of a frame into its pack. Its answer will carry `tag`.
    ///
    /// It waits while the writer's memory is full, and is `busy` or `no-majority` if that outlasts the
    /// timeout. After an error the frame was not taken, and gets no answer.
    pub fn put(&self, module: u16, number: u64, bytes: &[u8], tag: u64) -> Result<(), Error> {
        self.shared.take(self.admit()?, module, tag, [(number, bytes)])
    }

    /// The same for frames of one size that lie end to end, numbered `first`, `first + step` and so
    /// on. All are taken or none, and each gets its own answer.
    pub fn put_block(
        &self,
        module: u16,
        first: u64,
        step: u64,
        frame_bytes: usize,
        bytes: &[u8],
        tag: u64,
    ) -> Result<(), Error> {
        require(step > 0, || "the step between a block's frames must be 1 or more".into())?;
        require(frame_bytes > 0 && bytes.len().is_multiple_of(frame_bytes), || {
            format!("{} bytes are no whole number of frames of {frame_bytes}", bytes.len())
        })?;
        let count = (bytes.len() / frame_bytes) as u64;
        let last = first.saturating_add(count.saturating_sub(1).saturating_mul(step));
        self.shared.layout.place(module, last)?;
        self.shared.layout.check_size(frame_bytes)?;

        let numbers = (0..count).map(|at| first + at * step);
        let mut frames = numbers.zip(bytes.chunks_exact(frame_bytes)).peekable();
        let mut state = self.admit()?;
        loop {
            let piece = frames.by_ref().take(BYTES_PER_LOCK.div_ceil(frame_bytes));
            self.shared.take(state, module, tag, piece)?;
            if frames.peek().is_none() {
                return Ok(());
            }
            // Room comes at the latest when the packs under way time out.
            state = self.wait_until(Duration::MAX, |state| self.takes_more(state));
        }
    }

    /// Sends the open packs, and waits until every frame put so far is answered. Gives the first error
    /// that any frame has had since the last flush. A thread that has put frames gets that error even
    /// if another thread's flush has had it.
    pub fn flush(&self) -> Result<(), Error> {
        self.shared.state().failures.watch();
        self.wait_for_answers(Duration::MAX);
        self.shared.state().failures.take().map_or(Ok(()), Err)
    }

    /// Sends the open packs. Returns whether every frame put so far was answered within `patience`.
    pub fn wait_for_answers(&self, patience: Duration) -> bool {
        let began = self.shared.step(self.shared.state(), |core, now, out| {
            core.flush(now, out);
            now
        });
        let mut given = None;
        let mut is_done = |state: &State| {
            given = given.or_else(|| state.core.has_answered_up_to(began).then_some(state.given));
            given.is_some_and(|given| state.delivered >= given)
        };
        let state = self.wait_until(patience, &mut is_done);
        is_done(&state)
    }

    /// Returns whether the writer had room for a frame within `patience`.
    pub fn wait_for_room(&self, patience: Duration) -> bool {
        self.has_room(&self.wait_until(patience, |state| self.takes_more(state)))
    }

    /// Stops at once. Frames that have no answer get none, and may still take effect.
    pub fn abandon(mut self) {
        self.stop();
    }

    fn stop(&mut self) {
        self.shared.state().is_stopped = true;
        self.shared.timer_set.notify_one();
        self.shared.answered.notify_one();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
        // An ordinary drop of a runtime panics within async code.
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }

    fn has_room(&self, state: &State) -> bool {
        state.core.has_room_within(self.shared.options.memory_bytes.max(1))
            && state.undelivered.len() < MAX_UNDELIVERED
    }

    /// For a frame that waits. The packs under way may be young while the caller's own buffer overflows,
    /// so operators are told.
    fn takes_more(&self, state: &State) -> bool {
        let has_room = self.has_room(state);
        if !has_room {
            self.shared.client.report_queue(Queued { is_full: true, ..Queued::default() });
        }
        has_room
    }

    fn admit(&self) -> Result<MutexGuard<'_, State>, Error> {
        let state = self.wait_until(self.shared.client.timeout(), |state| self.takes_more(state));
        if self.has_room(&state) {
            return Ok(state);
        }
        drop(state);
        // A caller within async code may not block on a runtime.
        let (shared, (answer, refusal)) = (self.shared.clone(), mpsc::sync_channel(1));
        self.shared
            .runtime
            .spawn(async move { answer.send(shared.lost_majority(shared.client.timeout()).await) });
        Err(refusal.recv().ok().flatten().unwrap_or(ClusterError::Busy).into())
    }

    fn wait_until(
        &self,
        patience: Duration,
        mut holds: impl FnMut(&State) -> bool,
    ) -> MutexGuard<'_, State> {
        let state = self.shared.state();
        if holds(&state) {
            return state;
        }
        let waited = self.shared.progress.wait_timeout_while(state, patience, |it| !holds(it));
        waited.unwrap_or_else(PoisonError::into_inner).0
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        if self.runtime.is_some() {
            self.wait_for_answers(Duration::MAX);
            self.stop();
        }
    }
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn now(&self) -> Time {
        Time::ZERO + self.epoch.elapsed()
    }

    fn take<'a>(
        self: &Arc<Self>,
        mut state: MutexGuard<'_, State>,
        module: u16,
        tag: u64,
        frames: impl IntoIterator<Item = (u64, &'a [u8])>,
    ) -> Result<(), Error> {
        state.failures.watch();
        self.step(state, |core, now, out| {
            let put = |(number, bytes)| core.put(now, module, Ticket { number, tag }, bytes, out);
            frames.into_iter().try_for_each(put)
        })
    }

    /// Gives the core an event, and starts its effects.
    fn step<T>(
        self: &Arc<Self>,
        mut state: MutexGuard<'_, State>,
        event: impl FnOnce(&mut WriterCore, Time, &mut Vec<Effect>) -> T,
    ) -> T {
        let (mut effects, wake_at) = (Vec::new(), state.core.wake_at());
        let result = event(&mut state.core, self.now(), &mut effects);
        if state.core.wake_at() < wake_at {
            self.timer_set.notify_one();
        }
        for effect in effects {
            match effect {
                Effect::Call { token, call, waited, timeout } => {
                    self.runtime.spawn(self.clone().call(token, call, waited, timeout));
                }
                Effect::Answer(answers) => {
                    state.undelivered.push_back(answers);
                    state.given += 1;
                    self.answered.notify_one();
                }
            }
        }
        result
    }

    async fn call(self: Arc<Self>, token: u64, call: Call, waited: Duration, timeout: Duration) {
        let mut reply = self.call_patiently(call.clone(), waited, timeout).await;
        // A read does not tell whether the majority is lost, and the core's probe outlasts it.
        if let (Call::Get(_) | Call::GetRange(..), Err(error)) = (call, &mut reply)
            && error.is_transient()
            && self.options.outlast_refusals
            && let Some(refusal) = self.lost_majority(waited + timeout).await
        {
            *error = refusal;
        }
        let mut state = self.state();
        let founding = self.client.founding();
        let is_new_log = std::mem::replace(&mut state.founding, founding) != founding;
        self.step(state, |core, now, out| {
            if is_new_log {
                core.on_new_log(now, out);
            }
            core.on_reply(now, token, reply, out);
        });
        self.progress.notify_all();
    }

    /// The error for a wait that has run out, if the majority is lost.
    async fn lost_majority(&self, waited: Duration) -> Option<ClusterError> {
        let client = self.client.with_timeout(LAST_QUESTION).having_waited(waited);
        let refusal = client.list(self.layout.end_id().as_str(), None).await.err();
        refusal.filter(|it| it.kind() == ErrorKind::NoMajority)
    }

    async fn call_patiently(
        &self,
        call: Call,
        waited: Duration,
        timeout: Duration,
    ) -> Result<Reply, ClusterError> {
        let (client, began) =
            (self.client.with_timeout(timeout).having_waited(waited), Instant::now());
        let mut backoff = Backoff::new(CALL_RETRY);
        loop {
            let reply = perform(&Files::new(client.with_time_left(began)), call.clone()).await;
            let pause = client.draw(|dice| backoff.next_pause(dice));
            if !self.options.outlast_refusals
                || !reply.as_ref().is_err_and(ClusterError::is_transient)
            {
                return reply;
            }
            let left = timeout.saturating_sub(began.elapsed());
            // An early refusal would take the younger packs with it.
            tokio::time::sleep(if left <= 2 * pause { left } else { pause }).await;
            // Any sleep may outlast the time, and a try with none can only say `busy`.
            if began.elapsed() >= timeout {
                return reply;
            }
        }
    }

    fn keep_time(self: Arc<Self>) {
        loop {
            let state = self.state();
            match state.core.wake_at() - self.now() {
                _ if state.is_stopped => return,
                Duration::ZERO => self.step(state, WriterCore::on_time),
                left => drop(self.timer_set.wait_timeout(state, left)),
            }
        }
    }

    fn deliver(self: Arc<Self>) {
        let mut state = self.state();
        while !state.is_stopped {
            let Some(answers) = state.undelivered.pop_front() else {
                state = self.answered.wait(state).unwrap_or_else(PoisonError::into_inner);
                continue;
            };
            drop(state);
            state = self.hand_over(answers);
        }
    }

    fn hand_over(&self, answers: Answers) -> MutexGuard<'_, State> {
        let error = answers.result.clone().err();
        // The hook has reported a panic. It must not leave `flush` waiting for ever.
        let _ = catch_unwind(AssertUnwindSafe(|| (self.on_answers)(answers)));
        let mut state = self.state();
        state.delivered += 1;
        error.inspect(|error| state.failures.note(error));
        self.progress.notify_all();
        state
    }
}

async fn perform(files: &Files, call: Call) -> Result<Reply, ClusterError> {
    Ok(match call {
        Call::Put(id, bytes) => Reply::Placed(files.put(id, bytes).await?),
        Call::Get(id) => Reply::Bytes(links::get(files, id).await?),
        Call::GetRange(id, range) => Reply::Bytes(files.open_range(id, range).await?.all().await?),
        Call::List { prefix, after } => {
            let records = files.client().list(&prefix, after).await?.records;
            let links = links::describe(files, records).await?;
            Reply::Listed(links.into_iter().map(|link| link.record).collect())
        }
    })
}
