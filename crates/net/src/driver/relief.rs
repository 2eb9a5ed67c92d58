//! Giving a core a thread of its own while it and its streams are too much for one.
//!
//! The event loop then keeps the sockets, TLS and the encoding of messages. That adds two wake-ups to
//! each message, so the core comes back when the load falls. It is for cores that have only streams.
//!
//! The core is told the time of the event loop's last look at the sockets. So its timers never run ahead
//! of what has arrived, wherever it is.

use std::collections::HashSet;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use chunkcast_wire::{Core, GatherUntil, Outbox, StreamEvent, StreamId, StreamOp, Time, Version};
use rustix::time::{ClockId, clock_gettime};

use super::Handle;

/// Shares of one processor, which the event loop and the core take together. Two threads take up to
/// half as much again as one, so these need not be far apart.
const LEAVE_ABOVE: f64 = 0.85;
const RETURN_BELOW: f64 = 0.8;
const PERIOD: Duration = Duration::from_millis(100);
/// The event loop reads no more while so many events, or those of so many of its turns, wait for the
/// core. A heartbeat thus queues for about one of the core's turns.
const QUEUED_EVENTS_MAX: usize = 4096;
const QUEUED_TURNS_MAX: usize = 64;
/// The core takes at most so many turns for each of the event loop's, which bounds their results.
const TURNS_AHEAD_MAX: usize = 4;

/// A core that hears the same events in the same order, on whichever thread.
pub struct Relieved<C: Core> {
    /// `None` only while it moves.
    place: Option<Place<C>>,
    event_loop: Handle<C::Input>,
    /// When the load was last judged, and the processor time of both threads by then.
    judged: (Time, Duration),
    has_cores: bool,
}

enum Place<C: Core> {
    Here(C),
    Away(Away<C>),
}

struct Away<C: Core> {
    thread: JoinHandle<Option<Guest<C>>>,
    shared: Arc<Shared<C::Input>>,
    turns: mpsc::Receiver<Turn<C::Effect>>,
    /// Of the event loop's present turn.
    events: Vec<(Time, Event<C::Input>)>,
    deadline: Time,
    processor_time: Duration,
}

enum Event<I> {
    Input(I),
    Stream(StreamId, StreamEvent),
    /// The core's close has been carried out, so no more events of the stream follow.
    Gone(StreamId),
}

struct Shared<I> {
    queue: Mutex<Queue<I>>,
    changed: Condvar,
}

struct Queue<I> {
    events: Vec<(Time, Event<I>)>,
    turns: usize,
    looked_at: Time,
    is_recalled: bool,
}

/// What one turn of the core has produced.
struct Turn<E> {
    effects: Vec<E>,
    stream_ops: Vec<(StreamId, StreamOp)>,
    gather_until: GatherUntil,
    version: Version,
    deadline: Time,
    processor_time: Duration,
}

/// The core on its own thread.
struct Guest<C: Core> {
    core: C,
    out: Outbox<C::Effect>,
    /// The streams that it has closed, and of which events may still be on their way.
    closed: HashSet<StreamId>,
}

/// Of the calling thread.
fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

impl<I> Shared<I> {
    fn lock(&self) -> MutexGuard<'_, Queue<I>> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<C: Core> Guest<C> {
    fn run(&mut self, shared: &Shared<C::Input>, report: impl Fn(Turn<C::Effect>)) {
        let (mut events, mut turns_left) = (Vec::new(), 0);
        loop {
            let is_idle = |it: &mut Queue<_>| it.turns == 0 && !it.is_recalled && turns_left == 0;
            let queue = shared.changed.wait_while(shared.lock(), is_idle);
            let mut queue = queue.unwrap_or_else(PoisonError::into_inner);
            if std::mem::take(&mut queue.turns) > 0 {
                turns_left = TURNS_AHEAD_MAX;
            }
            std::mem::swap(&mut events, &mut queue.events);
            let Queue { looked_at, is_recalled, .. } = *queue;
            drop(queue);
            shared.changed.notify_one();
            events.drain(..).for_each(|(now, event)| self.hear(now, event));
            if is_recalled {
                return;
            }
            let deadline = self.call(|core, out| core.poll(looked_at, out));
            turns_left = if deadline <= looked_at { turns_left - 1 } else { 0 };
            report(self.take_turn(deadline));
        }
    }

    fn hear(&mut self, now: Time, event: Event<C::Input>) {
        match event {
            Event::Input(input) => self.call(|core, out| core.on_input(now, input, out)),
            Event::Stream(stream, _) if self.closed.contains(&stream) => {}
            Event::Stream(stream, it) => {
                self.call(|core, out| core.on_stream(now, stream, it, out))
            }
            Event::Gone(stream) => _ = self.closed.remove(&stream),
        }
    }

    fn call<T>(&mut self, act: impl FnOnce(&mut C, &mut Outbox<C::Effect>) -> T) -> T {
        let earlier = self.out.net.stream_ops.len();
        let result = act(&mut self.core, &mut self.out);
        self.closed.extend(closed_by(&self.out.net.stream_ops[earlier..]));
        result
    }

    fn take_turn(&mut self, deadline: Time) -> Turn<C::Effect> {
        Turn {
            effects: std::mem::take(&mut self.out.effects),
            stream_ops: std::mem::take(&mut self.out.net.stream_ops),
            gather_until: self.out.net.gather_until,
            version: self.out.net.version,
            deadline,
            processor_time: processor_time(),
        }
    }
}

fn closed_by(ops: &[(StreamId, StreamOp)]) -> impl Iterator<Item = StreamId> {
    ops.iter().filter(|(_, op)| matches!(op, StreamOp::Close)).map(|(stream, _)| *stream)
}

impl<C: Core> Away<C> {
    fn collect(&mut self, now: Time, out: &mut Outbox<C::Effect>) {
        for mut turn in self.turns.try_iter() {
            self.events.extend(closed_by(&turn.stream_ops).map(|it| (now, Event::Gone(it))));
            out.effects.append(&mut turn.effects);
            out.net.stream_ops.append(&mut turn.stream_ops);
            out.net.gather_until = turn.gather_until;
            out.net.version = turn.version;
            (self.deadline, self.processor_time) = (turn.deadline, turn.processor_time);
        }
    }

    fn hand_over(&mut self, now: Time, is_recalled: bool) {
        let mut queue = self.shared.lock();
        while (queue.events.len() >= QUEUED_EVENTS_MAX || queue.turns >= QUEUED_TURNS_MAX)
            && !self.thread.is_finished()
        {
            let waited = self.shared.changed.wait_timeout(queue, PERIOD);
            queue = waited.unwrap_or_else(PoisonError::into_inner).0;
        }
        queue.events.append(&mut self.events);
        (queue.turns, queue.looked_at, queue.is_recalled) = (queue.turns + 1, now, is_recalled);
        drop(queue);
        self.shared.changed.notify_one();
        self.deadline = Time::NEVER;
    }
}

impl<C: Core<Input: Send, Effect: Send> + Send + 'static> Relieved<C> {
    /// `event_loop` is of the driver that will run it.
    pub fn new(core: C, event_loop: Handle<C::Input>) -> Relieved<C> {
        let has_cores = thread::available_parallelism().is_ok_and(|it| it.get() > 1);
        let judged = (Time::ZERO, Duration::ZERO);
        Relieved { place: Some(Place::Here(core)), event_loop, judged, has_cores }
    }

    fn follow_load(&mut self, now: Time, out: &mut Outbox<C::Effect>) {
        let used = |place: &Option<Place<C>>| match place {
            Some(Place::Away(away)) => processor_time() + away.processor_time,
            _ => processor_time(),
        };
        let (since, before) = self.judged;
        let share = used(&self.place).saturating_sub(before).div_duration_f64(now - since);
        self.place = self.place.take().map(|place| match place {
            Place::Here(core) if share > LEAVE_ABOVE && self.has_cores => self.leave(core, out),
            Place::Away(away) if share < RETURN_BELOW || away.thread.is_finished() => {
                Place::Here(Self::recall(now, away, out))
            }
            place => place,
        });
        self.judged = (now, used(&self.place));
    }

    /// With no thread to be had, the core stays.
    fn leave(&self, core: C, out: &mut Outbox<C::Effect>) -> Place<C> {
        let queue =
            Queue { events: Vec::new(), turns: 0, looked_at: Time::ZERO, is_recalled: false };
        let shared = Arc::new(Shared { queue: Mutex::new(queue), changed: Condvar::new() });
        let ((send_guest, guest), (send_turn, turns)) = (mpsc::channel(), mpsc::channel());
        let (theirs, event_loop) = (shared.clone(), self.event_loop.clone());
        let host = move || {
            let mut guest: Guest<C> = guest.recv().ok()?;
            guest.run(&theirs, |turn| {
                drop(send_turn.send(turn));
                event_loop.wake();
            });
            Some(guest)
        };
        let name = format!("{}-core", thread::current().name().unwrap_or("loop"));
        let Ok(thread) = thread::Builder::new().name(name).spawn(host) else {
            return Place::Here(core);
        };
        // The outbox numbers the core's streams, so it goes along.
        let mut guest = Guest { core, out: std::mem::take(out), closed: HashSet::new() };
        out.net.version = guest.out.net.version;
        guest.closed.extend(closed_by(&guest.out.net.stream_ops));
        drop(send_guest.send(guest));
        let (events, deadline, processor_time) = (Vec::new(), Time::ZERO, Duration::ZERO);
        Place::Away(Away { thread, shared, turns, events, deadline, processor_time })
    }

    fn recall(now: Time, mut away: Away<C>, out: &mut Outbox<C::Effect>) -> C {
        away.hand_over(now, true);
        let guest = away.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        let mut guest = guest.expect("it was sent at once");
        let last = guest.take_turn(now);
        for mut turn in away.turns.try_iter().chain([last]) {
            guest.out.effects.append(&mut turn.effects);
            guest.out.net.stream_ops.append(&mut turn.stream_ops);
        }
        // The driver has emptied this since the last poll.
        *out = guest.out;
        guest.core
    }
}

impl<C: Core<Input: Send, Effect: Send> + Send + 'static> Core for Relieved<C> {
    type Input = C::Input;
    type Effect = C::Effect;

    fn on_input(&mut self, now: Time, input: C::Input, out: &mut Outbox<C::Effect>) {
        match self.place() {
            Place::Here(core) => core.on_input(now, input, out),
            Place::Away(away) => away.events.push((now, Event::Input(input))),
        }
    }

    fn on_stream(&mut self, now: Time, id: StreamId, it: StreamEvent, out: &mut Outbox<C::Effect>) {
        match self.place() {
            Place::Here(core) => core.on_stream(now, id, it, out),
            Place::Away(away) => away.events.push((now, Event::Stream(id, it))),
        }
    }

    fn poll(&mut self, now: Time, out: &mut Outbox<C::Effect>) -> Time {
        if now - self.judged.0 >= PERIOD {
            self.follow_load(now, out);
        }
        let judge_at = self.judged.0 + PERIOD;
        match self.place() {
            Place::Here(core) => core.poll(now, out),
            Place::Away(away) => {
                away.collect(now, out);
                if !away.events.is_empty() || away.deadline <= now {
                    away.hand_over(now, false);
                }
                away.deadline.min(judge_at)
            }
        }
    }
}

impl<C: Core> Relieved<C> {
    fn place(&mut self) -> &mut Place<C> {
        self.place.as_mut().expect("it is not moving")
    }
}

impl<C: Core> Drop for Relieved<C> {
    /// Waits for the thread, so that the core has let go of its files.
    fn drop(&mut self) {
        if let Some(Place::Away(mut away)) = self.place.take() {
            away.hand_over(self.judged.0, true);
            // A thread that panicked has said so itself.
            drop(away.thread.join());
        }
    }
}
