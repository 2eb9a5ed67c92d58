//! The threads that wait for the spool's disk, so that no other has to.
//!
//! The disk may be slow, or hang for good. Each kind of job has a few threads of its own, and a job
//! that is given up before its turn is never begun.

use std::io;
use std::sync::{Arc, OnceLock};

use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::spool::{Place, Spool};

#[derive(Clone, Copy)]
pub enum Lane {
    Read,
    Rename,
    Note,
    Sync,
    /// A sync that no new message may have to wait for.
    Probe,
    Sweep,
}

/// How many threads each [`Lane`] may hold.
const MAX_THREADS: [usize; 6] = [16, 4, 1, 1, 2, 1];

pub struct Disk {
    pub place: Place,
    /// Empty until the disk has let the spool be opened.
    pub spool: OnceLock<Arc<Spool>>,
    turns: [Arc<Semaphore>; 6],
}

impl Disk {
    pub fn new(place: Place) -> Disk {
        let turns = MAX_THREADS.map(|count| Arc::new(Semaphore::new(count)));
        Disk { place, spool: OnceLock::new(), turns }
    }

    /// Waits for a turn, and does the work.
    pub async fn run<T: Send + 'static>(
        &self,
        lane: Lane,
        work: impl FnOnce(&Spool) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let spool = self.spool.get().ok_or_else(|| io::Error::other("it has not been opened"))?;
        let (spool, turns) = (spool.clone(), self.turns[lane as usize].clone());
        let turn = turns.acquire_owned().await;
        spawn_blocking(move || {
            let _turn = turn;
            work(&spool)
        })
        .await?
    }
}
