//! The thread that carries a [`Member`]'s turns. It has nothing else to do, so a worker stays in its
//! group however long it takes over a frame.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use chunkcast_client::{Client, Error as ClusterError};
use chunkcast_wire::{MAX_GROUP_WORKERS, MAX_HELD_SPANS, Time};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::Error;
use crate::member::{Caller, MAX_OPEN_TICKETS, Member};

pub(crate) const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);

/// Acknowledges a worker's deliveries. Clones may go to other threads.
#[derive(Clone)]
pub struct Acks(Arc<Shared>);

struct Shared {
    began: Instant,
    books: Mutex<Books>,
    turn_is_due: Notify,
    turn_has_ended: Notify,
}

struct Books {
    member: Member,
    /// Why the last turn failed. After one that is not transient there are no more.
    failure: Option<ClusterError>,
}

impl Acks {
    pub(crate) fn start(client: Client, member: Member) -> Result<Acks, Error> {
        let acks = Acks(Arc::new(Shared {
            began: Instant::now(),
            books: Mutex::new(Books { member, failure: None }),
            turn_is_due: Notify::new(),
            turn_has_ended: Notify::new(),
        }));
        match client.run_apart("group", acks.clone().take_turns(client.clone())) {
            Ok(()) => Ok(acks),
            Err(_) => Err(ClusterError::Stopped.into()),
        }
    }

    /// Says that these deliveries are dealt with. It does not wait: the log is told within 100 ms.
    /// Repeats are harmless.
    pub fn ack(&self, tickets: impl IntoIterator<Item = u64>) {
        self.with(|member| member.ack(self.now(), Caller::current(), tickets));
    }

    /// Waits until the log has every acknowledgement, so that none of those deliveries is dealt again.
    ///
    /// [`Error::Conflict`] means that the worker was taken for dead since the last call, and that some
    /// of its deliveries have gone to others. It has joined again. Each thread or task that had acknowledged
    /// one of those gets it too.
    pub async fn flush(&self) -> Result<(), Error> {
        let (mut turns, caller) = (0, Caller::current());
        let (done, losses) = self.with(|member| (member.done(), member.losses()));
        let flushed = |member: &mut Member| {
            // The first turn to end may have begun earlier.
            turns += 1;
            let has_lost_more = member.losses() > losses;
            match has_lost_more || member.flush(&done) {
                false if turns > 2 && member.is_full() => Some(Err(too_many_open())),
                false => None,
                true if member.take_loss(caller) | has_lost_more => Some(Err(Error::Conflict(
                    "this worker was out of its group for a time, so others repeat some of its work".into(),
                ))),
                true => Some(Ok(())),
            }
        };
        self.until(flushed).await?
    }

    /// Flushes, and leaves the group. What is not acknowledged goes to other workers at once.
    pub async fn close(&self) -> Result<(), Error> {
        let flushed = self.flush().await;
        self.with(Member::leave);
        if !flushed.as_ref().is_err_and(Error::is_transient) {
            self.until(|member| member.has_left().then_some(())).await?;
        }
        flushed
    }

    /// Waits until the member is in the group, and has its answer to any request for more.
    pub(crate) async fn settled(&self) -> Result<(), Error> {
        let settled = |member: &mut Member| match () {
            _ if member.is_leaving() => {
                Some(Err("this worker has left its group; join again".into()))
            }
            _ if member.is_refused() => Some(Err(format!(
                "the group has {MAX_GROUP_WORKERS} workers, or the log keeps as many groups as it may for \
                 this key; forget some that have ended"
            ))),
            _ => member.is_settled().then_some(Ok(())),
        };
        self.until(settled).await?.map_err(Error::Invalid)
    }

    pub(crate) fn with<T>(&self, change: impl FnOnce(&mut Member) -> T) -> T {
        let member = &mut self.books().member;
        let due_at = member.due_at();
        let result = change(member);
        if member.due_at() < due_at {
            self.0.turn_is_due.notify_one();
        }
        result
    }

    /// Asks after each turn. It fails with the first turn that does.
    async fn until<T>(&self, mut ask: impl FnMut(&mut Member) -> Option<T>) -> Result<T, Error> {
        let mut has_waited = false;
        loop {
            let ended = self.0.turn_has_ended.notified();
            if let Some(answer) = self.with(&mut ask) {
                return Ok(answer);
            }
            let failure = self.books().failure.clone();
            if let Some(failure) = failure.filter(|it| has_waited || !it.is_transient()) {
                return Err(failure.into());
            }
            ended.await;
            has_waited = true;
        }
    }

    async fn take_turns(self, client: Client) {
        loop {
            let turn = self.books().member.turn(self.now());
            let request = match turn {
                Ok(request) => request,
                Err(due_at) => {
                    let rest = due_at - self.now().min(due_at);
                    let _ = tokio::time::timeout(rest, self.0.turn_is_due.notified()).await;
                    continue;
                }
            };
            let reply = client.ask_about_group(request).await;
            let failure = reply.map(|it| self.with(|member| member.on_reply(self.now(), it))).err();
            self.books().failure = failure.clone();
            self.0.turn_has_ended.notify_waiters();
            let is_dropped = Arc::strong_count(&self.0) == 1;
            match failure {
                Some(failure) if !failure.is_transient() || is_dropped => return,
                Some(_) => tokio::time::sleep(PAUSE_AFTER_FAILURE).await,
                None if self.with(|member| member.has_left()) => return,
                None => {}
            }
        }
    }

    fn books(&self) -> MutexGuard<'_, Books> {
        self.0.books.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn now(&self) -> Time {
        Time::ZERO + self.0.began.elapsed()
    }
}

pub(crate) fn too_many_open() -> Error {
    Error::Invalid(format!(
        "a worker holds at most {MAX_OPEN_TICKETS} deliveries, in {MAX_HELD_SPANS} separate stretches; \
         acknowledge older ones first"
    ))
}
