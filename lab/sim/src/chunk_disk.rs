//! A server's chunk folder: the real store on a simulated disk, or a hollow one.

use chunkcast_disk::sim::{SimDisk, Snapshot};
use chunkcast_store::{self as store, Done, Failure, Job, Recovered, Store, StoreConfig};
use chunkcast_wire::{Assembler, Build, Chunk, DiskClass, ServerId};
use chunkcast_workload::mix;

use crate::hollow::{self, HollowStore};
use crate::machine::CLUSTER;

pub struct ChunkDisk {
    config: StoreConfig,
    /// Stays empty under a hollow store, which takes only its faults from it.
    pub folder: SimDisk,
    pub class: DiskClass,
    store: Contents,
    full: bool,
    /// To chunk files, by stores that are closed and by a hollow one.
    bytes_written: u64,
}

enum Contents {
    Closed,
    Open(Box<Store>),
    Hollow(Box<HollowStore>),
}

#[derive(Clone)]
pub struct ChunkSnapshot(Snapshot, Option<Box<HollowStore>>);

impl ChunkDisk {
    pub fn new(
        server: ServerId,
        class: DiskClass,
        hollow: bool,
        capacity_bytes: Option<u64>,
        seed: u64,
    ) -> ChunkDisk {
        let store = if hollow { Contents::Hollow(Box::default()) } else { Contents::Closed };
        let mut config = StoreConfig { capacity_bytes, ..StoreConfig::new(CLUSTER, server) };
        if seed.is_multiple_of(2) {
            // Half the stores do in a short run what others do once in a gigabyte.
            (config.segment_bytes, config.checkpoint_changes) = (256 << 10, 32);
        }
        let folder = SimDisk::new(seed);
        folder.set_hard(class == DiskClass::Hard);
        ChunkDisk { config, folder, class, store, full: false, bytes_written: 0 }
    }

    pub fn assembler(&self) -> Assembler {
        match self.store {
            Contents::Hollow(_) => hollow::assembler(),
            _ => Box::new(|size| Box::new(vec![0; size])),
        }
    }

    pub fn open(&mut self) -> Result<Recovered, String> {
        if let Contents::Hollow(store) = &self.store {
            return Ok(Recovered { class: self.class, ..store.recovered() });
        }
        self.bytes_written = self.bytes_written();
        self.store = Contents::Closed;
        let (store, recovered) = self.open_on(&self.folder)?;
        self.store = Contents::Open(Box::new(store));
        Ok(recovered)
    }

    fn open_on(&self, folder: &SimDisk) -> Result<(Store, Recovered), String> {
        Store::open(folder.shared(), self.config.clone()).map_err(|why| why.to_string())
    }

    /// Whether that build would refuse the folder for its version, if the power failed now.
    pub fn refuses(&self, build: Build) -> bool {
        if let Contents::Hollow(store) = &self.store {
            return !build.supports(store.recovered().log_binding.version);
        }
        let (_pose, copy) = (build.pose(), SimDisk::new(0));
        copy.restore(&self.folder.snapshot());
        copy.power_loss();
        matches!(
            Store::open(copy.shared(), self.config.clone()),
            Err(store::OpenError::LaterVersion { .. })
        )
    }

    pub fn run(&mut self, jobs: Vec<Job>) -> Vec<Result<Done, Failure>> {
        let capacity = if self.full { 0 } else { self.config.capacity_bytes.unwrap_or(1 << 50) };
        match &mut self.store {
            Contents::Closed => Vec::new(),
            Contents::Open(store) => store.run(jobs),
            Contents::Hollow(store) => jobs
                .into_iter()
                .map(|job| store.run(job, capacity, &mut self.bytes_written))
                .collect(),
        }
    }

    pub fn has_copy(&self, chunk: &Chunk) -> bool {
        match &self.store {
            Contents::Closed => false,
            Contents::Open(store) => store.has_copy(chunk),
            Contents::Hollow(store) => store.copies.contains_key(chunk),
        }
    }

    pub fn bytes_written(&self) -> u64 {
        let open =
            if let Contents::Open(store) = &self.store { store.meter().bytes_written() } else { 0 };
        self.bytes_written + open
    }

    /// The space that the folder takes, or that a real store's would.
    pub fn used_bytes(&self) -> u64 {
        match &self.store {
            Contents::Hollow(store) => store.used_bytes,
            _ => self.folder.used_bytes(),
        }
    }

    pub fn set_full(&mut self, full: bool) {
        self.full = full;
        self.folder.set_full(full);
    }

    pub fn snapshot(&self) -> ChunkSnapshot {
        let hollow =
            if let Contents::Hollow(store) = &self.store { Some(store.clone()) } else { None };
        ChunkSnapshot(self.folder.snapshot(), hollow)
    }

    pub fn restore(&mut self, ChunkSnapshot(folder, hollow): ChunkSnapshot) {
        self.folder.restore(&folder);
        if let Some(store) = hollow {
            self.store = Contents::Hollow(store);
        }
    }

    pub fn wipe(&mut self) {
        self.folder.wipe();
        if let Contents::Hollow(store) = &mut self.store {
            **store = HollowStore::default();
        }
    }

    /// The next start must rebuild the index, which then has no marks.
    pub fn lose_journal(&mut self) {
        let folder = self.folder.shared();
        let names = folder.list().unwrap_or_default();
        let journals = names.iter().filter(|it| it.starts_with("journal-"));
        journals.for_each(|it| _ = folder.remove(it));
        _ = folder.sync_names();
    }

    /// Another folder of the same server, with these contents.
    pub fn sibling(&self, contents: ChunkSnapshot) -> ChunkDisk {
        let mut disk = ChunkDisk::new(self.config.server, self.class, false, None, 1);
        disk.config = self.config.clone();
        disk.restore(contents);
        disk
    }

    /// Flips a bit in a tenth of the chunks.
    pub fn rot(&mut self, seed: u64) -> Result<(), String> {
        if let Contents::Hollow(store) = &mut self.store {
            for (number, held) in (0..).zip(store.copies.values_mut()) {
                held.rotten |= mix(&[seed, number]).is_multiple_of(10);
            }
            return Ok(());
        }
        store::rot(&self.folder, seed).map(drop).map_err(|why| why.to_string())
    }

    /// Whether a good copy and its note would be there after the worst power cut, if that came now.
    pub fn has_synced(&self, chunk: &Chunk) -> bool {
        if let Contents::Hollow(store) = &self.store {
            return store.good(chunk).is_ok_and(|held| held.noted.is_some());
        }
        let copy = self.copy();
        copy.drop_unsynced();
        self.open_on(&copy).is_ok_and(|(store, _)| {
            matches!(
                store.run(vec![Job::Read(chunk.clone())])[0],
                Ok(store::Done::Read { noted: true, .. })
            )
        })
    }

    /// Every copy, and whether it is good.
    pub fn audit(&self) -> Result<Vec<(Chunk, bool)>, String> {
        if let Contents::Hollow(store) = &self.store {
            return Ok(store
                .copies
                .iter()
                .map(|(chunk, held)| (chunk.clone(), !held.rotten))
                .collect());
        }
        let audit = store::audit(&self.copy()).map_err(|why| why.to_string())?;
        Ok(audit.copies.into_iter().map(|copy| (copy.chunk, copy.sound)).collect())
    }

    /// What a restart of a real store would find.
    pub fn copies(&self) -> Vec<store::Audited> {
        store::audit(&self.copy()).map_or(Vec::new(), |audit| audit.copies)
    }

    pub fn was_never_admitted(&self) -> bool {
        store::audit(&self.copy()).is_ok_and(|audit| audit.identity.session == 0)
    }

    /// Looking at a copy leaves the run as it would have been without the look.
    fn copy(&self) -> SimDisk {
        let copy = SimDisk::new(0);
        copy.restore(&self.folder.snapshot());
        copy
    }
}
