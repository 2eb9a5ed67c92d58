//! The threads that wait for the spool's disk, so that no other has to.
//!
//! The disk may be slow, or hang for good. Each kind of job has a few threads of its own, and a job
//! that is given up before its turn is never begun.

use std::io;
use std::sync::{Arc, OnceLock};

use tokio::sync::Semaphore;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::spool::{Place, Spool};

#[derive(Clone, Copy)]
pub enum Job {
    /// Each keeps its message in memory until the disk answers, even once it is acknowledged.
    Add,
    Read,
    Remove,
    Note,
    Sync,
    /// A sync that no new message may have to wait for.
    Probe,
}

/// How many threads each [`Job`] may hold.
const MAX_THREADS: [usize; 6] = [16, 16, 4, 1, 1, 2];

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

    /// Waits for a turn, and begins the work. `None` if the spool is not open.
    pub async fn begin<T: Send + 'static>(
        &self,
        job: Job,
        work: impl FnOnce(&Spool) -> T + Send + 'static,
    ) -> Option<JoinHandle<T>> {
        let spool = self.spool.get()?.clone();
        let turn = self.turns[job as usize].clone().acquire_owned().await;
        Some(spawn_blocking(move || {
            let _turn = turn;
            work(&spool)
        }))
    }

    pub async fn run<T: Send + 'static>(
        &self,
        job: Job,
        work: impl FnOnce(&Spool) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let begun = self.begin(job, work).await;
        begun.ok_or_else(|| io::Error::other("it has not been opened"))?.await?
    }
}
