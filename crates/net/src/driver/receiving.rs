//! Receives datagrams on the event loop's thread and, when that falls behind, on a second one too.
//!
//! Receiving has two stages of about equal cost, each under its own lock: reading a batch, and
//! delivering it to the core. While one thread delivers, the other reads. A thread takes the core's
//! lock before it lets go of the reader's, so the core gets every datagram in the order in which it
//! was read, exactly as with one thread. journal/decisions/receive-path.md compares this with other designs.
//!
//! **Lock order:** the reader, then the core. Nobody may ask for the reader while holding the core.

use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{io, thread};

use chunkcast_wire::{Core, Outbox, Time};

use crate::datagram::{Batch, Reader};
use crate::now;
use crate::spin::{POISONED, lock};

/// One turn of the event loop reads this much, which stands for a few hundred microseconds. The
/// second thread reads as much again each time it is called.
const BYTES_PER_TURN: usize = 1 << 20;

/// A core, with what it has asked for.
pub struct Hosted<C: Core> {
    pub core: C,
    pub out: Outbox<C::Effect>,
    /// When the last batch was delivered. The core is never told an earlier time afterwards.
    pub delivered_at: Time,
}

pub struct Receiving<C: Core> {
    hosted: Arc<Mutex<Hosted<C>>>,
    batch: Batch,
    /// Started when it is first needed. Most nodes never receive enough for that.
    second: Option<SecondThread>,
    /// The last turn left chunk data in the sockets.
    behind: bool,
}

struct SecondThread {
    calls: SyncSender<()>,
    thread: thread::JoinHandle<()>,
}

impl<C: Core<Effect: Send> + Send + 'static> Receiving<C> {
    pub fn new(core: C) -> Receiving<C> {
        let hosted = Hosted { core, out: Outbox::default(), delivered_at: Time::ZERO };
        let hosted = Arc::new(Mutex::new(hosted));
        Receiving { hosted, batch: Batch::default(), second: None, behind: false }
    }

    pub fn hosted(&self) -> MutexGuard<'_, Hosted<C>> {
        lock(&self.hosted)
    }

    /// Delivers what has arrived, until the sockets are empty or the turn's budget is spent.
    ///
    /// The second thread stops as soon as either thread finds the sockets empty, and only the event
    /// loop marks them as readable again. So once the loop has seen them empty and has taken the
    /// core's lock, nothing more is delivered, and the loop may sleep.
    pub fn receive(&mut self, reader: &Arc<Mutex<Reader>>) -> io::Result<()> {
        if self.behind {
            self.call_second_thread(reader);
        }
        self.behind = receive(reader, &self.hosted, &mut self.batch)?;
        Ok(())
    }

    fn call_second_thread(&mut self, reader: &Arc<Mutex<Reader>>) {
        if self.second.is_none() {
            // If it cannot start, the node is only slower. We try again when it next falls behind.
            self.second = SecondThread::start(reader.clone(), self.hosted.clone()).ok();
        }
        if let Some(second) = &self.second {
            // If a call is queued already, another adds nothing.
            let _ = second.calls.try_send(());
        }
    }

    pub fn into_core(self) -> C {
        if let Some(SecondThread { calls, thread }) = self.second {
            drop(calls);
            thread.join().expect("the second receiving thread does not panic");
        }
        let hosted = Arc::into_inner(self.hosted).expect("only this thread is left");
        hosted.into_inner().expect(POISONED).core
    }
}

impl SecondThread {
    fn start<C: Core<Effect: Send> + Send + 'static>(
        reader: Arc<Mutex<Reader>>,
        hosted: Arc<Mutex<Hosted<C>>>,
    ) -> io::Result<SecondThread> {
        let (calls, called) = mpsc::sync_channel(1);
        let thread = thread::Builder::new().name("receive".into()).spawn(move || {
            let mut batch = Batch::default();
            for () in called {
                // The socket stays marked as readable, so the event loop meets a lasting error too.
                let _ = receive(&reader, &hosted, &mut batch);
            }
        })?;
        Ok(SecondThread { calls, thread })
    }
}

/// Spends one turn's budget. Returns whether it was spent on chunk data, and more is waiting.
fn receive<C: Core>(
    reader: &Mutex<Reader>,
    hosted: &Mutex<Hosted<C>>,
    batch: &mut Batch,
) -> io::Result<bool> {
    let (mut spent, mut bulk_bytes) = (0, 0);
    loop {
        let mut reader = lock(reader);
        let bulk_before = reader.bulk_bytes;
        let Some(cost) = reader.read(batch)? else { return Ok(false) };
        spent += cost;
        bulk_bytes += (reader.bulk_bytes - bulk_before) as usize;
        let more = reader.has_input();

        let Hosted { core, out, delivered_at } = &mut *lock(hosted);
        drop(reader);
        *delivered_at = now();
        batch.deliver(*delivered_at, core, &mut out.net);
        if !more || spent >= BYTES_PER_TURN {
            return Ok(more && 2 * bulk_bytes > spent);
        }
    }
}
