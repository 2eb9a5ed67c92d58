//! A queue with threads of its own. All but the first start when there is work for them.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Condvar, Mutex};
use std::thread::{self, JoinHandle};

use chunkcast_sys::{THREAD_IDLE_AFTER, trim_thread_heap};

use crate::{jobs_passed, lock};

/// A push waits at this length. The server admits far less, so this is only a backstop.
const MAX_QUEUED: usize = 1 << 16;
/// A batch is light below this part of the most that it may weigh. Its cost is then mostly its
/// sync, so light batches go one at a time, and what comes meanwhile shares the next.
pub const LIGHT_SHARE: usize = 8;
const POISONED: &str = "another of the store's threads panicked";

pub(crate) struct Pool<T> {
    name: &'static str,
    max_threads: usize,
    /// A thread takes queued items together while their weights stay within this.
    batch_weight: usize,
    work: Box<dyn Fn(Vec<T>) + Send + Sync>,
    queue: Mutex<Queue<T>>,
    has_work: Condvar,
    has_room: Condvar,
}

struct Queue<T> {
    items: VecDeque<(usize, Option<u64>, T)>,
    weight: usize,
    threads: Vec<JoinHandle<()>>,
    /// Threads that will look at the queue before they do anything else.
    idle: usize,
    /// Whether a thread is at work on a light batch.
    light_out: bool,
    closed: bool,
}

impl<T: Send + 'static> Pool<T> {
    pub fn new(
        name: &'static str,
        max_threads: usize,
        batch_weight: usize,
        work: impl Fn(Vec<T>) + Send + Sync + 'static,
    ) -> Arc<Pool<T>> {
        let (items, threads, has_work, has_room) = Default::default();
        let queue = Mutex::new(Queue {
            items,
            weight: 0,
            threads,
            idle: 0,
            light_out: false,
            closed: false,
        });
        let (max_threads, work) = (max_threads.max(1), Box::new(work));
        Arc::new(Pool { name, max_threads, batch_weight, work, queue, has_work, has_room })
    }

    /// Starts the first thread, which nothing may be pushed without. The pool can do without the others.
    pub fn start(self: &Arc<Self>) -> io::Result<()> {
        self.add_thread(&mut lock(&self.queue))
    }

    fn add_thread(self: &Arc<Self>, queue: &mut Queue<T>) -> io::Result<()> {
        let (pool, thread) = (self.clone(), thread::Builder::new().name(self.name.into()));
        queue.threads.push(thread.spawn(move || pool.serve())?);
        queue.idle += 1;
        Ok(())
    }

    /// Queues items with their weights.
    pub fn push(self: &Arc<Self>, items: impl IntoIterator<Item = (usize, T)>) {
        self.push_in_turn(items.into_iter().map(|(weight, item)| (weight, None, item)));
    }

    /// The same for items that may have a turn; see [`jobs_passed`].
    pub fn push_in_turn(
        self: &Arc<Self>,
        items: impl IntoIterator<Item = (usize, Option<u64>, T)>,
    ) {
        let mut items = items.into_iter().peekable();
        if items.peek().is_none() {
            return;
        }
        let full = |queue: &mut Queue<T>| queue.items.len() >= MAX_QUEUED;
        let mut queue = self.has_room.wait_while(lock(&self.queue), full).expect(POISONED);
        let was_light = !queue.items.is_empty() && self.is_light(queue.weight);
        let queued_before = queue.items.len();
        for (weight, turn, item) in items {
            queue.weight += weight;
            let place = queue.items.len() - jobs_passed(queue.items.iter().map(|it| it.1), turn);
            queue.items.insert(place, (weight, turn, item));
        }
        // The thread that is out, or one that was woken already, will take these too.
        if self.is_light(queue.weight) && (queue.light_out || was_light && queue.idle > 0) {
            return;
        }
        let batches = queue.weight.div_ceil(self.batch_weight);
        let wakes = batches.min(queue.items.len() - queued_before);
        let may_start = wakes.min(self.max_threads - queue.threads.len());
        for _ in 0..batches.saturating_sub(queue.idle).min(may_start) {
            if self.add_thread(&mut queue).is_err() {
                break;
            }
        }
        let wakes = wakes.min(queue.idle);
        drop(queue);
        (0..wakes).for_each(|_| self.has_work.notify_one());
    }

    /// Works on a light batch on the calling thread if the pool has nothing else to do, which saves
    /// waking one of its threads. Otherwise it queues the items.
    pub fn run_or_push(self: &Arc<Self>, items: Vec<(usize, T)>) {
        if items.is_empty() {
            return;
        }
        let mut queue = lock(&self.queue);
        let is_idle = queue.items.is_empty() && queue.idle == queue.threads.len();
        if !is_idle || queue.light_out {
            drop(queue);
            return self.push(items);
        }
        queue.light_out = true;
        drop(queue);
        (self.work)(items.into_iter().map(|(_, item)| item).collect());
        let mut queue = lock(&self.queue);
        queue.light_out = false;
        let wake = !queue.items.is_empty();
        drop(queue);
        if wake {
            self.has_work.notify_one();
        }
    }

    fn is_light(&self, weight: usize) -> bool {
        weight < self.batch_weight / LIGHT_SHARE
    }

    pub fn is_empty(&self) -> bool {
        lock(&self.queue).items.is_empty()
    }

    /// Finishes what is queued, and ends the threads. Nothing may be pushed afterwards.
    pub fn close(&self) {
        let mut queue = lock(&self.queue);
        queue.closed = true;
        let threads = std::mem::take(&mut queue.threads);
        drop(queue);
        self.has_work.notify_all();
        for thread in threads {
            // A thread that panicked has said so itself.
            let _ = thread.join();
        }
    }

    fn serve(&self) {
        let mut queue = lock(&self.queue);
        loop {
            let nothing = |queue: &mut Queue<T>| {
                let left_to_gather = queue.light_out && self.is_light(queue.weight);
                (queue.items.is_empty() || left_to_gather) && !queue.closed
            };
            let waited;
            (queue, waited) = self
                .has_work
                .wait_timeout_while(queue, THREAD_IDLE_AFTER, nothing)
                .expect(POISONED);
            if waited.timed_out() {
                drop(queue);
                trim_thread_heap();
                queue = self.has_work.wait_while(lock(&self.queue), nothing).expect(POISONED);
            }
            if queue.items.len() >= MAX_QUEUED {
                self.has_room.notify_all();
            }
            let light = self.is_light(queue.weight);
            let batch = queue.take(self.batch_weight);
            if batch.is_empty() {
                return;
            }
            queue.idle -= 1;
            queue.light_out |= light;
            drop(queue);
            (self.work)(batch);
            queue = lock(&self.queue);
            queue.idle += 1;
            queue.light_out &= !light;
        }
    }
}

impl<T> Queue<T> {
    fn take(&mut self, limit: usize) -> Vec<T> {
        let (mut count, mut taken) = (0, 0);
        while let Some((weight, ..)) = self.items.get(count)
            && (count == 0 || taken + weight <= limit)
        {
            (count, taken) = (count + 1, taken + weight);
        }
        self.weight -= taken;
        self.items.drain(..count).map(|(.., item)| item).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lower_turns_go_first_but_nothing_passes_an_item_with_no_turn() {
        let (done, order) = std::sync::mpsc::channel();
        let pool = Pool::new("test", 1, 1, move |items: Vec<usize>| done.send(items[0]).unwrap());
        pool.start().unwrap();
        let turns = [Some(5), Some(9), Some(5), None, Some(7), Some(1), None];
        pool.push_in_turn(turns.into_iter().enumerate().map(|(item, turn)| (1, turn, item)));
        assert_eq!(Vec::from_iter(order.iter().take(turns.len())), [0, 2, 1, 3, 5, 4, 6]);
        pool.close();
    }
}
