//! Streams that are read only when the core is ready for them.
//!
//! Each [`Crowd`] has an epoll set of its own. While the event loop leaves that out of its wait, a
//! message wakes no thread, and so costs neither end more than its bytes do.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use chunkcast_wire::{Crowd, GatherUntil, Time};
use mio::{Events, Poll, Registry};

/// A set is made for its first stream, so only voters have any.
#[derive(Default)]
pub struct Crowds([Option<Poll>; Crowd::ALL.len()]);

impl Crowds {
    pub fn registry(&mut self, crowd: Crowd) -> io::Result<&Registry> {
        Ok(match &mut self.0[crowd as usize] {
            Some(poll) => poll.registry(),
            none => none.insert(Poll::new()?).registry(),
        })
    }

    /// Replaces `events` with those of the crowd.
    pub fn look(&mut self, crowd: Crowd, events: &mut Events) -> io::Result<()> {
        events.clear();
        let Some(poll) = &mut self.0[crowd as usize] else { return Ok(()) };
        match poll.poll(events, Some(Duration::ZERO)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
            result => result,
        }
    }

    /// What to wait on for the crowds that are due.
    pub fn due(&self, now: Time, until: GatherUntil) -> impl Iterator<Item = BorrowedFd<'_>> {
        let sets = until.due(now).filter_map(|crowd| self.0[crowd as usize].as_ref());
        sets.map(|poll| poll.registry().as_fd())
    }
}
