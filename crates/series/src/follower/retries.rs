//! Reading blocks again whose last read failed.
//!
//! Such a read may take its whole timeout, or be slow and succeed. So each has a thread, and neither
//! holds up the other blocks nor has to give way to them.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use chunkcast_client::Client;
use tokio::sync::mpsc;
use tokio::time::Instant;

const MAX_OPEN_RETRIES: usize = 8;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Blocks go by their first frames. Dropping it ends its reads.
pub(super) struct Retries<T> {
    blocks: BTreeSet<u64>,
    /// Those that are not being read, and when each is due.
    waiting: VecDeque<(Instant, u64)>,
    sender: mpsc::Sender<(u64, T)>,
    receiver: mpsc::Receiver<(u64, T)>,
    ended: Option<(u64, T)>,
}

impl<T> Default for Retries<T> {
    fn default() -> Self {
        let (sender, receiver) = mpsc::channel(MAX_OPEN_RETRIES);
        Retries { blocks: BTreeSet::new(), waiting: VecDeque::new(), sender, receiver, ended: None }
    }
}

impl<T: Send + 'static> Retries<T> {
    pub fn add(&mut self, block: u64) {
        self.blocks.insert(block);
        self.waiting.push_back((Instant::now() + RETRY_PAUSE, block));
    }

    pub fn contains(&self, block: u64) -> bool {
        self.blocks.contains(&block)
    }

    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    /// A block to [start](Self::start).
    pub fn next_due(&mut self) -> Option<u64> {
        let has_room = self.blocks.len() < self.waiting.len() + MAX_OPEN_RETRIES;
        self.waiting.pop_front_if(|it| has_room && it.0 <= Instant::now()).map(|it| it.1)
    }

    pub fn start(
        &mut self,
        client: &Client,
        block: u64,
        read: impl Future<Output = T> + Send + 'static,
    ) {
        let sender = self.sender.clone();
        let work = async move {
            tokio::select! {
                biased;
                outcome = read => drop(sender.send((block, outcome)).await),
                () = sender.closed() => {}
            }
        };
        if client.run_apart("series", work).is_err() {
            self.add(block);
        }
    }

    /// It may be cancelled.
    pub async fn until_one_ends(&mut self) {
        if self.ended.is_none() {
            self.ended = self.receiver.recv().await;
        }
    }

    /// That block no longer counts as failed.
    pub fn take_ended(&mut self) -> Option<(u64, T)> {
        let ended = self.ended.take().or_else(|| self.receiver.try_recv().ok())?;
        self.blocks.remove(&ended.0);
        Some(ended)
    }
}
