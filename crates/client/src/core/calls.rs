//! The open calls, and when to look at each.
//!
//! A fast writer has thousands open, and each is looked at half a dozen times. So nothing here
//! searches a tree for a write that goes well.

use std::collections::{BTreeMap, BTreeSet};

use chunkcast_wire::{ChunkId, SerialMap, Time};
use smallvec::SmallVec;

use super::Task;

#[derive(Default)]
pub struct Calls {
    /// By token.
    open: SerialMap<Open>,
    /// The calls to look at now.
    stirred: Vec<u64>,
    /// The calls to look at later. Those of one batch share a time. Some have ended, and looking at one
    /// too often does no harm.
    timers: BTreeMap<Time, SmallVec<[u64; 2]>>,
    /// Most calls end before any is sought by its ID, so they enter `by_id` only then.
    /// About half of these may have ended.
    unindexed: Vec<u64>,
    by_id: BTreeSet<(ChunkId, u64)>,
}

/// A review of all calls reads no more than this of those that only wait.
pub struct Open {
    pub task: Box<Task>,
    pub started_at: Time,
    /// Earlier than that if it waited for its turn in the client.
    pub called_at: Time,
    pub deadline: Time,
    /// Whether it was a write that [only waits for the sender](super::Put::is_sending), when last advanced.
    pub is_sending: bool,
    is_stirred: bool,
    is_indexed: bool,
    latest_timer: Time,
}

impl Open {
    /// When it was handed over and its size, if it is a write.
    pub fn as_write(&self) -> Option<(Time, u32)> {
        let Task::Put(put) = &*self.task else { return None };
        Some((self.called_at, put.bytes_to_write()?))
    }
}

impl Calls {
    pub fn start(&mut self, token: u64, task: Task, now: Time, called_at: Time, deadline: Time) {
        let open = Open {
            task: Box::new(task),
            started_at: now,
            called_at,
            deadline,
            is_sending: false,
            is_stirred: false,
            is_indexed: false,
            latest_timer: Time::NEVER,
        };
        self.open.insert(token, open);
        if self.unindexed.len() > 2 * self.open.len() {
            self.unindexed.retain(|&token| self.open.get(token).is_some());
        }
        self.unindexed.push(token);
        self.stir(token);
    }

    pub fn end(&mut self, token: u64) -> Option<Box<Task>> {
        let Open { task, is_indexed, .. } = self.open.remove(token)?;
        if is_indexed && let Some(id) = task.id() {
            self.by_id.remove(&(id.clone(), token));
        }
        Some(task)
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn contains(&self, token: u64) -> bool {
        self.open.get(token).is_some()
    }

    pub fn get_mut(&mut self, token: u64) -> Option<&mut Open> {
        self.open.get_mut(token)
    }

    /// When each open write was handed over, and its size.
    pub fn writes(&self) -> impl Iterator<Item = (Time, u32)> {
        self.open.iter().filter_map(|(_, open)| open.as_write())
    }

    pub fn tasks(&mut self) -> impl Iterator<Item = (u64, &mut Task)> {
        self.open.iter_mut().map(|(token, open)| (token, &mut *open.task))
    }

    /// The calls about `first` and the IDs after it, for as long as those are wanted.
    pub fn about_ids(&mut self, first: &ChunkId, is_wanted: impl Fn(&ChunkId) -> bool) -> Vec<u64> {
        for token in self.unindexed.drain(..) {
            let Some(open) = self.open.get_mut(token) else { continue };
            open.is_indexed = true;
            self.by_id.extend(open.task.id().map(|id| (id.clone(), token)));
        }
        let wanted = self.by_id.range((first.clone(), 0)..).take_while(|(id, _)| is_wanted(id));
        wanted.map(|&(_, token)| token).collect()
    }

    /// The call's task, which is now due because the caller is about to change it.
    pub fn stir(&mut self, token: u64) -> Option<&mut Task> {
        let open = self.open.get_mut(token)?;
        if !std::mem::replace(&mut open.is_stirred, true) {
            self.stirred.push(token);
        }
        Some(&mut open.task)
    }

    pub fn stir_where(&mut self, is_due: impl Fn(&Open) -> bool) {
        for (token, open) in self.open.iter_mut().filter(|(_, it)| !it.is_stirred && is_due(it)) {
            open.is_stirred = true;
            self.stirred.push(token);
        }
    }

    pub fn stir_at(&mut self, at: Time, token: u64) {
        if self.get_mut(token).is_some_and(|it| std::mem::replace(&mut it.latest_timer, at) != at) {
            self.timers.entry(at).or_default().push(token);
        }
    }

    /// The stirred calls, oldest first, and then those whose time has come.
    pub fn take_due(&mut self, now: Time) -> Vec<u64> {
        let mut due = std::mem::take(&mut self.stirred);
        due.retain(|&token| self.get_mut(token).map(|open| open.is_stirred = false).is_some());
        due.sort_unstable();
        for (_, mut tokens) in self.timers.extract_if(..=now, |_, _| true) {
            tokens.sort_unstable();
            due.extend(tokens);
        }
        due
    }

    pub fn next_due_at(&self) -> Time {
        match self.stirred.is_empty() {
            true => self.timers.keys().next().copied().unwrap_or(Time::NEVER),
            false => Time::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use chunkcast_wire::Chunk;

    use super::*;
    use crate::core::Put;

    fn start(calls: &mut Calls, token: u64, id: &str) {
        let put = Put::new(Chunk::of(id.parse().unwrap(), b"").unwrap(), Bytes::new());
        calls.start(token, Task::Put(put), Time::ZERO, Time::ZERO, Time::NEVER);
    }

    #[test]
    fn just_the_open_calls_are_found_whenever_the_first_search_is_made() {
        let calls = &mut Calls::default();
        let in_run = |calls: &mut Calls| {
            calls.about_ids(&"b/".parse().unwrap(), |id| id.as_str().starts_with("b/"))
        };
        (1..)
            .zip(["b/2", "b/1", "b/3", "a/1", "c/1"])
            .for_each(|(token, id)| start(calls, token, id));
        calls.end(3);
        assert_eq!(in_run(calls), [2, 1]);
        calls.end(2);
        start(calls, 6, "b/2");
        assert_eq!(in_run(calls), [1, 6]);
    }

    #[test]
    fn a_call_is_due_once_for_its_news_and_once_for_each_time() {
        let calls = &mut Calls::default();
        (1..4).for_each(|token| start(calls, token, "a"));
        assert_eq!(calls.take_due(Time(0)), [1, 2, 3]);
        for token in [3, 1, 3] {
            calls.stir(token);
            calls.stir_at(Time(9), 2);
        }
        assert_eq!((calls.take_due(Time(8)), calls.next_due_at()), (vec![1, 3], Time(9)));
        assert_eq!((calls.take_due(Time(9)), calls.next_due_at()), (vec![2], Time::NEVER));
    }
}
