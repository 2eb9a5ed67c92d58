//! One machine: a replica, and the smallest state machine that can show a wrong history.

use std::hash::{DefaultHasher, Hash, Hasher};

use chunkcast_consensus::{Committed, Config, LogWriter, MemoryNote, Position, Replica, seat_on};
use chunkcast_disk::Access;
use chunkcast_disk::sim::SimDisk;
use chunkcast_wire::{Time, codec};

#[derive(Clone)]
pub struct State {
    pub position: Position,
    /// Of every entry so far.
    pub digest: u64,
}

pub struct Process {
    pub number: u64,
    pub replica: Replica,
    pub writer: LogWriter,
    pub digest: u64,
    pub checkpoint: u64,
    pub wake: Time,
}

pub struct Node {
    pub disk: SimDisk,
    /// It outlasts the process, but not a power cut, and no rollback of the disk touches it.
    pub note: MemoryNote,
    pub process: Option<Process>,
    pub paused_until: Time,
    /// Each write takes up to this many microseconds, and at least half as many.
    pub fsync_micros: u64,
}

impl Node {
    pub fn new(seed: u64) -> Node {
        Node {
            disk: SimDisk::new(seed),
            note: MemoryNote::default(),
            process: None,
            paused_until: Time::ZERO,
            fsync_micros: 1000,
        }
    }

    pub fn has_seat(&self) -> bool {
        seat_on(&*self.disk.shared()).is_ok_and(|seat| seat.is_some())
    }

    pub fn start(&mut self, number: u64, config: Config, now: Time) {
        let disk = self.disk.shared();
        let saved = disk.table("state", 0).unwrap().get(b"state").unwrap();
        let saved = saved.map(|bytes| {
            let (position, digest): (Vec<u8>, u64) = codec::decode(&bytes).unwrap();
            State { position: Position::decode(&position).unwrap(), digest }
        });
        let digest = saved.as_ref().map_or(0, |state| state.digest);
        let config = Config { note: Some(self.note.shared()), ..config };
        let (replica, writer) =
            Replica::open(disk, config, saved.map(|state| state.position), now).unwrap();
        let checkpoint = replica.position().index;
        self.process = Some(Process { number, replica, writer, digest, checkpoint, wake: now });
    }

    /// The names and bytes of the log's files.
    pub fn files(&self) -> Vec<(String, Vec<u8>)> {
        let disk = self.disk.shared();
        let read = |name: String| {
            let file = disk.open_read_only(&name, Access::Buffered).unwrap();
            let mut bytes = vec![0; file.size().unwrap() as usize];
            file.read_at(0, &mut bytes).unwrap();
            (name, bytes)
        };
        disk.list().unwrap().into_iter().map(read).collect()
    }

    /// Returns whether the disk took it.
    pub fn save(&self, state: &State) -> bool {
        let bytes = codec::encode(&(state.position.encode(), state.digest));
        let changes = vec![(b"state".to_vec(), Some(bytes))];
        self.disk.shared().table("state", 0).and_then(|table| table.commit(changes)).is_ok()
    }
}

impl Process {
    pub fn apply(&mut self, entry: &Committed) {
        let mut hasher = DefaultHasher::new();
        (self.digest, entry.index, entry.term, &entry.command).hash(&mut hasher);
        self.digest = hasher.finish();
    }

    pub fn state(&self) -> State {
        State { position: self.replica.position(), digest: self.digest }
    }
}
