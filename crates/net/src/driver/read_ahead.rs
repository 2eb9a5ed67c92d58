//! An experiment: a worker reads and authenticates batches, and the event loop alone delivers them.
//!
//! `CHUNKCAST_RECEIVE=ahead` chooses it, and `CHUNKCAST_RECEIVE=one` turns every second thread off.

use std::collections::VecDeque;
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex};
use std::{hint, io, thread};

use crate::datagram::{Batch, Reader};
use crate::spin::lock;

const MAX_BATCHES_AHEAD: usize = 6;

#[derive(Default)]
pub struct ReadAhead {
    batches: Arc<Mutex<Batches>>,
    calls: Option<SyncSender<()>>,
}

#[derive(Default)]
struct Batches {
    /// Each with its cost, in the order in which they were read.
    filled: VecDeque<(usize, Batch)>,
    free: Vec<Batch>,
}

impl ReadAhead {
    pub fn has_batches(&self) -> bool {
        !lock(&self.batches).filled.is_empty()
    }

    pub fn call_worker(&mut self, reader: &Arc<Mutex<Reader>>) {
        let calls = self.calls.get_or_insert_with(|| {
            let (calls, called) = mpsc::sync_channel(1);
            let (reader, batches) = (reader.clone(), self.batches.clone());
            thread::spawn(move || {
                let has_room = || lock(&batches).filled.len() < MAX_BATCHES_AHEAD;
                for () in called {
                    while has_room() && read(&mut lock(&reader), &batches).unwrap_or(false) {}
                }
            });
            calls
        });
        let _ = calls.try_send(());
    }

    /// Returns whether `budget` was spent.
    pub fn receive(
        &mut self,
        reader: &Mutex<Reader>,
        mut budget: usize,
        mut deliver: impl FnMut(&mut Batch),
    ) -> io::Result<bool> {
        while budget > 0 {
            let next = lock(&self.batches).filled.pop_front();
            if let Some((cost, mut batch)) = next {
                deliver(&mut batch);
                lock(&self.batches).free.push(batch);
                budget = budget.saturating_sub(cost);
            } else if let Ok(mut reader) = reader.try_lock() {
                if !self.has_batches() && !read(&mut reader, &self.batches)? {
                    return Ok(false);
                }
            } else {
                hint::spin_loop();
            }
        }
        Ok(true)
    }
}

/// Returns whether there was anything to read.
fn read(reader: &mut Reader, batches: &Mutex<Batches>) -> io::Result<bool> {
    if !reader.has_input() {
        return Ok(false);
    }
    let free = lock(batches).free.pop();
    let mut batch = free.unwrap_or_default();
    let cost = reader.read(&mut batch)?.unwrap_or(0);
    lock(batches).filled.push_back((cost, batch));
    Ok(true)
}
