//! Telling a store that hangs from one that is busy.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::Notify;

use super::meter::Meter;

/// Transfers that share a link may all end together. They get the time that they need at this rate.
const LEAST_BYTES_PER_S: u64 = 4 << 20;
const MAX_COUNTED_BYTES: u64 = 256 << 20;

pub struct Patience {
    least: Duration,
    call_ended: Notify,
    bytes_under_way: AtomicU64,
    pub meter: Arc<Meter>,
}

/// Bytes that count as under way until it is dropped.
pub struct Load(Arc<Patience>, u64);

impl Drop for Load {
    fn drop(&mut self) {
        self.0.bytes_under_way.fetch_sub(self.1, Relaxed);
    }
}

impl Patience {
    pub fn new(least: Duration) -> Patience {
        let (call_ended, bytes_under_way, meter) = Default::default();
        Patience { least, call_ended, bytes_under_way, meter }
    }

    pub fn load(self: &Arc<Self>, bytes: u64) -> Load {
        self.bytes_under_way.fetch_add(bytes, Relaxed);
        Load(self.clone(), bytes)
    }

    pub async fn wait_for<T>(&self, call: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        tokio::select! {
            biased;
            ended = call => {
                self.call_ended.notify_waiters();
                ended
            }
            silence = self.silence() => {
                Err(io::Error::new(io::ErrorKind::TimedOut, format!("no answer for {silence:?}")))
            }
        }
    }

    async fn silence(&self) -> Duration {
        loop {
            let mut ended = std::pin::pin!(self.call_ended.notified());
            let read = self.meter.bytes();
            let is_silent = || self.meter.bytes() == read;
            if tokio::time::timeout(self.least, &mut ended).await.is_err() && is_silent() {
                let bytes = self.bytes_under_way.load(Relaxed).min(MAX_COUNTED_BYTES);
                let more = Duration::from_secs(bytes / LEAST_BYTES_PER_S);
                if tokio::time::timeout(more, ended).await.is_err() && is_silent() {
                    return self.least + more;
                }
            }
        }
    }
}
