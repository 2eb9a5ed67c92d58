//! Runs a load on real processes, and reads from `/proc` how busy each kind of thread is.

use std::collections::BTreeMap;
use std::error::Error;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use chunkcast_sim::Node;
use chunkcast_workload::Workload;

use crate::{Part, Threads};

/// A thread that ends is counted up to the last look.
const LOOK_EVERY: Duration = Duration::from_millis(250);
const LONGEST_WAIT_MS: f64 = 400.0;

/// The cores that each part keeps busy after the warm-up, or `None` if the run fell behind its load.
pub fn measure(
    binary: &Path,
    dir: &Path,
    file: &Path,
    workload: &Workload,
) -> Result<Option<BTreeMap<Part, f64>>, Box<dyn Error>> {
    let mut command = Command::new(binary);
    command.arg("bench").arg(file).args(["--json", "--fabric", "multicast", "--dir"]).arg(dir);
    let spawned = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
    let mut bench = spawned.map_err(|why| format!("cannot start {}: {why}", binary.display()))?;
    let stderr = BufReader::new(bench.stderr.take().expect("it was piped"));
    let mut lines = stderr.lines().map_while(Result::ok);
    let mut said = Vec::from_iter(lines.by_ref().take_while(|line| line != "Running the load"));

    thread::sleep(Duration::from_secs_f64(workload.warmup_s));
    let process = PathBuf::from(format!("/proc/{}", bench.id()));
    let mut seen = Seen::new();
    let began = Instant::now();
    look(&process, &mut seen);
    let (first, mut span) = (seen.clone(), Duration::ZERO);
    while (span + 2 * LOOK_EVERY).as_secs_f64() < workload.duration_s - workload.warmup_s {
        thread::sleep(LOOK_EVERY);
        span = began.elapsed();
        look(&process, &mut seen);
    }
    said.extend(lines);
    let output = bench.wait_with_output()?;
    if !output.status.success() || seen.is_empty() {
        return Err(format!("{} failed: {}", file.display(), said.join(" / ")).into());
    }
    let report: serde_json::Value = serde_json::from_slice(&output.stdout)?;
    if report["ack_ms"]["max"].as_f64().is_none_or(|ms| ms > LONGEST_WAIT_MS) {
        return Ok(None);
    }
    let mut cores = BTreeMap::new();
    for (thread, (part, ns)) in seen {
        let spent = ns.saturating_sub(first.get(&thread).map_or(0, |&(_, ns)| ns));
        *cores.entry(part).or_default() += spent as f64 / span.as_nanos() as f64;
    }
    Ok(Some(cores))
}

/// Each thread's part and its nanoseconds on a core, by its folder.
type Seen = BTreeMap<PathBuf, (Part, u64)>;

/// Notes the threads of a process and of its descendants.
fn look(process: &Path, seen: &mut Seen) {
    let read = |path: PathBuf| fs::read_to_string(path).unwrap_or_default();
    let arguments = read(process.join("cmdline"));
    for thread in fs::read_dir(process.join("task")).into_iter().flatten().flatten() {
        let thread = thread.path();
        for child in read(thread.join("children")).split_whitespace() {
            look(&Path::new("/proc").join(child), seen);
        }
        let ns = read(thread.join("schedstat")).split(' ').next().and_then(|it| it.parse().ok());
        let part = part_of(&arguments, read(thread.join("comm")).trim());
        seen.extend(part.zip(ns).map(|entry| (thread, entry)));
    }
}

fn part_of(arguments: &str, thread: &str) -> Option<Part> {
    let is_a = |kind: &str| arguments.contains(kind);
    let node = match thread {
        "voter" | "voter-core" | "voter-disk" | "voter-reader" => Node::Voter,
        _ if is_a("\0server\0") => Node::Server,
        "lane" => Node::SendLanes,
        _ if is_a("\0client\0writer:") => Node::Writer,
        _ if is_a("\0client\0reader:") => Node::Reader,
        _ => return None,
    };
    let on_network = ["server", "voter", "voter-core", "client", "receive", "lane", "stream-lane"];
    Some((node, if on_network.contains(&thread) { Threads::Network } else { Threads::Workers }))
}
