//! The messages that are only in the spool, and their way from there to the cluster.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use chunkcast_client::{Bytes, ChunkId, Error};
use chunkcast_wire::Time;
use chunkcast_wire::plant::{Flaw, planted};

use super::custody::HandedOn;
use super::{FAILED_POLL, File, Job, Key, Limits, Outbox, Write};

/// The spool's bound is the bound of each collection here.
pub struct Backlog {
    limits: Limits,
    messages: BTreeMap<Key, Spooled>,
    queue: VecDeque<Key>,
    /// A message keeps its room while it pauses, so a failing cluster or disk gets few attempts.
    paused: BTreeSet<(Time, Key)>,
    memory_bytes: u64,
    /// The files of earlier receivers that no read has been tried on, so that their series are unknown.
    unread: BTreeSet<Key>,
    /// The files whose last read failed.
    unreadable: BTreeSet<Key>,
}

struct Spooled {
    file: File,
    /// The series whose verdict waits for this message.
    series: Option<String>,
    failures: u32,
    is_over_quota: bool,
}

pub enum ReadError {
    /// The file is not what was written, or is gone.
    Damaged(String),
    /// The disk may give the file at another try.
    Failed(String),
}

impl Backlog {
    pub fn new(limits: Limits) -> Backlog {
        let (messages, queue, paused, unread, unreadable) = Default::default();
        Backlog { limits, messages, queue, paused, memory_bytes: 0, unread, unreadable }
    }

    pub fn push(&mut self, HandedOn { key, file, series, failures }: HandedOn) {
        self.messages.insert(key, Spooled { file, series, failures, is_over_quota: false });
        self.queue.push_back(key);
    }

    pub fn inherit(&mut self, key: Key, file: File) {
        self.push(HandedOn { key, file, series: None, failures: 0 });
        self.unread.insert(key);
    }

    /// `watch` gives the series whose verdict is to wait for a message that none has waited for.
    pub fn read(
        &mut self,
        key: Key,
        (id, message): (ChunkId, Bytes),
        watch: impl FnOnce(&ChunkId) -> Option<String>,
        out: &mut Outbox,
    ) {
        let spooled = self.messages.get_mut(&key).expect("a message stays while it is read");
        let is_unknown = self.unread.remove(&key) | self.unreadable.remove(&key);
        if is_unknown {
            spooled.series = watch(&id);
        }
        out.writes.push(Write { key, id, message, series: spooled.series.clone() });
    }

    pub fn read_failed(&mut self, now: Time, key: Key, error: ReadError, out: &mut Outbox) {
        let spooled = self.messages.get_mut(&key).expect("a message stays while it is read");
        let name = spooled.file.name.display().to_string();
        self.unread.remove(&key);
        match error {
            _ if spooled.file.bytes == 0 => {
                tracing::error!("the spool's {name} is empty, as after a power cut");
                out.counts.dropped += 1;
                out.counts.last_loss_at = Some(now);
                let file = self.finish(key, out);
                out.remove(file);
            }
            ReadError::Damaged(why) => {
                let file = self.set_aside(now, key, &why, out);
                out.removals += 1;
                out.jobs.push(Job::MarkDamaged(file));
            }
            ReadError::Failed(why) => {
                if self.unreadable.insert(key) {
                    tracing::error!("the spool's {name} cannot be read, and is tried again: {why}");
                }
                // The disk may never give the message back, so its series' verdict does not wait.
                out.settled.extend(spooled.series.take());
                self.paused.insert((now + FAILED_POLL, key));
            }
        }
    }

    pub fn written(&mut self, now: Time, key: Key, error: Option<&Error>, out: &mut Outbox) {
        let spooled = self.messages.get_mut(&key).expect("a message stays while it is written");
        match error.filter(|_| !planted(Flaw::FailedResendLeavesTheSpool)) {
            None => {
                let file = self.finish(key, out);
                out.remove(file);
            }
            // An admin can raise a quota, and the next receiver may have a better key.
            Some(error)
                if error.is_transient()
                    || matches!(error, Error::OverQuota | Error::Denied | Error::KeyLapsed) =>
            {
                self.paused.insert((now + out.pause(spooled.failures), key));
                spooled.is_over_quota = *error == Error::OverQuota;
                spooled.failures = spooled.failures.saturating_add(1);
            }
            Some(error) => drop(self.set_aside(now, key, &error.to_string(), out)),
        }
    }

    /// Begins whatever is due and has room.
    pub fn advance(&mut self, now: Time, out: &mut Outbox) {
        while let Some(&(_, key)) = self.paused.first().filter(|it| it.0 <= now) {
            self.paused.pop_first();
            self.memory_bytes -= self.limits.weight(self.messages[&key].file.bytes);
            // Room that is freed must complete the oldest series, since only then can that be evicted.
            match self
                .messages
                .get_mut(&key)
                .is_some_and(|it| std::mem::take(&mut it.is_over_quota))
            {
                true => self.queue.push_front(key),
                false => self.queue.push_back(key),
            }
        }
        while let Some(&key) = self.queue.front() {
            let file = &self.messages[&key].file;
            if !self.limits.fits(self.memory_bytes, file.bytes, self.limits.resend_bytes) {
                break;
            }
            self.queue.pop_front();
            self.memory_bytes += self.limits.weight(file.bytes);
            out.jobs.push(Job::Read { key, file: file.clone() });
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.paused.first().map(|it| it.0)
    }

    pub fn len(&self) -> u64 {
        self.messages.len() as u64
    }

    /// Whether a message has yet to be sent. One that cannot be read may never be.
    pub fn is_sending(&self) -> bool {
        self.messages.len() > self.unreadable.len()
    }

    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    pub fn has_unreadable(&self) -> bool {
        !self.unreadable.is_empty()
    }

    /// Trying again cannot help, so the file stays for a person to look at.
    fn set_aside(&mut self, now: Time, key: Key, why: &str, out: &mut Outbox) -> File {
        let file = self.finish(key, out);
        tracing::error!("{} cannot be sent, and stays in the spool: {why}", file.name.display());
        out.counts.set_aside += 1;
        out.counts.last_loss_at = Some(now);
        file
    }

    fn finish(&mut self, key: Key, out: &mut Outbox) -> File {
        let spooled = self.messages.remove(&key).expect("the caller has found it");
        self.memory_bytes -= self.limits.weight(spooled.file.bytes);
        self.unreadable.remove(&key);
        out.settled.extend(spooled.series);
        spooled.file
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Cores, Done, Inheritance, Settings};
    use super::*;
    use crate::storing::Written;

    #[test]
    fn a_message_that_a_quota_refuses_keeps_its_place() {
        let (run, limits) = ("run".parse().unwrap(), Limits { resend_bytes: 1, ..Limits::USUAL });
        let settings = Settings { run, is_shared: false, limits, spool_bytes: 0, seed: 0 };
        let mut cores = Cores::new(Time::ZERO, settings);
        let files = ["old", "new"].map(|name| File { name: name.into(), bytes: 1 }).into();
        cores.inherit_spool(Time::ZERO, Inheritance { files, ..Inheritance::default() });
        let mut reads = Vec::new();
        for second in 0..20 {
            let now = Time::ZERO + FAILED_POLL * second;
            for job in cores.advance(now) {
                let done = match job {
                    Job::Read { key, file } => {
                        reads.push(file.name);
                        let id = "run/malformed/0".parse().unwrap();
                        Done::Read { key, outcome: Ok((id, Bytes::new())) }
                    }
                    Job::Write(write) => Done::Written(write, Written::failed(Error::OverQuota)),
                    _ => continue,
                };
                cores.finish(now, done);
            }
        }
        assert!(reads.len() > 2 && reads.iter().all(|it| it.ends_with("old")), "{reads:?}");
    }
}
