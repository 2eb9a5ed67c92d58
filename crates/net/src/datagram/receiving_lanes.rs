//! Threads that help the event loop to read its sockets, while it cannot keep up alone.
//!
//! All lanes read the same sockets, so any lane takes any packet, and one transfer can use them all.
//! journal/decisions/receiving-lanes.md compares this with a socket for each lane.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use chunkcast_wire::receiving_lanes::{BYTES_WORTH_A_NAP, lanes_for, nap_of};

use super::inlet::Inlet;
use super::reader::{Reader, ReaderConfig};
use super::sockets::Sockets;
use crate::{now, sys};

/// A lane stands by for this long and is then called anew, so that it learns of new sockets.
const STINT: Duration = Duration::from_millis(50);
const TIMER_SLACK: Duration = Duration::from_micros(10);

pub struct ReceivingLanes {
    config: ReaderConfig,
    /// They start when they are needed, and end when they are idle. Most nodes never receive enough for that.
    lanes: Vec<Lane>,
    lanes_max: usize,
}

struct Lane {
    calls: SyncSender<Vec<Arc<Inlet>>>,
    duty: Arc<Duty>,
    thread: JoinHandle<()>,
}

#[derive(Default)]
struct Duty {
    /// Set from a call until the lane has ended its last read for it.
    is_busy: AtomicBool,
    stands_by: AtomicBool,
}

impl ReceivingLanes {
    pub fn new(config: ReaderConfig) -> ReceivingLanes {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        ReceivingLanes { config, lanes: Vec::new(), lanes_max: lanes_for(cores) }
    }

    /// Whether any lane may still add to the inlets' queues.
    pub fn are_busy(&mut self) -> bool {
        // What a lane had read when it panicked is lost, as if by the network. Another takes its place.
        self.lanes.retain(|lane| !lane.thread.is_finished());
        self.lanes.iter().any(|lane| lane.duty.is_busy.load(SeqCst))
    }

    /// Keeps the first `standing` lanes at work on the `sockets`, and perhaps sets another to it.
    pub fn call(&mut self, standing: usize, mut wants_another: bool, sockets: &Sockets) {
        for number in 0..self.lanes_max {
            if number == self.lanes.len() && (number < standing || wants_another) {
                // If it cannot start, the node is only slower. We try again when it next falls behind.
                self.lanes.extend(Lane::start(self.config.clone(), nap_of(number)));
            }
            let Some(Lane { calls, duty, .. }) = self.lanes.get(number) else { return };
            duty.stands_by.store(number < standing, Relaxed);
            if !duty.is_busy.load(SeqCst)
                && (number < standing || std::mem::take(&mut wants_another))
            {
                duty.is_busy.store(true, SeqCst);
                // An idle lane has taken its last call, so this fails only if it has just ended.
                let _ = calls.try_send(sockets.inlets().cloned().collect());
            }
        }
    }
}

/// Waits for the lanes, so that the sockets are closed when the driver has ended.
impl Drop for ReceivingLanes {
    fn drop(&mut self) {
        let threads = Vec::from_iter(self.lanes.drain(..).map(|lane| lane.thread));
        // A lane that panicked has said so itself.
        threads.into_iter().for_each(|thread| drop(thread.join()));
    }
}

impl Lane {
    fn start(config: ReaderConfig, nap: Duration) -> io::Result<Lane> {
        let (calls, called) = mpsc::sync_channel::<Vec<_>>(1);
        let duty = Arc::new(Duty::default());
        let thread = thread::Builder::new().name("receive".into()).spawn({
            let duty = duty.clone();
            move || {
                sys::set_timer_slack(TIMER_SLACK);
                let mut reader = Reader::new(config);
                while let Ok(inlets) = called.recv_timeout(sys::THREAD_IDLE_AFTER) {
                    help(&mut reader, &inlets, &called, &duty, nap);
                    duty.is_busy.store(false, SeqCst);
                }
            }
        })?;
        Ok(Lane { calls, duty, thread })
    }
}

/// Reads until little is left to do, or the event loop has gone. A lasting error is left for the
/// event loop to meet.
fn help<T>(
    reader: &mut Reader,
    inlets: &[Arc<Inlet>],
    called: &Receiver<T>,
    duty: &Duty,
    nap: Duration,
) {
    let (mut data_bytes, ends_at) = (0, now() + STINT);
    while matches!(called.try_recv(), Err(TryRecvError::Empty))
        && let Ok(spent) = reader.read(inlets.iter())
    {
        data_bytes += spent.on_data;
        if spent.all == 0 {
            let is_well_fed = std::mem::take(&mut data_bytes) >= BYTES_WORTH_A_NAP;
            if !(is_well_fed || duty.stands_by.load(Relaxed) && now() < ends_at) {
                return;
            }
            thread::sleep(nap);
            inlets.iter().for_each(|inlet| inlet.on_ready());
        }
    }
}
