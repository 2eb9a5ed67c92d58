//! Five replicas on one thread, with real fsyncs on five more and no network between them.
//!
//! `cargo run --release -p chunkcast-consensus --example log_throughput -- COMMAND_BYTES`
//! Its folders are under `TMPDIR`.

use std::collections::VecDeque;
use std::error::Error;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use chunkcast_consensus::{Config, Output, Replica, Work, Worked, found};
use chunkcast_disk::RealDisk;
use chunkcast_wire::{ClusterId, SeatId, ServerId, Time, codec};

const CLUSTER: ClusterId = ClusterId(1);
const COMMANDS_IN_FLIGHT: usize = 256;
const TOTAL_BYTES: usize = 128 << 20;

fn main() -> Result<(), Box<dyn Error>> {
    let size: usize = std::env::args().nth(1).ok_or("give the commands' size")?.parse()?;
    let folder = tempfile::tempdir()?;
    let seats: Vec<_> = (0..5).map(|node| (SeatId(u64::from(node) + 1), ServerId(node))).collect();
    let (report, reports) = mpsc::channel::<(usize, Worked)>();
    let mut nodes = Vec::new();
    for (node, (seat, _)) in seats.iter().enumerate() {
        let disk = Arc::new(RealDisk::open(folder.path().join(node.to_string()))?);
        found(&*disk, CLUSTER, *seat, &seats)?;
        let (replica, writer) =
            Replica::open(disk, Config::new(CLUSTER, seat.0), None, Time::ZERO)?;
        let ((submit, queue), report) = (mpsc::channel::<Work>(), report.clone());
        std::thread::spawn(move || {
            queue.iter().try_for_each(|work| report.send((node, writer.run(work))))
        });
        nodes.push((replica, submit));
    }
    let (epoch, command) = (Instant::now(), Bytes::from(vec![1; size]));
    let now = || Time::ZERO + epoch.elapsed();
    let (mut waiting, mut latencies, mut began) = (VecDeque::new(), Vec::new(), None);
    while latencies.len() * size < TOTAL_BYTES {
        let mut mail = Vec::new();
        for (node, (replica, submit)) in nodes.iter_mut().enumerate() {
            while waiting.len() < COMMANDS_IN_FLIGHT
                && let Ok(index) = replica.propose(command.clone())
            {
                began.get_or_insert(now());
                waiting.push_back((index, now()));
            }
            replica.poll(now());
            while let Some(entry) = replica.next_committed() {
                let done = waiting.pop_front_if(|(index, _)| *index <= entry.index);
                latencies.extend(done.map(|(_, proposed)| now() - proposed));
                replica.checkpointed(entry.index);
            }
            while let Some(output) = replica.next_output() {
                match output {
                    Output::Send { to, message } => mail.push((node, to, codec::encode(&message))),
                    Output::Work(work) => submit.send(work)?,
                    other => return Err(format!("unexpected {other:?}").into()),
                }
            }
        }
        let patience = if mail.is_empty() { Duration::from_millis(1) } else { Duration::ZERO };
        for (node, worked) in reports.recv_timeout(patience).into_iter().chain(reports.try_iter()) {
            nodes[node].0.on_worked(now(), worked);
        }
        for (from, to, bytes) in mail {
            nodes[usize::from(to.0)].0.on_message(now(), seats[from].1, codec::decode(&bytes)?);
        }
    }
    let rate = latencies.len() as f64 / (now() - began.unwrap_or_default()).as_secs_f64();
    latencies.sort();
    let [median, slow] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    let (megabytes, term) = (rate * size as f64 / 1e6, nodes[0].0.term());
    println!(
        "{rate:.0} commands/s, {megabytes:.1} MB/s, p50 {median:?}, p99 {slow:?}, term {term}"
    );
    Ok(())
}
