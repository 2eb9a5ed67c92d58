//! Threads that help the event loop to read its sockets, while it cannot keep up alone.
//!
//! All lanes read the same sockets, so any lane takes any packet, and one transfer can use them all.
//! journal/decisions/receiving-lanes.md compares this with a socket for each lane.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use chunkcast_wire::receiving_lanes::{BYTES_WORTH_A_NAP, NAP, lanes_for};

use super::inlet::Inlet;
use super::reader::{Reader, ReaderConfig};
use crate::sys;

const TIMER_SLACK: Duration = Duration::from_micros(10);

pub struct ReceivingLanes {
    config: ReaderConfig,
    /// They start when they are needed, and end when they are idle. Most nodes never receive enough for that.
    lanes: Vec<Lane>,
    lanes_max: usize,
}

struct Lane {
    calls: SyncSender<Vec<Arc<Inlet>>>,
    /// Set from a call until the lane has ended its last read for it.
    is_busy: Arc<AtomicBool>,
    thread: JoinHandle<()>,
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
        self.lanes.iter().any(|lane| lane.is_busy.load(SeqCst))
    }

    /// Sets one more lane to work on `inlets`, if there is one.
    pub fn call(&mut self, inlets: Vec<Arc<Inlet>>) {
        let is_idle = |lane: &&Lane| !lane.is_busy.load(SeqCst);
        if self.lanes.len() < self.lanes_max && !self.lanes.iter().any(|lane| is_idle(&lane)) {
            // If it cannot start, the node is only slower. We try again when it next falls behind.
            self.lanes.extend(Lane::start(self.config.clone()));
        }
        if let Some(lane) = self.lanes.iter().find(is_idle) {
            lane.is_busy.store(true, SeqCst);
            // An idle lane has taken its last call, so this fails only if it has just ended.
            let _ = lane.calls.try_send(inlets);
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
    fn start(config: ReaderConfig) -> io::Result<Lane> {
        let (calls, called) = mpsc::sync_channel::<Vec<_>>(1);
        let is_busy = Arc::new(AtomicBool::new(false));
        let thread = thread::Builder::new().name("receive".into()).spawn({
            let is_busy = is_busy.clone();
            move || {
                sys::set_timer_slack(TIMER_SLACK);
                let mut reader = Reader::new(config);
                while let Ok(inlets) = called.recv_timeout(sys::THREAD_IDLE_AFTER) {
                    help(&mut reader, &inlets, &called);
                    is_busy.store(false, SeqCst);
                }
            }
        })?;
        Ok(Lane { calls, is_busy, thread })
    }
}

/// Reads until little is left to do, or the event loop has gone. A lasting error is left for the
/// event loop to meet.
fn help<T>(reader: &mut Reader, inlets: &[Arc<Inlet>], called: &Receiver<T>) {
    let mut data_bytes = 0;
    while matches!(called.try_recv(), Err(TryRecvError::Empty))
        && let Ok(spent) = reader.read(inlets.iter())
    {
        data_bytes += spent.on_data;
        if spent.all == 0 {
            if std::mem::take(&mut data_bytes) < BYTES_WORTH_A_NAP {
                return;
            }
            thread::sleep(NAP);
            inlets.iter().for_each(|inlet| inlet.on_ready());
        }
    }
}
