//! Measures the rule and its table alone, with no log and no network.
//!
//! `cargo run --release -p chunkcast-placement --example fill -- FOLDER MILLIONS [random|churn] [retire]`
//!
//! Each chunk is claimed by three of 96 servers. IDs come from 64 interleaved runs, or with
//! `random` are in no order. With `churn`, a nested run whose name sorts anywhere begins every
//! 10,000 chunks, and the one from 300 runs before is retired. With `retire`, the 64 runs are all
//! retired at the end. A folder that has records gets more, which measures a restart too.

use std::error::Error;
use std::io;
use std::ops::{Bound, ControlFlow, Range};
use std::path::Path;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use chunkcast_disk::{Disk, RealDisk};
use chunkcast_placement::{Command, Condition, RecordStore, Records, StateMachine, scan_table};
use chunkcast_wire::*;

const SERVERS: u16 = 96;
const RUNS: u64 = 64;
const CHUNKS_PER_ENTRY: u64 = 250;
const CHUNKS_PER_CHURNED_RUN: u64 = 10_000;
const CHURNED_RUNS_KEPT: u64 = 300;
const TABLE_MEMORY_BYTES: u64 = 512 << 20;

#[derive(Clone, Copy, PartialEq)]
enum Names {
    Ordered,
    Random,
    Churn,
}

/// Applies entries and takes checkpoints as a voter does.
struct Voter {
    state_machine: StateMachine,
    records: RecordStore,
    writing: Option<JoinHandle<io::Result<()>>>,
    /// The time spent on the voter's own thread, in all and for the slowest entry.
    busy: Duration,
    slowest: Duration,
}

impl Voter {
    fn apply(&mut self, entry: &[u8]) -> io::Result<()> {
        let start = Instant::now();
        let mut notices = Vec::new();
        self.state_machine.begin_entry(self.state_machine.index() + 1, 1);
        let joined = chunkcast_placement::join(entry);
        let commands = Command::read_batch(joined.as_deref().unwrap_or(entry))
            .map(|it| it.expect("just encoded"));
        let commands = Vec::from_iter(commands);
        while commands.iter().filter(|it| !self.records.fetch_for(it)).count() > 0 {
            let rows = self.records.begin_fetch(usize::MAX)?.run()?;
            self.records.end_fetch(rows);
        }
        for command in commands {
            self.state_machine.apply(command, &mut self.records, &mut notices)?;
        }
        self.records.take_confirmed();
        self.records.trim_caches();
        self.busy += start.elapsed();
        self.slowest = self.slowest.max(start.elapsed());
        Ok(())
    }

    fn checkpoint(&mut self) -> io::Result<()> {
        self.finish_checkpoint()?;
        let checkpoint =
            self.records.begin_checkpoint(&self.state_machine).expect("the last has ended");
        self.writing = Some(thread::spawn(move || checkpoint.write(Vec::new())));
        Ok(())
    }

    fn finish_checkpoint(&mut self) -> io::Result<()> {
        self.writing.take().map(|thread| thread.join().expect("no panic")).transpose()?;
        self.records.end_checkpoint();
        Ok(())
    }

    fn megabytes(&self) -> u64 {
        self.records.table().used_bytes() / 1_000_000
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, folder, millions, options @ ..] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give a folder, and how many million records to add to it".into());
    };
    let has = |option: &str| options.iter().any(|given| given == option);
    let names = match () {
        _ if has("random") => Names::Random,
        _ if has("churn") => Names::Churn,
        _ => Names::Ordered,
    };
    let start = Instant::now();
    let disk = RealDisk::open(Path::new(folder))?;
    let mut records = RecordStore::new(disk.table("placements", TABLE_MEMORY_BYTES)?);
    let state_machine = records.saved_state_machine()?.map_or_else(|| found(&mut records), Ok)?;
    println!("opened {} records in {:.2?}", state_machine.counters().chunks, start.elapsed());
    records.set_audience((0..SERVERS).step_by(7).map(ServerId));
    let (busy, slowest) = Default::default();
    let mut voter = Voter { state_machine, records, writing: None, busy, slowest };
    fill(&mut voter, millions.parse::<u64>()? * 1_000_000, names)?;

    let start = Instant::now();
    let mut settled = 0;
    scan_table(&**voter.records.table(), Bound::Unbounded, |_, entry| {
        settled += u64::from(entry.condition(voter.state_machine.map()) == Condition::Settled);
        ControlFlow::Continue(())
    })?;
    println!("surveyed {settled} records in {:.2?}", start.elapsed());
    if has("retire") {
        retire_all(&mut voter)?;
    }
    Ok(())
}

fn found(records: &mut RecordStore) -> io::Result<StateMachine> {
    let addr = Addr::new([10, 0, 0, 1].into(), 7000);
    let servers: Vec<_> =
        (0..SERVERS).map(|n| Location { server: ServerId(n), rack: n % 30, addr }).collect();
    let mut state_machine = StateMachine::found(ClusterMap::seed(addr, &servers, &[]));
    for location in servers {
        let request =
            Registration { location, nonce: 1, replaces: 0, disks: vec![Some(Default::default())] };
        state_machine.apply(Command::Register(request), records, &mut Vec::new())?;
    }
    Ok(state_machine)
}

fn fill(voter: &mut Voter, total: u64, names: Names) -> io::Result<()> {
    let first = voter.state_machine.counters().commits;
    let mut lap = Instant::now();
    for done in (1..=total / CHUNKS_PER_ENTRY).map(|entries| entries * CHUNKS_PER_ENTRY) {
        voter.apply(&entry(first + done - CHUNKS_PER_ENTRY..first + done, names))?;
        if voter.records.unsaved() >= 1 << 15 || done == total {
            voter.checkpoint()?;
        }
        if done.is_multiple_of(total / 5) {
            let rate = |took: Duration| (total / 5) as f64 / took.as_secs_f64();
            println!(
                "{} records in {} MB: {:.0} decisions a second, {:.0} for applying alone; the slowest entry took {:.1?}",
                voter.state_machine.counters().chunks,
                voter.megabytes(),
                rate(std::mem::replace(&mut lap, Instant::now()).elapsed()),
                rate(std::mem::take(&mut voter.busy)),
                std::mem::take(&mut voter.slowest),
            );
        }
    }
    voter.finish_checkpoint()
}

fn retire_all(voter: &mut Voter) -> io::Result<()> {
    let mut entry = Vec::new();
    (0..RUNS).for_each(|run| retirement(&detector_run(run)).append_to(&mut entry));
    let start = Instant::now();
    voter.apply(&entry)?;
    println!("applied the retirement of {RUNS} runs in {:.1?}", start.elapsed());
    let list = |voter: &Voter| {
        let start = Instant::now();
        let (page, _) = voter.records.list("", None, MAX_PAGE_RECORDS as usize)?;
        println!("listed {} records in {:.1?}", page.len(), start.elapsed());
        io::Result::Ok(())
    };
    list(voter)?;
    voter.checkpoint()?;
    voter.finish_checkpoint()?;
    println!("saved it after {:.1?}", start.elapsed());
    list(voter)?;
    let mut before = u64::MAX;
    while voter.megabytes() != before {
        before = voter.megabytes();
        thread::sleep(Duration::from_secs(2));
    }
    println!("{before} MB are left after {:.0?}", start.elapsed());
    Ok(())
}

fn retirement(run: &str) -> Command {
    let run = Retirable::Run(Run::new(run).expect("short"));
    Command::Retire(SimulatedAdmin.retire(ClusterId(1), run))
}

fn scramble(number: u64) -> u64 {
    number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 14
}

fn detector_run(number: u64) -> String {
    format!("shift7-det{number:02}")
}

fn churned_run(number: u64) -> String {
    format!("beam{}/{:x}", number % 3, scramble(number))
}

/// No two chunks in a row have the same run or holders, which is the worst case.
fn entry(numbers: Range<u64>, names: Names) -> Vec<u8> {
    let (mut batch, mut by_server) = (Vec::new(), vec![Vec::new(); SERVERS.into()]);
    let mark = Mark { session: 1, writes: numbers.end };
    for number in numbers {
        let place = if names == Names::Random { scramble(number) } else { number };
        let mut id = format!("{}/{:08}", detector_run(place % RUNS), place / RUNS);
        if names == Names::Churn {
            let (run, index) = (number / CHUNKS_PER_CHURNED_RUN, number % CHUNKS_PER_CHURNED_RUN);
            id = format!("{}/{index:08}", churned_run(run));
            if let Some(old) = run.checked_sub(CHURNED_RUNS_KEPT).filter(|_| index == 0) {
                retirement(&churned_run(old)).append_to(&mut batch);
            }
        }
        let id = ChunkId::new(&id).expect("short");
        let chunk = Chunk { id, digest: Digest::of(&number.to_le_bytes()), size: 4_000_000 };
        for copy in 0..REPLICAS as u16 {
            let server = (u16::from(chunk.digest.0[0]) + copy * SERVERS / 3) % SERVERS;
            let claim = Claim { number, chunk: chunk.clone(), kind: ClaimKind::Holds };
            by_server[usize::from(server)].push(claim);
        }
    }
    for (server, claims) in (0..).map(ServerId).zip(by_server) {
        Command::Claims(Claims { server, session: 1, disk: 0, mark, claims }).append_to(&mut batch);
    }
    batch
}
