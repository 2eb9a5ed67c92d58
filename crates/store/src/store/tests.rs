use chunkcast_disk::sim::SimDisk;
use chunkcast_wire::{ClusterId, ServerId};
use tracing::span::{Attributes, Id, Record};
use tracing::{Event, Level, Metadata, Subscriber};

use super::*;

struct CountWarnings(Arc<AtomicU32>);

impl Subscriber for CountWarnings {
    fn enabled(&self, about: &Metadata) -> bool {
        *about.level() == Level::WARN
    }
    fn event(&self, _: &Event) {
        self.0.fetch_add(1, Relaxed);
    }
    fn new_span(&self, _: &Attributes) -> Id {
        Id::from_u64(1)
    }
    fn record(&self, _: &Id, _: &Record) {}
    fn record_follows_from(&self, _: &Id, _: &Id) {}
    fn enter(&self, _: &Id) {}
    fn exit(&self, _: &Id) {}
}

#[test]
fn a_read_that_meets_the_removal_of_its_segment_warns_of_nothing() {
    let config = StoreConfig::new(ClusterId(1), ServerId(2));
    let (store, _) = Store::open(SimDisk::new(0).shared(), config).unwrap();
    let chunk = Chunk::of(ChunkId::new("run/0").unwrap(), b"frame").unwrap();
    store.run(vec![Job::keep(chunk.clone(), Bytes::from_static(b"frame"))]);
    let read_beside = |jobs: Vec<Job>| {
        let warnings = Arc::default();
        let _counting = tracing::subscriber::set_default(CountWarnings(Arc::clone(&warnings)));
        let read = store.read_by::<()>(&chunk, |_| {
            store.run(jobs.clone());
            Err(io::ErrorKind::UnexpectedEof.into())
        });
        (read.err(), warnings.load(Relaxed))
    };
    assert_eq!(read_beside(Vec::new()), (Some(Failure::Damaged), 1));
    assert_eq!(read_beside(vec![Job::Free(chunk.clone())]), (Some(Failure::Missing), 0));
}
