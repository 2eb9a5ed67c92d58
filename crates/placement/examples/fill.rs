//! Measures the rule and its table alone, with no log and no network.
//!
//! `cargo run --release -p chunkcast-placement --example fill -- FOLDER MILLIONS [random]`
//!
//! Each chunk is claimed by three of 600 servers. IDs come from 64 interleaved runs, or with
//! `random` are in no order. A folder that has records gets more, which measures a restart too.

use std::error::Error;
use std::io;
use std::ops::{Bound, ControlFlow};
use std::path::Path;
use std::thread::{self, JoinHandle};
use std::time::Instant;

use chunkcast_disk::{Disk, RealDisk};
use chunkcast_placement::{Command, Condition, Ledger, RecordStore, scan_table};
use chunkcast_wire::*;

const SERVERS: u16 = 600;
const CHUNKS_PER_ENTRY: u64 = 1000;
const TABLE_MEMORY_BYTES: u64 = 512 << 20;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, folder, millions, rest @ ..] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give a folder, and how many million records to add to it".into());
    };
    let (folder, total) = (Path::new(folder), millions.parse::<u64>()? * 1_000_000);
    let (start, disk) = (Instant::now(), RealDisk::open(folder)?);
    let mut records = RecordStore::new(disk.table("placements", TABLE_MEMORY_BYTES)?);
    let mut ledger = records.saved_ledger()?.map_or_else(|| found(&mut records), Ok)?;
    println!("opened {} records in {:.2?}", ledger.counters().chunks, start.elapsed());
    fill(&mut ledger, &mut records, total, rest == ["random"])?;
    println!("{} bytes a record on disk", bytes_in(folder)? / ledger.counters().chunks);
    let (start, mut settled) = (Instant::now(), 0);
    scan_table(&**records.table(), Bound::Unbounded, |_, entry| {
        settled += u64::from(entry.condition(ledger.map()) == Condition::Settled);
        ControlFlow::Continue(())
    })?;
    println!("surveyed {settled} records in {:.2?}", start.elapsed());
    Ok(())
}

fn found(records: &mut RecordStore) -> io::Result<Ledger> {
    let addr = Addr::new([10, 0, 0, 1].into(), 7000);
    let servers: Vec<_> =
        (0..SERVERS).map(|n| Location { server: ServerId(n), rack: n % 30, addr }).collect();
    let mut ledger = Ledger::found(ClusterMap::seed(addr, &servers, &[]));
    for location in servers {
        let request =
            Registration { location, nonce: 1, replaces: 0, disks: vec![Some(Default::default())] };
        ledger.apply(Command::Register(request), records, &mut Vec::new())?;
    }
    Ok(ledger)
}

fn fill(
    ledger: &mut Ledger,
    records: &mut RecordStore,
    total: u64,
    random: bool,
) -> io::Result<()> {
    let (first, first_index) = (ledger.counters().chunks, ledger.index());
    let mut writing: Option<JoinHandle<_>> = None;
    let (mut lap, mut notices) = (Instant::now(), Vec::new());
    for index in 1..=total / CHUNKS_PER_ENTRY {
        let done = index * CHUNKS_PER_ENTRY;
        ledger.begin_entry(first_index + index, 1);
        for command in
            Command::read_batch(&entry(first + done - CHUNKS_PER_ENTRY..first + done, random))
        {
            ledger.apply(command.expect("just encoded"), records, &mut notices)?;
        }
        notices.clear();
        if records.unsaved() >= 1 << 15 || done == total {
            writing.take().map(|thread| thread.join().expect("no panic")).transpose()?;
            records.end_checkpoint();
            let checkpoint = records.begin_checkpoint(ledger).expect("the last has ended");
            writing = Some(thread::spawn(move || checkpoint.write(Vec::new())));
        }
        if done.is_multiple_of(total / 5) {
            let rate = (total / 5) as f64
                / std::mem::replace(&mut lap, Instant::now()).elapsed().as_secs_f64();
            println!("{} records, {rate:.0} decisions a second", first + done);
        }
    }
    writing.map_or(Ok(()), |thread| thread.join().expect("no panic"))
}

/// One claim a command, which is the worst case.
fn entry(numbers: std::ops::Range<u64>, random: bool) -> Vec<u8> {
    let mut batch = Vec::new();
    for number in numbers {
        let name = if random { number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 14 } else { number };
        let id =
            ChunkId::new(&format!("shift7-det{:02}/{:08}", name % 64, name / 64)).expect("short");
        let chunk = Chunk { id, digest: Digest::of(&number.to_le_bytes()), size: 4_000_000 };
        for copy in 0..REPLICAS as u16 {
            let server = ServerId((u16::from(chunk.digest.0[0]) + copy * 200) % SERVERS);
            let claims = vec![Claim { number, chunk: chunk.clone(), kind: ClaimKind::Holds }];
            let mark = Mark { session: 1, writes: number };
            Command::Claims(Claims { server, session: 1, disk: 0, mark, claims })
                .append_to(&mut batch);
        }
    }
    batch
}

fn bytes_in(path: &Path) -> io::Result<u64> {
    if !path.is_dir() {
        return Ok(path.metadata()?.len());
    }
    path.read_dir()?.map(|entry| bytes_in(&entry?.path())).sum()
}
