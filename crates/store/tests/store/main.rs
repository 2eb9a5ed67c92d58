mod crashes;
mod damage;
mod damaged_files;
mod hard_disk;
mod hooked;
mod jobs;
mod receipts;
mod salvage;
mod slices;
mod space;
mod threads;
mod upgrade;
mod write_ahead;

use bytes::Bytes;
use chunkcast_disk::sim::SimDisk;
use chunkcast_store::{Done, Failure, Identity, Job, Recovered, Store, StoreConfig};
use chunkcast_wire::{Chunk, ChunkId, ClusterId, Holder, Placement, Record, Run, ServerId};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

/// Small enough that short tests fill segments and reach checkpoints.
fn config() -> StoreConfig {
    let usual = StoreConfig::new(ClusterId(1), ServerId(2));
    StoreConfig { segment_bytes: 512 << 10, checkpoint_changes: 40, ..usual }
}

fn open(disk: &SimDisk) -> (Store, Recovered) {
    Store::open(disk.shared(), config()).unwrap()
}

fn one(store: &Store, job: Job) -> Result<Done, Failure> {
    store.run(vec![job]).remove(0)
}

fn identity(session: u32) -> Identity {
    Identity { incarnation: 1, session, expiries_made_good: 0 }
}

fn retire(run: &str) -> Job {
    Job::Retire(Run::new(run).unwrap())
}

fn placement(generation: u32) -> Placement {
    let holder = |n| Holder { server: ServerId(n), incarnation: 1 };
    Placement { generation, holders: [1, 2, 3].map(holder) }
}

#[derive(Clone)]
struct Frame {
    chunk: Chunk,
    bytes: Bytes,
}

impl Frame {
    /// Odd numbers come from the assembler, and so take the path without a copy.
    fn new(number: u64, size: usize) -> Frame {
        let mut bytes = vec![0; size];
        SmallRng::seed_from_u64(number).fill_bytes(&mut bytes);
        let chunk = Chunk::of(ChunkId::new(&format!("run/{number}")).unwrap(), &bytes).unwrap();
        let mut assembly = chunkcast_store::assembler()(size);
        assembly.put(0, &bytes);
        Frame { chunk, bytes: if number % 2 == 1 { assembly.finish() } else { bytes.into() } }
    }

    fn named(id: &str, size: usize) -> Frame {
        let Frame { chunk, bytes } = Frame::new(crc32c::crc32c(id.as_bytes()).into(), size);
        Frame { chunk: Chunk { id: ChunkId::new(id).unwrap(), ..chunk }, bytes }
    }

    fn keep(&self) -> Job {
        Job::keep(self.chunk.clone(), self.bytes.clone())
    }

    fn note(&self, generation: u32) -> Job {
        Job::Note(Record::new(self.chunk.clone(), placement(generation)))
    }

    fn free(&self) -> Job {
        Job::Free(self.chunk.clone())
    }

    /// Whether the copy is noted, having checked its bytes.
    fn read(&self, store: &Store) -> Result<bool, Failure> {
        match one(store, Job::Read(self.chunk.clone()))? {
            Done::Read { bytes, noted } if bytes == self.bytes => Ok(noted),
            _ => panic!("a wrong answer for {:?}", self.chunk),
        }
    }
}
