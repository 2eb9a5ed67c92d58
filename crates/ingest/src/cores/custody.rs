//! Each message, from its arrival until the cluster has acknowledged it.
//!
//! A message gives up its place in memory only when it is acknowledged or synced in the spool, and
//! leaves the spool only when it is acknowledged. If both are full the receiver stops reading, which
//! leaves the detector's own buffer as the last reserve.
//!
//! Nothing that a message needs on its way from the detector to the cluster waits for the disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use chunkcast_client::{Bytes, ChunkId, Error};
use chunkcast_wire::Time;
use chunkcast_wire::plant::{Flaw, planted};

use super::{FAILED_POLL, File, Job, Key, Limits, Outbox, Write};

/// A message that is not acknowledged after this long is spooled as well, while its write goes on.
/// That leaves half of the promised 100 ms for writing and syncing it.
const SPOOL_AFTER: Duration = Duration::from_millis(50);
/// A busy cluster takes longer than that too. Only a message that waits this long, or whose write
/// fails, counts as having needed the spool.
const LATE_AFTER: Duration = Duration::from_secs(1);
/// The pause between two syncs, in which most files of a busy cluster are removed unsynced.
const SYNC_EVERY: Duration = Duration::from_millis(10);
/// A file takes whole blocks. Counting them also bounds the number of tiny messages.
pub const BLOCK_BYTES: u64 = 4096;

/// The messages that are in memory, and the room in the spool.
pub struct Custody {
    limits: Limits,
    messages: BTreeMap<Key, Message>,
    timers: BTreeSet<(Time, Key, Timer)>,
    live_bytes: u64,
    overflow_bytes: u64,
    /// The messages of the overflow, whose writes await room among the live ones.
    overflow: BTreeSet<Key>,
    /// The messages that are neither acknowledged nor synced.
    exposed: BTreeSet<Key>,
    to_add: BTreeSet<Key>,
    /// The messages that found the spool full, by the room that they need.
    too_large: BTreeSet<(u64, Key)>,
    /// The room that is reserved for each file that is being written.
    adding: BTreeMap<Key, u64>,
    to_sync: BTreeSet<Key>,
    sync: Sync,
    /// A message was spooled, and none has been acknowledged since. New ones are then spooled at
    /// once, which leaves all of the 100 ms to a host that is busy.
    pub is_cluster_silent: bool,
    pub is_spool_open: bool,
    pub spool_bytes: u64,
    pub usage: Usage,
    /// The messages that are now only in the spool, for the backlog to take.
    pub handed_on: VecDeque<HandedOn>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub messages: u64,
    pub bytes: u64,
}

impl Usage {
    pub fn add(&mut self, bytes: u64) {
        (self.messages, self.bytes) = (self.messages + 1, self.bytes + bytes);
    }

    pub fn remove(&mut self, bytes: u64) {
        (self.messages, self.bytes) = (self.messages - 1, self.bytes - bytes);
    }
}

pub struct HandedOn {
    pub key: Key,
    pub file: File,
    pub series: Option<String>,
    pub failures: u32,
}

struct Message {
    write: Write,
    came_after: Time,
    accepted_at: Time,
    is_writing: bool,
    failures: u32,
    file: Option<File>,
    is_synced: bool,
    /// A file whose sync failed may still outlast a kill, so it stays until it is replaced.
    doubtful: Option<File>,
    is_counted: bool,
}

impl Message {
    fn room(&self) -> u64 {
        room_for(&self.write)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Spool,
    Write,
    Late,
}

enum Sync {
    NotBefore(Time),
    Since(Time),
}

impl Custody {
    pub fn new(limits: Limits, spool_bytes: u64) -> Custody {
        Custody {
            limits,
            messages: BTreeMap::new(),
            timers: BTreeSet::new(),
            live_bytes: 0,
            overflow_bytes: 0,
            overflow: BTreeSet::new(),
            exposed: BTreeSet::new(),
            to_add: BTreeSet::new(),
            too_large: BTreeSet::new(),
            adding: BTreeMap::new(),
            to_sync: BTreeSet::new(),
            sync: Sync::NotBefore(Time::ZERO),
            is_cluster_silent: false,
            is_spool_open: false,
            spool_bytes,
            usage: Usage::default(),
            handed_on: VecDeque::new(),
        }
    }

    /// A message that finds the live memory full is taken only if the spool can take it at once.
    pub fn has_room(&self, write: &Write) -> bool {
        let Limits { overflow_bytes, adds, .. } = self.limits;
        let is_disk_free = self.is_spool_open && self.to_add.is_empty() && self.adding.len() < adds;
        self.has_live_room(&write.message)
            || (self.limits.fits(self.overflow_bytes, write.message.len() as u64, overflow_bytes)
                && is_disk_free
                && self.fits_in_spool(room_for(write)))
    }

    /// The caller has asked [`Custody::has_room`].
    pub fn accept(&mut self, now: Time, write: Write, came_after: Time, out: &mut Outbox) {
        assert!(self.has_room(&write), "memory is bounded");
        let (key, is_live) = (write.key, self.has_live_room(&write.message));
        let weight = self.limits.weight(write.message.len() as u64);
        let (file, doubtful, is_writing, is_synced, is_counted) = Default::default();
        let message = Message {
            write,
            came_after,
            accepted_at: now,
            is_writing,
            failures: 0,
            file,
            is_synced,
            doubtful,
            is_counted,
        };
        self.messages.insert(key, message);
        self.exposed.insert(key);
        if is_live {
            self.live_bytes += weight;
            self.begin_write(key, out);
        } else {
            self.overflow_bytes += weight;
            self.overflow.insert(key);
        }
        match is_live && !self.is_cluster_silent {
            true => self.timers.insert((now + SPOOL_AFTER, key, Timer::Spool)),
            false => self.to_add.insert(key),
        };
    }

    pub fn holds(&self, key: Key) -> bool {
        self.messages.contains_key(&key)
    }

    pub fn written(&mut self, now: Time, key: Key, error: Option<&Error>, out: &mut Outbox) {
        let message = self.messages.get_mut(&key).expect("a message stays while it is written");
        message.is_writing = false;
        if error.is_none() {
            let message = self.release(now, key, out);
            message.file.into_iter().chain(message.doubtful).for_each(|file| out.remove(file));
            return out.settled.extend(message.write.series);
        }
        self.timers.insert((now + out.pause(message.failures), key, Timer::Write));
        message.failures = message.failures.saturating_add(1);
        self.count_as_spooled(key, out);
        self.hand_on_if_safe(now, key, out);
    }

    /// `file` is `None` if the disk has failed.
    pub fn added(&mut self, now: Time, key: Key, file: Option<File>, out: &mut Outbox) {
        let reserved = self.adding.remove(&key).expect("each job is answered once");
        let Some(file) = file else {
            self.usage.remove(reserved);
            // A disk that fails is not asked as often, since each try hashes the message.
            self.timers.insert((now + FAILED_POLL, key, Timer::Spool));
            return;
        };
        assert_eq!(file.bytes, reserved);
        let Some(message) = self.messages.get_mut(&key) else { return out.remove(file) };
        message.file = Some(file);
        message.doubtful.take().into_iter().for_each(|file| out.remove(file));
        let wait = if message.failures > 0 { Duration::ZERO } else { LATE_AFTER };
        self.timers.insert((message.accepted_at + wait, key, Timer::Late));
        self.is_cluster_silent = true;
        self.to_sync.insert(key);
        if planted(Flaw::MessageLeavesMemoryUnsynced) {
            message.is_synced = true;
        }
    }

    /// Each key comes with whether its file is durable.
    pub fn synced(&mut self, now: Time, outcomes: Vec<(Key, bool)>, out: &mut Outbox) {
        self.sync = Sync::NotBefore(now + SYNC_EVERY);
        for (key, is_synced) in outcomes {
            let Some(message) = self.messages.get_mut(&key) else { continue };
            if is_synced || planted(Flaw::FailedSyncCounts) {
                message.is_synced = true;
                self.exposed.remove(&key);
                out.counts.count_lag(now, message.came_after);
                self.hand_on_if_safe(now, key, out);
            } else {
                // The kernel never writes those pages again, so the message needs a new file.
                message.doubtful = message.file.take();
                self.timers.insert((now + FAILED_POLL, key, Timer::Spool));
            }
        }
    }

    /// Begins whatever is due and has room.
    pub fn advance(&mut self, now: Time, out: &mut Outbox) {
        while let Some(&(_, key, timer)) = self.timers.first().filter(|it| it.0 <= now) {
            self.timers.pop_first();
            match timer {
                _ if !self.holds(key) => {}
                Timer::Spool => drop(self.to_add.insert(key)),
                Timer::Write => self.begin_write(key, out),
                Timer::Late => self.count_as_spooled(key, out),
            }
        }
        while let Some(&key) = self.overflow.first() {
            let bytes = self.messages[&key].write.message.len() as u64;
            if !self.limits.fits(self.live_bytes, bytes, self.limits.live_bytes) {
                break;
            }
            self.overflow.remove(&key);
            self.overflow_bytes -= self.limits.weight(bytes);
            self.live_bytes += self.limits.weight(bytes);
            self.begin_write(key, out);
        }
        while let Some(key) = self.next_to_add() {
            let message = &self.messages[&key];
            let (Write { id, message, .. }, bytes) = (message.write.clone(), message.room());
            self.usage.add(bytes);
            self.adding.insert(key, bytes);
            out.jobs.push(Job::Add { key, id, message });
        }
        if self.sync_at().is_some_and(|it| it <= now) {
            let file_of = |key| Some((key, self.messages.get(&key)?.file.clone()?));
            let files = std::mem::take(&mut self.to_sync).into_iter().filter_map(file_of);
            out.jobs.push(Job::Sync(files.collect()));
            self.sync = Sync::Since(now);
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.timers.first().map(|it| it.0).into_iter().chain(self.sync_at()).min()
    }

    pub fn syncing_since(&self) -> Option<Time> {
        if let Sync::Since(since) = self.sync { Some(since) } else { None }
    }

    pub fn memory_bytes(&self) -> u64 {
        self.live_bytes + self.overflow_bytes
    }

    pub fn is_adding(&self) -> bool {
        !self.adding.is_empty()
    }

    /// How many messages in memory are in the spool too.
    pub fn files(&self) -> u64 {
        self.messages.values().filter(|it| it.file.is_some()).count() as u64
    }

    /// The time after which the oldest message came that a kill or a power cut may lose.
    pub fn exposed_since(&self) -> Option<Time> {
        self.exposed.first().map(|key| self.messages[key].came_after)
    }

    fn sync_at(&self) -> Option<Time> {
        match self.sync {
            Sync::NotBefore(time) if !self.to_sync.is_empty() => Some(time),
            _ => None,
        }
    }

    fn has_live_room(&self, message: &Bytes) -> bool {
        self.overflow.is_empty()
            && self.limits.fits(self.live_bytes, message.len() as u64, self.limits.live_bytes)
    }

    fn fits_in_spool(&self, bytes: u64) -> bool {
        self.usage.bytes + bytes <= self.spool_bytes
    }

    /// A message that is too large for the room that is left holds up no smaller one.
    fn next_to_add(&mut self) -> Option<Key> {
        if !self.is_spool_open || self.adding.len() >= self.limits.adds {
            return None;
        }
        if self.too_large.first().is_some_and(|it| self.fits_in_spool(it.0)) {
            return self.too_large.pop_first().map(|it| it.1);
        }
        loop {
            let key = self.to_add.pop_first()?;
            let bytes = self.messages[&key].room();
            if self.fits_in_spool(bytes) {
                return Some(key);
            }
            self.too_large.insert((bytes, key));
        }
    }

    fn begin_write(&mut self, key: Key, out: &mut Outbox) {
        let message = self.messages.get_mut(&key).expect("the caller has found it");
        message.is_writing = true;
        out.writes.push(message.write.clone());
    }

    fn count_as_spooled(&mut self, key: Key, out: &mut Outbox) {
        let message = self.messages.get_mut(&key).expect("the caller has found it");
        if message.file.is_some() && !std::mem::replace(&mut message.is_counted, true) {
            out.counts.spooled += 1;
        }
    }

    /// A write that is under way has the message's bytes, so the message keeps its room until that ends.
    fn hand_on_if_safe(&mut self, now: Time, key: Key, out: &mut Outbox) {
        let message = &self.messages[&key];
        if message.is_synced && message.file.is_some() && !message.is_writing {
            self.count_as_spooled(key, out);
            let Message { file, write, failures, .. } = self.release(now, key, out);
            let file = file.expect("it was just seen");
            self.handed_on.push_back(HandedOn { key, file, series: write.series, failures });
        }
    }

    fn release(&mut self, now: Time, key: Key, out: &mut Outbox) -> Message {
        let message = self.messages.remove(&key).expect("the caller has found it");
        let weight = self.limits.weight(message.write.message.len() as u64);
        match self.overflow.remove(&key) {
            true => self.overflow_bytes -= weight,
            false => self.live_bytes -= weight,
        }
        if self.exposed.remove(&key) {
            out.counts.count_lag(now, message.came_after);
        }
        self.to_add.remove(&key);
        self.too_large.remove(&(message.room(), key));
        self.to_sync.remove(&key);
        message
    }
}

fn room_for(write: &Write) -> u64 {
    file_bytes(&write.id, &write.message)
}

/// The room that a message takes in the spool.
pub fn file_bytes(id: &ChunkId, message: &[u8]) -> u64 {
    ((id.as_str().len() + 1 + message.len()) as u64).next_multiple_of(BLOCK_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cores::{Cores, Done, Inheritance, Settings};
    use crate::storing::Written;

    #[test]
    fn the_spool_is_bounded_and_its_room_comes_back() {
        let (run, limits) = ("run".parse().unwrap(), Limits::USUAL);
        let settings =
            Settings { run, is_shared: false, limits, spool_bytes: BLOCK_BYTES, seed: 0 };
        let (mut cores, now) = (Cores::new(Time::ZERO, settings), Time::ZERO + SPOOL_AFTER);
        cores.inherit_spool(Time::ZERO, Inheritance::default());
        let writes = ["a", "b"].map(|it| cores.name_malformed(it, &"a test", "frame".into()));
        assert!(writes.iter().all(|it| cores.accept(Time::ZERO, it, Time::ZERO)));
        let added = |cores: &mut Cores| {
            let key_of = |job| if let Job::Add { key, .. } = job { Some(key) } else { None };
            Vec::from_iter(cores.advance(now).into_iter().filter_map(key_of))
        };
        for write in writes {
            assert_eq!(added(&mut cores), [write.key]);
            let file = File { name: "file".into(), bytes: BLOCK_BYTES };
            cores.finish(now, Done::Added { key: write.key, file: Some(file.clone()) });
            cores.finish(now, Done::Written(write, Written::default()));
            assert!(added(&mut cores).is_empty());
            cores.finish(now, Done::Removed { file, is_gone: true });
        }
        assert_eq!(cores.spool_usage(), Usage::default());
    }
}
