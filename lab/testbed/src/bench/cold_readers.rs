//! Readers of old records, in a table that is far larger than memory.
//!
//! They look up random [fillers](crate::filler) flat out, beside the workload. A table of that size would
//! take hours to write, so the fillers' files are instead dropped from the page cache all the time.

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use chunkcast_client::{Client, Error, Options};
use chunkcast_net::keys;
use chunkcast_wire::Role;
use chunkcast_workload::mix;
use rustix::fs::{Advice, fadvise};
use tokio::runtime::Runtime;

use crate::{Cluster, filler};

/// A client's own bound on reads.
const LOOKUPS_IN_FLIGHT: usize = 256;
const EVICT_EVERY: Duration = Duration::from_millis(50);
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

/// The files of the voters' tables, while those hold only fillers.
pub struct FillerFiles(Vec<File>);

impl FillerFiles {
    pub fn open(cluster: &Cluster) -> Result<FillerFiles> {
        let mut files = Vec::new();
        for voter in &cluster.file.voters {
            let folder = cluster.data(voter.0).join(chunkcast_server::VOTER_FOLDER);
            for entry in walkdir::WalkDir::new(folder) {
                let path = entry?.into_path();
                if path.extension().is_some_and(|it| it == "rows") {
                    files.push(File::open(path)?);
                }
            }
        }
        Ok(FillerFiles(files))
    }

    fn are_in_memory(&self) -> bool {
        self.0.iter().any(|file| rustix::fs::fstatfs(file).is_ok_and(|it| it.f_type == TMPFS_MAGIC))
    }

    async fn keep_cold(self) {
        loop {
            self.0.iter().for_each(|file| _ = fadvise(file, 0, None, Advice::DontNeed));
            tokio::time::sleep(EVICT_EVERY).await;
        }
    }
}

#[derive(Default)]
struct Tally {
    asked: AtomicU64,
    right: AtomicU64,
    refused: AtomicU64,
    wrong: AtomicU64,
}

pub struct ColdReaders {
    runtime: Runtime,
    tally: Arc<Tally>,
    began: Instant,
    are_in_memory: bool,
}

impl ColdReaders {
    pub fn start(
        cluster: &Cluster,
        files: FillerFiles,
        readers: u16,
        records: u64,
    ) -> Result<Self> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(3).enable_time().build()?;
        let (tally, are_in_memory) = (Arc::new(Tally::default()), files.are_in_memory());
        runtime.spawn(files.keep_cold());
        for _ in 0..readers {
            let key = Some(keys::path(&cluster.file.keys, Role::Reader));
            let client = cluster.connect_with(Options { key, ..Options::default() })?;
            for _ in 0..LOOKUPS_IN_FLIGHT {
                runtime.spawn(look_up(client.clone(), records, tally.clone()));
            }
        }
        Ok(ColdReaders { runtime, tally, began: Instant::now(), are_in_memory })
    }

    /// Returns a note for the report.
    pub fn stop(self) -> Result<String> {
        let Tally { right, refused, wrong, .. } = &*self.tally;
        let [right, refused, wrong] = [right, refused, wrong].map(|count| count.load(Relaxed));
        let rate = right as f64 / self.began.elapsed().as_secs_f64();
        drop(self.runtime);
        ensure!(wrong == 0, "{wrong} lookups of old records got a wrong answer");
        let caveat =
            if self.are_in_memory { " They were not cold: --dir is on tmpfs." } else { "" };
        Ok(format!(
            "Readers looked up {rate:.0} old records a second, and {refused} calls failed.{caveat}"
        ))
    }
}

async fn look_up(client: Client, records: u64, tally: Arc<Tally>) {
    loop {
        let chunk = filler::chunk(mix(&[tally.asked.fetch_add(1, Relaxed)]) % records, records);
        let count = match client.locate(chunk.id.clone()).await {
            Ok(located) if located.record.chunk == chunk => &tally.right,
            Ok(_) | Err(Error::NotFound | Error::Retired) => &tally.wrong,
            Err(_) => &tally.refused,
        };
        count.fetch_add(1, Relaxed);
    }
}
